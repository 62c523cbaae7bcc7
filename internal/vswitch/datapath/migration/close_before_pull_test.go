package migration

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
					if flags == packet.FlagRST && s.client.host != s.server.host { // The peer's host has an entry, which leaves a tombstone.
						s.requireNoCountedConnection(t)
					} else {
						require.Equal(t, flags != packet.FlagRST, s.hasConnection())
					}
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
		s.requireNoCountedConnection(t)
	})
}

func TestConnectionThatIsResetOnTargetBeforeItsEntryArrivesDoesNotReturn(t *testing.T) {
	for _, outage := range []time.Duration{100 * time.Millisecond, 20 * time.Second} {
		for _, migrationTime := range []time.Duration{0, time.Second, time.Minute} {
			t.Run(fmt.Sprintf("outage=%v,migrationTime=%v", outage, migrationTime), func(t *testing.T) {
				runSimulation(t, func(t *testing.T, s *simulation) {
					s.openFlows()
					s.hosts[0].setIsolated(true)
					s.beginMigration(s.client, s.hosts[2])
					s.client.guestHost = s.hosts[2]
					require.True(t, s.sendPacket(s.flows[0], s.client, packet.FlagRST))
					s.advanceTime(outage)
					s.endFaults(nil)
					s.advanceTime(migrationTime)
					s.movePort(s.client, s.hosts[2])
					s.requireNoCountedConnection(t)
				})
			})
		}
	}
}

func TestStaleResetBeforeThePullDoesNotStallConnection(t *testing.T) {
	for _, outage := range []time.Duration{100 * time.Millisecond, time.Minute} {
		runSimulation(t, func(t *testing.T, s *simulation) {
			s.openFlows()
			s.sendData(s.server)
			s.hosts[0].setIsolated(true)
			s.movePort(s.client, s.hosts[2])
			require.True(t, s.sendPacket(newSimulatedFlow(packet.ProtocolTCP, s.flows[0].key.SourcePort), s.client, packet.FlagRST))
			s.advanceTime(outage)
			s.endFaults(nil)
			s.advanceTime(time.Second)
			require.Empty(t, s.sendData(s.server), "outage=%v", outage)
		})
	}
}
