package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// moveClientWithLatePull calls sendSegments on the client's new host, minutes before its former host answers.
func (s *simulation) moveClientWithLatePull(host *simulatedHost, sendSegments func()) {
	s.openFlows()
	s.client.host.setIsolated(true)
	s.movePort(s.client, host)
	s.advanceTime(6 * time.Minute)
	sendSegments()
	s.advanceTime(3 * time.Minute)
	s.endFaults(nil)
}

func TestConnectionThatIsResetBeforeThePullDoesNotReturn(t *testing.T) {
	for destination, hostIndex := range map[string]int{"peer's host": 1, "third host": 2} {
		for name, flags := range map[string]uint8{"reset": packet.FlagRST, "one FIN": packet.FlagFIN | packet.FlagACK} {
			t.Run(name+" on the "+destination, func(t *testing.T) {
				runSimulation(t, func(t *testing.T, s *simulation) {
					s.moveClientWithLatePull(s.hosts[hostIndex], func() { require.True(t, s.sendPacket(s.flows[0], s.client, flags)) })
					require.Equal(t, flags != packet.FlagRST, s.hasConnection())
				})
			})
		}
	}
}

func TestConnectionThatIsResetWithoutAnEntryDoesNotReturnAfterASecondMove(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.moveClientWithLatePull(s.hosts[2], func() {
			require.True(t, s.sendPacket(s.flows[0], s.client, packet.FlagRST))
			s.movePort(s.client, s.hosts[3])
		})
		testutil.ExpectKnownBug(t, "close-before-pull-leaves-no-tombstone", !s.hasConnection())
	})
}
