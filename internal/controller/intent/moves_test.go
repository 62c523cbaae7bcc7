package intent

import (
	"testing"

	"github.com/stretchr/testify/require"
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
	require.Equal(t, []uint64{f.readPort("p1").ID}, f.commit(`type: host_fence, name: h2`).Change.Networks[0].PortIDs)
}

func TestPortRemembersTargetOfMigrationThatMoveEnds(t *testing.T) {
	for operation, expectedHostID := range map[string]uint64{"port_unbind": 2, "port_move, host: h3": 2, "port_move, host: h2": 0} {
		f := newFixture(t)
		f.commit(`tenant: acme, name: p1, type: migration_begin, host: h2`)
		f.commit(`tenant: acme, name: p1, type: ` + operation)
		require.Equal(t, [3]uint64{expectedHostID}, f.findPortRecord("p1").EarlierHostIDs, operation)
	}
}
