package main

import (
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

// In a replay, shard 0 is the client, the next voterCount shards are the voters, and the others run a responder for each host.
const (
	voterCount     = 3
	firstHostShard = 1 + voterCount
	// maxEmulatedHostCount keeps a process below the usual limits on descriptors and on the length of an argument.
	maxEmulatedHostCount = 10_000
)

// The ports on which a voter listens.
const (
	clientPort = 7600 + iota
	followerPort
	responderPort
)

// A replay sends a workload's changes through a minimal commit, and to the hosts that each affects. A delta has a fixed size,
// and covers all changes that wait for its host. There is no TLS, HTTP, table, host fault or packet.
type replay struct {
	*schedule
	directory, storeDirectory string
	addresses                 []string
	shardIndex                int
	realHostCount             int // The hosts from this index on are emulated.
	loopCount                 int // Of this shard.
}

// runLocalShards runs all shards on this machine, with half of its CPUs for the voters' loops and half for the responders'.
func (r replay) runLocalShards() error {
	schedulePath := filepath.Join(r.directory, "schedule")
	if err := r.save(schedulePath); err != nil {
		return err
	}
	debug.FreeOSMemory() // The model is garbage now, and must not be collected during the replay.
	for index := range firstHostShard + 1 {
		r.addresses = append(r.addresses, fmt.Sprintf("127.0.0.%d", 1+index))
	}
	group, ctx := errgroup.WithContext(context.Background())
	for shardIndex := range r.addresses {
		loopCount := max(runtime.NumCPU()/2/voterCount, 1)
		if shardIndex == firstHostShard {
			loopCount *= voterCount
		}
		command := exec.CommandContext(ctx, "/proc/self/exe", "-schedule", schedulePath, "-addresses", strings.Join(r.addresses, ","),
			"-shard-index", strconv.Itoa(shardIndex), "-directory", r.directory, "-store-directory", r.storeDirectory,
			"-real-hosts", strconv.Itoa(r.realHostCount), "-loops", strconv.Itoa(loopCount))
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		group.Go(command.Run)
	}
	return group.Wait()
}

func (r replay) runShard() error {
	if len(r.addresses) <= firstHostShard || r.shardIndex < 0 || r.shardIndex >= len(r.addresses) {
		return fmt.Errorf("shard index is %d with %d addresses, expected at least %d addresses and the index of one",
			r.shardIndex, len(r.addresses), firstHostShard+1)
	}
	debug.FreeOSMemory()
	switch {
	case r.shardIndex == 0:
		return r.runClient()
	case r.shardIndex < firstHostShard:
		return r.runVoter(r.shardIndex - 1)
	}
	return runInDirectory(r.storeDirectory, r.runResponders)
}

func (r replay) getVoterAddress(voterIndex, port int) string {
	return net.JoinHostPort(r.addresses[1+voterIndex], strconv.Itoa(port))
}

func (r replay) runResponders(storeDirectory string) error {
	var addresses []string
	for voterIndex := range voterCount {
		addresses = append(addresses, r.getVoterAddress(voterIndex, responderPort))
	}
	var group errgroup.Group
	var emulatedHosts []int
	for host := r.shardIndex - firstHostShard; host < r.HostCount; host += len(r.addresses) - firstHostShard {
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
