package reconciler

import (
	"context"
	"crypto/tls"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/updatelog"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
)

const wideNetworkID, wideSpanSize = 1, 3000

// A burst drives a reconciler without sockets or senders. All hosts of one network's span are attached to it.
type burst struct {
	t          *testing.T
	reconciler *Reconciler
	segment    *flowtable.EntrySet
	version    uint64
	// The hosts below silentCount never acknowledge.
	silentCount uint64
	// sendableSize is the link's unused capacity. maxDeltaSize is what a revocation for one of the hosts can have to carry.
	sendableSize, maxDeltaSize int
}

func newBurst(t *testing.T) *burst {
	r := New(Config{Source: new(fixture), Tracker: enforcement.NewTracker(noPeers{}, nil), TLS: new(tls.Config)})
	b := &burst{t: t, reconciler: r, segment: flowtable.NewEntrySet(wideNetworkID)}
	b.publishRules(1000)
	logs := r.store.listLogs([]*flowtable.EntrySet{b.segment})
	for hostID := range uint64(wideSpanSize) {
		s := &session{reconciler: r, shard: r.getShard(hostID), host: pki.Identity{ID: hostID}, ctx: context.Background()}
		s.shard.attached[hostID] = s
		s.shard.cursors.Subscribe(hostID, s, logs)
	}
	return b
}

// publishRules publishes count changes of about 100 bytes each.
func (b *burst) publishRules(count int) {
	changes := make([]updatelog.Change, count)
	for index := range changes {
		b.version++
		rule := flowtable.Rule{ID: b.version, Name: fmt.Sprintf("%080d", b.version), Priority: 1, Family: flowtable.IPv4}
		change := updatelog.NetworkChange{NetworkID: wideNetworkID, Affected: true, SpanSize: wideSpanSize, Previous: b.segment}
		change.Current, change.Update = b.segment.Apply([]flowtable.Entry{rule.Encode()}, nil)
		b.segment, changes[index] = change.Current, updatelog.Change{Version: b.version, Networks: []updatelog.NetworkChange{change}}
	}
	b.reconciler.Publish(changes, nil)
}

// advanceTick sends as many deltas as a link of bytesPerSecond carries in one tick.
func (b *burst) advanceTick(bytesPerSecond int) {
	time.Sleep(tickInterval)
	b.sendableSize = min(b.sendableSize, 0) + bytesPerSecond/int(time.Second/tickInterval)
	for hasSent := true; hasSent; {
		hasSent = false
		for _, d := range b.reconciler.shards {
			if b.sendableSize <= 0 {
				break
			}
			if outgoing := d.takeNextDelta(time.Now()); outgoing != nil {
				hasSent, b.sendableSize, b.maxDeltaSize = true, b.sendableSize-outgoing.cut.Size, max(b.maxDeltaSize, outgoing.cut.Size)
				if s := outgoing.session; s.host.ID >= b.silentCount {
					require.NoError(b.t, d.recordAcknowledgment(s, &protocol.Acknowledgment{Version: s.sentVersion}, time.Now()))
				}
				outgoing.release()
			}
		}
	}
	b.reconciler.store.mutex.Lock()
	defer b.reconciler.store.mutex.Unlock()
	b.reconciler.updateCongestion()
}

// offerChanges offers batchCount batches of 30 MB in each tick, for 10 s. It returns the number of batches that had to wait.
func (b *burst) offerChanges(batchCount, bytesPerSecond int) (waitCount int) {
	for range 10 * time.Second / tickInterval {
		for range batchCount {
			if b.reconciler.IsCongested(wideNetworkID) {
				waitCount++
			} else {
				b.publishRules(100)
			}
		}
		require.False(b.t, b.reconciler.IsCongested(wideNetworkID+1))
		b.advanceTick(bytesPerSecond)
	}
	return waitCount
}

func TestCongestionBoundsWhatPrecedesARevocation(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		const bytesPerSecond = 400 << 20
		b := newBurst(t)
		require.Positive(t, b.offerChanges(20, bytesPerSecond))
		require.Less(t, wideSpanSize*b.maxDeltaSize, bytesPerSecond*3/2, "one delta for each host takes 1.5 s of the 2 s for a revocation")
		require.Greater(t, wideSpanSize*b.segment.Size(), 9*bytesPerSecond, "the link was idle")
		for range 2 * time.Second / tickInterval {
			b.advanceTick(bytesPerSecond)
		}
		require.False(t, b.reconciler.IsCongested(wideNetworkID))
		require.Empty(t, b.reconciler.store.backlog.sizes)
	})
}

func TestSilentSwitchesCauseNoCongestion(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		b := newBurst(t)
		b.silentCount = wideSpanSize / 3
		b.publishRules(1)
		for range time.Second / tickInterval {
			b.advanceTick(4 << 30)
		}
		require.Zero(t, b.offerChanges(1, 4<<30))
	})
}
