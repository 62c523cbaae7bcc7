package intent

import (
	"slices"
	"testing"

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

func TestPortRemembersFirstHostAfterFiveMoves(t *testing.T) {
	f := newFixture(t)
	f.commit(`type: host_create, name: h5, tunnel_address: 192.0.2.5`, `type: host_create, name: h6, tunnel_address: 192.0.2.6`)
	firstHostID := f.findPortRecord("p1").HostID
	for _, host := range []string{"h2", "h3", "h4", "h5"} {
		f.commit(`tenant: acme, name: p1, type: port_move, host: ` + host)
	}
	require.Contains(t, f.findPortRecord("p1").ListFormerHostIDs(), firstHostID)
	f.commit(`tenant: acme, name: p1, type: port_move, host: h6`)
	testutil.ExpectKnownBug(t, "second-move-loses-connections", slices.Contains(f.findPortRecord("p1").ListFormerHostIDs(), firstHostID))
}

func TestPortRemembersTargetOfMigrationThatMoveEnds(t *testing.T) {
	for operation, expectedHostID := range map[string]uint64{"port_unbind": 2, "port_move, host: h3": 2, "port_move, host: h2": 0} {
		f := newFixture(t)
		f.commit(`tenant: acme, name: p1, type: migration_begin, host: h2`)
		f.commit(`tenant: acme, name: p1, type: ` + operation)
		require.Equal(t, [3]uint64{expectedHostID}, f.findPortRecord("p1").EarlierHostIDs, operation)
	}
}
