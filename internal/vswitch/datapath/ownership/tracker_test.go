package ownership

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/liveness"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	networkID, virtualIPID = 10, 11
	// failoverTime is the promise from a claim until every switch follows it.
	failoverTime = time.Second
	// convergenceTime includes the polls that end a claim.
	convergenceTime = 4 * time.Second
)

var virtualAddress = netip.MustParseAddr("10.0.0.100")

// A fabric is the system of test/models/virtual_ip.pml in virtual time. Hosts 0 and 1 have the candidates 1 and 2, and host 2 only sends.
type fabric struct {
	t           *testing.T
	hosts       [3]*host
	lossPercent atomic.Int32
}

type host struct {
	fabric     *fabric
	binding    flowtable.Binding
	table      atomic.Pointer[flowtable.Table]
	process    atomic.Pointer[process]
	hasAddress atomic.Bool
	// requestCount counts the probes that the host has sent.
	requestCount atomic.Int32
}

type process struct {
	*Tracker
	monitor *liveness.Monitor
	stop    func()
}

func runInFabric(t *testing.T, test func(f *fabric)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fabric{t: t}
		for index := range f.hosts {
			address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), packet.GenevePort)
			f.hosts[index] = &host{fabric: f, binding: flowtable.Binding{HostID: uint64(index + 1), TunnelAddress: address}}
		}
		virtualIP := flowtable.VirtualIP{ID: virtualIPID, Address: virtualAddress, PortIDs: []uint64{1, 2}}
		for _, h := range f.hosts {
			h.table.Store(flowtable.NewTable(h.binding.HostID))
			h.putEntries(datapathtest.NewNetwork(networkID, "10.0.0.0/24").Encode(), virtualIP.Encode(), f.hosts[0].getPort().Encode(), f.hosts[1].getPort().Encode())
			h.restartSwitch()
			t.Cleanup(h.stopSwitch)
		}
		f.requireOwner(failoverTime, 0, 0, 1, 2)
		test(f)
	})
}

func (h *host) getPort() flowtable.Port {
	return datapathtest.NewPort(h.binding.HostID, netip.AddrFrom4([4]byte{10, 0, 0, byte(1 + h.binding.HostID)}).String(), h.binding)
}

func (h *host) putEntries(entries ...flowtable.Entry) {
	h.table.Store(datapathtest.PutEntries(h.table.Load(), networkID, entries...))
	if running := h.process.Load(); running != nil {
		running.NoteTable(h.table.Load())
	}
}

func (h *host) stopSwitch() {
	if running := h.process.Swap(nil); running != nil {
		running.stop()
	}
}

func (h *host) restartSwitch() {
	h.stopSwitch()
	started := new(process)
	started.monitor = liveness.NewMonitor(liveness.Config{
		TunnelPort: packet.GenevePort, Send: h.sendProbe, OnChange: func(id uint64) { started.HandleChange(id) }, Logger: slog.New(slog.DiscardHandler),
	})
	started.Tracker = NewTracker(Config{Monitor: started.monitor, GetTable: h.table.Load, SendPolls: func([]Poll) {
		if h.hasAddress.Load() {
			h.sendEvidence(PollReply)
		}
	}})
	ctx, cancel := context.WithCancel(h.fabric.t.Context())
	var running sync.WaitGroup
	started.stop = func() {
		cancel()
		running.Wait()
		started.monitor.Close()
	}
	h.process.Store(started)
	started.NoteTable(h.table.Load())
	running.Go(func() { _ = started.Run(ctx) })
}

// sendProbe reorders probes by a random delay.
func (h *host) sendProbe(peer netio.Address, probe packet.Probe) {
	if !probe.IsReply {
		h.requestCount.Add(1)
	}
	time.AfterFunc(rand.N(5*time.Millisecond), func() {
		receiver, source := h.fabric.hosts[peer.IP[3]], netio.NewAddress(h.binding.TunnelAddress)
		switch running := receiver.process.Load(); {
		case running == nil || rand.Int32N(100) < h.fabric.lossPercent.Load():
		case probe.IsReply:
			running.monitor.HandleReply(source.IP, probe, true)
		default:
			probe.IsReply, probe.Status = true, running.monitor.AnswerRequest(source, probe.Status, true)
			receiver.sendProbe(source, probe)
		}
	})
}

func (h *host) sendEvidence(evidence Evidence) (isCandidate bool) {
	table, running := h.table.Load(), h.process.Load()
	source, _ := table.GetLocalEndpoint(h.binding.HostID)
	return running != nil && running.RecordEvidence(table, &source, virtualAddress, evidence)
}

func (h *host) takeAddress() {
	h.hasAddress.Store(true)
	h.sendEvidence(Announcement)
}

func (h *host) getOwner() uint64 {
	portID, _ := h.process.Load().NewReader().GetOwner(h.table.Load(), virtualIPID, netip.Addr{})
	return portID
}

// requireOwner checks the owner on some hosts after a delay, in which they use the virtual IP.
func (f *fabric) requireOwner(delay time.Duration, portID uint64, hostIndexes ...int) {
	f.t.Helper()
	for _, index := range hostIndexes {
		f.hosts[index].getOwner()
	}
	time.Sleep(delay)
	for _, index := range hostIndexes {
		require.Equal(f.t, portID, f.hosts[index].getOwner(), "host %d", index)
	}
}

func TestLastAnnouncementWins(t *testing.T) {
	runInFabric(t, func(f *fabric) {
		for _, index := range []int{1, 0, 1, 0, 0} {
			f.hosts[index].takeAddress()
			f.requireOwner(200*time.Millisecond, uint64(index+1), 0, 1, 2)
		}
		f.requireOwner(time.Minute, 1, 0, 1, 2)
		require.Equal(t, []int{1, 0}, []int{f.hosts[0].process.Load().CountOwned(), f.hosts[1].process.Load().CountOwned()})
		f.hosts[0].hasAddress.Store(false)
		f.hosts[0].sendEvidence(Resignation)
		f.requireOwner(200*time.Millisecond, 2, 0, 1, 2)
	})
}

// The model's DESIGN_HIGHEST_CLAIM_STAYS fails here: the restarted switch never learns that it must exceed its own former claim.
func TestProbeReplacesHigherClaimOfItsSender(t *testing.T) {
	runInFabric(t, func(f *fabric) {
		for _, index := range []int{0, 1, 0, 1, 0} {
			f.hosts[index].takeAddress()
			f.hosts[1-index].hasAddress.Store(false)
			f.requireOwner(failoverTime, uint64(index+1), 0, 1, 2)
		}
		time.Sleep(convergenceTime)
		f.hosts[0].restartSwitch()
		f.hosts[1].restartSwitch()
		f.requireOwner(200*time.Millisecond, 1, 0, 1, 2)
		f.hosts[1].takeAddress()
		f.requireOwner(failoverTime, 2, 0, 1, 2)
	})
}

// DESIGN_WITHOUT_ARP_POLLING fails here.
func TestSilentlyDroppedAddressReturnsToItsHolder(t *testing.T) {
	runInFabric(t, func(f *fabric) {
		f.hosts[0].takeAddress()
		f.requireOwner(failoverTime, 1, 0, 1, 2)
		f.hosts[1].takeAddress()
		f.requireOwner(failoverTime, 2, 0, 1, 2)
		f.hosts[1].hasAddress.Store(false)
		f.requireOwner(convergenceTime, 1, 0, 1, 2)
		f.hosts[0].restartSwitch()
		f.requireOwner(failoverTime, 1, 0, 1, 2)
	})
}

// NO_RECEIVER_ELIGIBILITY_CHECK fails here: the host of the owner never gets the revocation.
func TestRevokedCandidateCannotKeepTheAddress(t *testing.T) {
	for _, revoke := range []func(*flowtable.Port){
		func(port *flowtable.Port) { port.Bindings[0].Fenced = true },
		func(port *flowtable.Port) { port.Disabled = true },
		func(port *flowtable.Port) { port.Bindings = nil },
	} {
		runInFabric(t, func(f *fabric) {
			f.hosts[0].hasAddress.Store(true)
			f.hosts[1].takeAddress()
			f.requireOwner(failoverTime, 2, 0, 1, 2)
			revoked := f.hosts[1].getPort()
			revoke(&revoked)
			f.hosts[0].putEntries(revoked.Encode())
			f.hosts[2].putEntries(revoked.Encode())
			for range 5 {
				require.True(t, f.hosts[1].sendEvidence(Announcement))
				f.requireOwner(200*time.Millisecond, 1, 0, 2)
			}
			f.hosts[1].putEntries(revoked.Encode())
			require.False(t, f.hosts[1].sendEvidence(Announcement))
		})
	}
}

// NO_PORT_ID_ORDER fails here.
func TestSimultaneousClaimsHaveOneWinner(t *testing.T) {
	runInFabric(t, func(f *fabric) {
		f.hosts[0].takeAddress()
		f.hosts[1].takeAddress()
		f.requireOwner(failoverTime, 2, 0, 1, 2)
	})
}

func TestClaimBeatsHigherOneOfDeadHostWithinOneSecond(t *testing.T) {
	for delay := time.Duration(0); delay < 3*time.Second; delay += 170 * time.Millisecond {
		runInFabric(t, func(f *fabric) {
			for _, index := range []int{0, 1, 0, 1} {
				f.hosts[index].takeAddress()
				f.requireOwner(failoverTime, uint64(index+1), 0, 1, 2)
			}
			f.hosts[0].hasAddress.Store(false)
			time.Sleep(convergenceTime + delay/3)
			f.hosts[1].stopSwitch()
			time.Sleep(delay)
			f.hosts[0].takeAddress()
			f.requireOwner(failoverTime, 1, 0, 2)
		})
	}
}

func TestSwitchWatchesOnlyTheVirtualIPsThatItUses(t *testing.T) {
	runInFabric(t, func(f *fabric) {
		f.hosts[0].takeAddress()
		time.Sleep(2 * time.Minute)
		initialCount := f.hosts[2].requestCount.Load()
		time.Sleep(10 * time.Minute)
		require.Equal(t, initialCount, f.hosts[2].requestCount.Load())
		_, isResolved := f.hosts[2].process.Load().NewReader().GetOwner(f.hosts[2].table.Load(), virtualIPID, netip.Addr{})
		require.False(t, isResolved)
		f.requireOwner(20*time.Millisecond, 1, 2)
	})
}

func TestHostsAgreeOnHolderAfterRandomFaults(t *testing.T) {
	for seed := range uint64(200) {
		runInFabric(t, func(f *fabric) {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 12 {
				candidate := f.hosts[random.IntN(2)]
				[]func(){
					candidate.takeAddress, func() { candidate.hasAddress.Store(false) }, candidate.stopSwitch, f.hosts[random.IntN(3)].restartSwitch,
					func() { f.lossPercent.Store(random.Int32N(101)) },
				}[random.IntN(5)]()
				time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
			}
			f.lossPercent.Store(0)
			for _, h := range f.hosts {
				if h.process.Load() == nil {
					h.restartSwitch()
				}
			}
			f.hosts[random.IntN(2)].hasAddress.Store(true)
			f.hosts[2].getOwner()
			time.Sleep(convergenceTime)
			ownerID := f.hosts[2].getOwner()
			require.True(t, ownerID != 0 && f.hosts[ownerID-1].hasAddress.Load(), "seed %d: owner %d", seed, ownerID)
			f.requireOwner(time.Second, ownerID, 0, 1, 2)
		})
	}
}
