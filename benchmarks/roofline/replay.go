package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

// In a replay, shard 0 is the client, the next shards are the voters and then the relays, and the others run a responder for each host.
const (
	voterCount = 3
	// maxEmulatedHostCount keeps a process below the usual limits on descriptors and on the length of an argument.
	maxEmulatedHostCount = 10_000
)

// The ports on which a member listens.
const (
	clientPort = 7600 + iota
	followerPort
	responderPort
	relayPort
)

// A replay sends a workload's changes through a minimal commit, and to the hosts that each affects. A delta has a fixed size,
// and covers all changes that wait for its host. There is no TLS, HTTP, table, host fault or packet.
type replay struct {
	*schedule
	directory, storeDirectory string
	addresses                 []string
	shardIndex                int
	window                    int // Of each distributor; see sender.
	relayCount                int
	realHostCount             int // The hosts from this index on are emulated.
	loopCount                 int // Of this shard.
}

func (r replay) getMemberCount() int { return voterCount + r.relayCount }

func (r replay) getFirstHostShard() int { return 1 + r.getMemberCount() }

// getDistributorCount returns the number of members that serve hosts, which are the last ones.
func (r replay) getDistributorCount() int { return cmp.Or(r.relayCount, voterCount) }

func (r replay) getFirstDistributor() int { return r.getMemberCount() - r.getDistributorCount() }

// runLocalShards runs all shards on this machine, with half of its CPUs for the distributors' loops and half for the responders'.
func (r replay) runLocalShards() error {
	schedulePath := filepath.Join(r.directory, "schedule")
	if err := r.save(schedulePath); err != nil {
		return err
	}
	debug.FreeOSMemory() // The model is garbage now, and must not be collected during the replay.
	for index := range r.getFirstHostShard() + 1 {
		r.addresses = append(r.addresses, fmt.Sprintf("127.0.0.%d", 1+index))
	}
	group, ctx := errgroup.WithContext(context.Background())
	for shardIndex := range r.addresses {
		loopCount := max(runtime.NumCPU()/2/r.getDistributorCount(), 1)
		if shardIndex == r.getFirstHostShard() {
			loopCount *= r.getDistributorCount()
		}
		command := exec.CommandContext(ctx, "/proc/self/exe", "-schedule", schedulePath, "-addresses", strings.Join(r.addresses, ","),
			"-shard-index", strconv.Itoa(shardIndex), "-directory", r.directory, "-store-directory", r.storeDirectory,
			"-window", strconv.Itoa(r.window), "-relays", strconv.Itoa(r.relayCount), "-real-hosts", strconv.Itoa(r.realHostCount), "-loops", strconv.Itoa(loopCount))
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		group.Go(command.Run)
	}
	return group.Wait()
}

func (r replay) runShard() error {
	if len(r.addresses) <= r.getFirstHostShard() || r.shardIndex < 0 || r.shardIndex >= len(r.addresses) {
		return fmt.Errorf("shard index is %d with %d addresses, expected at least %d addresses and the index of one",
			r.shardIndex, len(r.addresses), r.getFirstHostShard()+1)
	}
	debug.FreeOSMemory()
	switch {
	case r.shardIndex == 0:
		return r.runClient()
	case r.shardIndex < r.getFirstHostShard():
		return r.runMember(r.shardIndex - 1)
	}
	return runInDirectory(r.storeDirectory, r.runResponders)
}

func (r replay) getMemberAddress(memberIndex, port int) string {
	return net.JoinHostPort(r.addresses[1+memberIndex], strconv.Itoa(port))
}

func (r replay) runResponders(storeDirectory string) error {
	var addresses []string
	for index := range r.getDistributorCount() {
		addresses = append(addresses, r.getMemberAddress(r.getFirstDistributor()+index, responderPort))
	}
	var group errgroup.Group
	var emulatedHosts []int
	for host := r.shardIndex - r.getFirstHostShard(); host < r.HostCount; host += len(r.addresses) - r.getFirstHostShard() {
		if host < r.realHostCount {
			group.Go(responderProcess{addresses, []int{host}, storeDirectory, 1}.buildCommand().Run)
		} else {
			emulatedHosts = append(emulatedHosts, host)
		}
	}
	processCount := len(emulatedHosts)/maxEmulatedHostCount + 1
	for hosts := range slices.Chunk(emulatedHosts, len(emulatedHosts)/processCount+1) {
		group.Go(responderProcess{addresses, hosts, "", max(r.loopCount/processCount, 1)}.buildCommand().Run)
	}
	return group.Wait()
}
