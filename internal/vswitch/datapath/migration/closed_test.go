package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// resetConnection resets the first flow, and waits until its closed entries have expired.
func (s *simulation) resetConnection(t *testing.T) {
	s.advanceTime(time.Second)
	s.requireInitiators(t, s.client.guestHost)
	s.sendPacket(s.flows[0], s.server, packet.FlagACK)
	require.True(t, s.sendPacket(s.flows[0], s.client, packet.FlagRST))
	s.advanceTime(3 * time.Minute)
	require.False(t, s.hasConnection())
}

// hasConnection reports whether the client's host has an entry of the first flow, once the pending transfers have had time.
func (s *simulation) hasConnection() bool {
	s.advanceTime(2 * gracePeriod)
	return s.client.host.connections.Contains(s.flows[0].key, s.client.host.config.GetTime())
}

// requireNoCountedConnection checks that the client's host neither lists a connection as established nor counts one against the limit.
func (s *simulation) requireNoCountedConnection(t *testing.T) {
	s.advanceTime(5 * time.Minute) // The UDP flows expire.
	host := s.client.host
	for entry := range host.connections.Scan(clientPortID, host.config.GetTime()) {
		require.Equal(t, "unconfirmed", entry.GetState())
	}
	host.connections.SetLimits(clientPortID, conntrack.Limits{ConcurrentConnections: 1})
	require.True(t, host.trackPacket(&conntrack.Packet{Key: newSimulatedFlow(packet.ProtocolUDP, 9999).key, IsAllowed: true}, host))
}

// migrateClient calls injectFault between the switch-over to the third host and the completion.
func (s *simulation) migrateClient(injectFault func(source *simulatedHost)) {
	s.openFlows()
	s.beginMigration(s.client, s.hosts[2])
	s.advanceTime(time.Second)
	injectFault(s.client.host)
	s.movePort(s.client, s.hosts[2])
}

func TestClosedConnectionDoesNotReturnFromFormerHost(t *testing.T) {
	for name, moveClient := range map[string]func(*simulation){
		"restart between the moves of both ends": func(s *simulation) {
			s.movePort(s.server, s.hosts[0])
			s.openFlows()
			s.movePort(s.client, s.hosts[2])
			s.advanceTime(time.Minute)
			s.restartHost(s.hosts[0])
			s.movePort(s.server, s.hosts[1])
		},
		"move during a restart": func(s *simulation) {
			source := s.hosts[0]
			s.openFlows()
			source.isCutOff.Store(true)
			s.movePort(s.client, s.hosts[2])
			source.table = datapathtest.PutEntries(source.table, 1, s.client.encodeEntry())
			s.restartHost(source)
		},
		"unreachable source": func(s *simulation) { s.migrateClient(func(source *simulatedHost) { source.setIsolated(true) }) },
		"cut-off source":     func(s *simulation) { s.migrateClient(func(source *simulatedHost) { source.isCutOff.Store(true) }) },
	} {
		for destination, hostIndex := range map[string]int{"first host": 0, "new host": 3} {
			t.Run(name+", then to the "+destination, func(t *testing.T) {
				runSimulation(t, func(t *testing.T, s *simulation) {
					moveClient(s)
					s.resetConnection(t)
					s.endFaults(nil)
					require.False(t, s.hasConnection(), "before the last move")
					s.movePort(s.client, s.hosts[hostIndex])
					require.False(t, s.hasConnection())
					for _, host := range s.hosts {
						require.Zero(t, host.tombstoneCount+len(host.tombstones), "tombstones of %v", host)
					}
				})
			})
		}
	}
}

func TestClosedConnectionDoesNotReturnFromSourceThatMissesTwoMoves(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.migrateClient(func(source *simulatedHost) { source.setIsolated(true) })
		s.resetConnection(t)
		s.movePort(s.client, s.hosts[3])
		s.advanceTime(time.Minute)
		s.endFaults(nil)
		require.False(t, s.hasConnection())
	})
}

func TestClosedConnectionDoesNotReturnFromUnreachableTarget(t *testing.T) {
	for _, returnsBeforeMove := range []bool{false, true} {
		runSimulation(t, func(t *testing.T, s *simulation) {
			s.openFlows()
			s.beginMigration(s.client, s.hosts[2])
			s.advanceTime(time.Second)
			s.hosts[2].setIsolated(true)
			s.resetConnection(t)
			s.movePort(s.client, nil)
			s.advanceTime(time.Minute)
			s.hosts[2].setIsolated(!returnsBeforeMove)
			s.movePort(s.client, s.hosts[3])
			s.advanceTime(3 * time.Minute)
			s.endFaults(nil)
			require.False(t, s.hasConnection(), "returnsBeforeMove=%t", returnsBeforeMove)
		})
	}
}

func TestClosedConnectionDoesNotReturnToHostThatRestartsDuringPull(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.migrateClient(func(source *simulatedHost) { source.setIsolated(true) })
		s.resetConnection(t)
		s.restartHost(s.client.host)
		s.endFaults(nil)
		s.requireNoCountedConnection(t)
	})
}

func TestClosedConnectionDoesNotReturnIfHostThatSawItCloseIsUnreachable(t *testing.T) {
	for _, destination := range []string{"new host", "first host", "cut-off first host", "stopped first host"} {
		t.Run(destination, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, s *simulation) {
				next := s.hosts[0]
				if destination == "new host" {
					next = s.hosts[3]
				}
				s.migrateClient(func(source *simulatedHost) {
					source.setIsolated(true)
					source.isCutOff.Store(destination != "first host")
				})
				s.resetConnection(t)
				s.hosts[2].setIsolated(true)
				s.hosts[0].setIsolated(false)
				s.hosts[0].isCutOff.Store(destination == "stopped first host")
				s.movePort(s.client, next)
				if next.isCutOff.Load() {
					next.table = datapathtest.PutEntries(next.table, 1, s.client.encodeEntry())
					s.restartHost(next)
				}
				s.requireNoCountedConnection(t)
			})
		})
	}
}

func TestClosedConnectionDoesNotReturnFromHostThatMissedDepartureAndReturn(t *testing.T) {
	for _, outdatedHost := range []string{"cut off", "synchronized", "stopped", "restarted", "source"} {
		t.Run(outdatedHost, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, s *simulation) {
				first := s.hosts[0]
				s.openFlows()
				if outdatedHost == "source" {
					s.beginMigration(s.client, s.hosts[3])
					s.advanceTime(time.Second)
				}
				first.setIsolated(true)
				first.isCutOff.Store(true)
				s.movePort(s.client, s.hosts[2])
				require.True(t, s.sendPacket(s.flows[0], s.client, packet.FlagRST))
				s.movePort(s.client, first)
				s.advanceTime(time.Minute)
				first.setIsolated(false)
				switch outdatedHost {
				case "restarted":
					first.isCutOff.Store(false)
					s.movePort(s.client, nil)
					s.restartHost(first)
				case "synchronized":
					first.isCutOff.Store(false)
				}
				s.movePort(s.client, s.hosts[3])
				if outdatedHost == "stopped" {
					first.table = datapathtest.PutEntries(first.table, 1, s.client.encodeEntry())
					s.restartHost(first)
				}
				s.advanceTime(100 * time.Millisecond)
				s.endFaults(nil)
				s.requireNoCountedConnection(t)
			})
		})
	}
}

func TestClosedConnectionDoesNotReturnOnTargetThatMissedMoves(t *testing.T) {
	for _, variant := range []string{"move", "migration", "abort"} {
		t.Run(variant, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, s *simulation) {
				target := s.hosts[2]
				s.openFlows()
				s.beginMigration(s.client, target)
				s.advanceTime(time.Second)
				target.setIsolated(true)
				target.isCutOff.Store(true)
				if variant == "abort" {
					s.movePort(s.client, s.hosts[0])
				} else {
					s.movePort(s.client, s.hosts[3])
				}
				s.resetConnection(t)
				s.restartHost(s.client.host) // Its tombstones are lost.
				if variant != "move" {
					s.beginMigration(s.client, target)
					s.endFaults(nil)
					s.advanceTime(time.Second)
				}
				s.movePort(s.client, target)
				s.endFaults(nil)
				s.requireNoCountedConnection(t)
			})
		})
	}
}

func TestClosedConnectionDoesNotReturnInRetransmittedMessage(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.openFlows()
		s.beginMigration(s.client, s.hosts[2])
		s.advanceTime(time.Second)
		s.movePort(s.client, s.hosts[3]) // The target retransmits its entries to the source until the port returns there.
		s.advanceTime(time.Second)
		s.movePort(s.client, s.hosts[2])
		require.True(t, s.sendPacket(s.flows[0], s.client, packet.FlagRST))
		s.advanceTime(2 * maxImportDelay)
		s.movePort(s.client, s.hosts[0])
		s.requireNoCountedConnection(t)
	})
}

func TestResetBeforePullOutlastsAbortedMigration(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.openFlows()
		s.hosts[0].setIsolated(true)
		s.movePort(s.client, s.hosts[2])
		require.True(t, s.sendPacket(s.flows[0], s.client, packet.FlagRST))
		s.beginMigration(s.client, s.hosts[3])
		s.movePort(s.client, s.hosts[2])
		s.endFaults(nil)
		s.requireNoCountedConnection(t)
	})
}

func TestIdleConnectionStaysEstablishedAfterRebindingAndColocation(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.openFlows()
		for _, moves := range []struct {
			ports []*simulatedPort
			hosts []*simulatedHost
		}{
			{[]*simulatedPort{s.client}, []*simulatedHost{nil, s.hosts[0], nil, s.hosts[0]}},
			{[]*simulatedPort{s.client}, []*simulatedHost{nil, s.hosts[2]}},
			{[]*simulatedPort{s.server}, s.hosts[2:3]},
			{[]*simulatedPort{s.server, s.client}, s.hosts[3:4]},
			{[]*simulatedPort{s.client, s.server}, s.hosts[4:5]},
		} {
			for _, host := range moves.hosts {
				for _, port := range moves.ports {
					s.movePort(port, host)
				}
			}
			s.advanceTime(time.Second)
			s.requireInitiators(t, s.client.host)
			for entry := range s.client.host.connections.Scan(0, s.client.host.config.GetTime()) {
				require.Equal(t, "established", entry.GetState(), "after:\n%s", s.history)
			}
		}
	})
}

func TestIdleConnectionStaysEstablishedAfterPromptTransfers(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.openFlows()
		for index, hostIndex := range []int{2, 0, 3, 0, 1, 0, 2, 3, 2} {
			if index%3 != 0 {
				s.beginMigration(s.client, s.hosts[hostIndex])
				s.advanceTime(5 * time.Second)
				s.openFlows()
				s.advanceTime(time.Second)
			}
			s.movePort(s.client, s.hosts[hostIndex])
			s.advanceTime(time.Second)
			s.restartHost(s.client.host)
			s.advanceTime(time.Second)
			s.requireInitiators(t, s.client.host)
			for entry := range s.client.host.connections.Scan(0, s.client.host.config.GetTime()) {
				require.Equal(t, "established", entry.GetState(), "after:\n%s", s.history)
			}
		}
	})
}

func TestRefusedSYNThatIsRepeatedOpensAConnectionDuringAMigration(t *testing.T) {
	for _, migratingEnd := range []string{"client", "server"} {
		for destination, hostIndex := range map[string]int{"target": 2, "third host": 3} {
			t.Run(migratingEnd+" to the "+destination, func(t *testing.T) {
				runSimulation(t, func(t *testing.T, s *simulation) {
					port := map[string]*simulatedPort{"client": s.client, "server": s.server}[migratingEnd]
					s.beginMigration(port, s.hosts[2])
					s.advanceTime(time.Second)
					refused, repeated := newSimulatedFlow(packet.ProtocolTCP, 1), newSimulatedFlow(packet.ProtocolTCP, 1)
					require.True(t, s.sendPacket(refused, s.client, packet.FlagSYN))
					require.True(t, s.sendPacket(refused, s.server, packet.FlagRST|packet.FlagACK))
					s.advanceTime(time.Second)
					require.True(t, s.sendPacket(repeated, s.client, packet.FlagSYN))
					require.True(t, s.sendPacket(repeated, s.server, packet.FlagSYN|packet.FlagACK))
					require.True(t, s.sendPacket(repeated, s.client, packet.FlagACK))
					s.advanceTime(time.Second)
					s.movePort(port, s.hosts[hostIndex])
					s.advanceTime(3 * time.Minute)
					require.True(t, s.sendPacket(repeated, s.server, packet.FlagACK))
				})
			})
		}
	}
}

func TestResetConnectionDoesNotReturnOnItsPeersHost(t *testing.T) {
	for _, isMigration := range []bool{false, true} {
		runSimulation(t, func(t *testing.T, s *simulation) {
			s.openFlows()
			s.server.host.losesPackets = true
			require.False(t, s.sendPacket(s.flows[0], s.client, packet.FlagRST))
			s.endFaults(nil)
			s.advanceTime(3 * time.Minute)
			if isMigration {
				s.beginMigration(s.client, s.server.host)
				s.advanceTime(time.Second)
			}
			s.movePort(s.client, s.server.host)
			s.requireNoCountedConnection(t)
		})
	}
}

func TestResetConnectionDoesNotReturnOnStoppedTarget(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.migrateClient(func(source *simulatedHost) {
			s.hosts[2].setIsolated(true)
			s.resetConnection(t)
			s.restartHost(source)
			s.restartHost(s.hosts[2])
			s.endFaults(nil)
			s.advanceTime(5 * time.Second)
		})
		s.requireNoCountedConnection(t)
	})
}

func TestResetConnectionDoesNotReturnAfterAbortedMigrationToItsFormerHost(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.openFlows()
		s.hosts[0].setIsolated(true)
		s.hosts[0].isCutOff.Store(true)
		s.movePort(s.client, s.hosts[2])
		require.True(t, s.sendPacket(s.flows[0], s.client, packet.FlagRST))
		s.advanceTime(2 * maxImportDelay)
		s.beginMigration(s.client, s.hosts[0])
		s.movePort(s.client, s.hosts[2])
		s.endFaults(nil)
		s.requireNoCountedConnection(t)
	})
}

func TestResetConnectionDoesNotReturnWithItsServerOrAfterDecommissioning(t *testing.T) {
	for name, colocatePorts := range map[string]func(*simulation){
		"server arrives":  func(s *simulation) { s.movePort(s.server, s.client.host) },
		"server migrates": func(s *simulation) { s.beginMigration(s.server, s.client.host) },
		"server arrives while the client is unbound": func(s *simulation) {
			s.movePort(s.client, nil)
			s.movePort(s.server, s.hosts[0])
			s.advanceTime(time.Second)
			s.movePort(s.client, s.hosts[2])
		},
		"client leaves a decommissioned host": func(s *simulation) {
			s.movePort(s.client, nil)
			s.client.formerHosts = nil
			s.movePort(s.client, s.server.host)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, s *simulation) {
				s.openFlows()
				s.server.host.losesPackets = true
				require.False(t, s.sendPacket(s.flows[0], s.client, packet.FlagRST))
				s.endFaults(nil)
				s.advanceTime(6 * time.Minute) // The UDP flow expires.
				colocatePorts(s)
				s.requireNoCountedConnection(t)
			})
		})
	}
}
