package intent

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
)

func TestPortRemembersEarlierHosts(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct {
		operation                         string
		expectedHostID, expectedMoveCount uint64
	}{
		{"port_move, host: h2", 0, 1}, {"port_move, host: h3", 1, 2}, {"port_move, host: h3", 1, 2}, {"port_move, host: h1", 2, 3},
		{"port_unbind", 3, 4}, {"port_move, host: h3", 2, 4},
	} {
		f.commit(`tenant: acme, name: p1, type: ` + step.operation)
		port := f.findPortRecord("p1")
		require.Equal(t, []uint64{step.expectedHostID, step.expectedMoveCount}, []uint64{port.EarlierHostIDs[0], port.MoveCount}, step.operation)
	}
	require.Equal(t, []uint64{f.readPort("p1").ID}, f.commit(`type: host_fence, name: h2`).Change.Networks[0].listEntryIDs(flowtable.KindPort))
}

func TestPortRemembersTheHostOnWhichItLastSettled(t *testing.T) {
	f, now := newFixture(t), testTime
	// moveThroughHosts returns the first of count new hosts.
	moveThroughHosts := func(count int, interval time.Duration) (firstHostID uint64) {
		for range count {
			now = now.Add(interval)
			name := fmt.Sprint("host-", f.Version())
			command := f.newCommand("", fmt.Sprintf("type: host_create, name: %s, tunnel_address: 198.51.100.%d", name, f.Version()),
				"tenant: acme, name: p1, type: port_move, host: "+name)
			command.Time = now
			_, err := f.Apply(f.logCommand(command))
			require.NoError(t, err)
			firstHostID = cmp.Or(firstHostID, f.findPortRecord("p1").HostID)
		}
		return firstHostID
	}
	firstHostID := f.findPortRecord("p1").HostID
	moveThroughHosts(20, time.Second)
	require.Contains(t, f.findPortRecord("p1").ListFormerHostIDs(), firstHostID)

	moveThroughHosts(5, time.Hour)
	require.Len(t, f.findPortRecord("p1").ListFormerHostIDs(), 4)

	settledHostID := f.findPortRecord("p1").HostID
	now = now.Add(time.Minute)
	moveThroughHosts(20, time.Second)
	require.Contains(t, f.findPortRecord("p1").ListFormerHostIDs(), settledHostID)

	now = now.Add(time.Minute)
	briefHostID := moveThroughHosts(6, time.Second)
	testutil.ExpectKnownBug(t, "second-move-loses-connections", slices.Contains(f.findPortRecord("p1").ListFormerHostIDs(), briefHostID))
}

func TestPortRemembersTargetOfMigrationThatMoveEnds(t *testing.T) {
	for operation, expectedHostID := range map[string]uint64{"port_unbind": 2, "port_move, host: h3": 2, "port_move, host: h2": 0} {
		f := newFixture(t)
		f.commit(`tenant: acme, name: p1, type: migration_begin, host: h2`)
		f.commit(`tenant: acme, name: p1, type: ` + operation)
		require.Equal(t, [4]uint64{expectedHostID}, f.findPortRecord("p1").EarlierHostIDs, operation)
	}
}
