package migration

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of the tests of random moves")
	seedCount = flag.Uint64("seed-count", 320, "the number of seeds of the tests of random moves")
)

// minGuestDowntime is the shortest time between a guest's last packet on one host and its first on another.
const minGuestDowntime = 5 * time.Millisecond

func (s *simulation) requireInitiators(t *testing.T, host *simulatedHost) {
	t.Helper()
	for _, flow := range s.flows {
		require.True(t, host.connections.Contains(flow.key, host.config.GetTime()),
			"%v lacks the client's entry of protocol %d and source port %d after:\n%s", host, flow.key.Protocol, flow.key.SourcePort, s.history)
	}
}

func TestSecondMoveKeepsInitiator(t *testing.T) {
	for _, fault := range []string{"unreachable", "dead", "fenced", "rebooted"} {
		for variant := range 8 {
			movesServer, isMigration, isOld := variant&1 != 0, variant&2 != 0, variant&4 != 0 || fault == "rebooted"
			t.Run(fmt.Sprintf("%s,server=%t,migration=%t,old=%t", fault, movesServer, isMigration, isOld), func(t *testing.T) {
				runSimulation(t, func(t *testing.T, s *simulation) {
					moved, peerHost := s.client, s.server.host
					if movesServer {
						moved, peerHost = s.server, s.client.host
					}
					first := moved.host
					s.openFlows()
					if isOld {
						s.advanceTime(time.Minute)
					}
					if fault == "rebooted" {
						first.connections.RemoveEntries(0, func(*conntrack.Key) bool { return true })
					}
					first.setIsolated(fault != "rebooted")
					first.binding.Fenced = fault == "fenced"
					s.movePort(moved, s.hosts[2])
					s.advanceTime(100 * time.Millisecond)
					s.sendData(s.server)
					s.sendData(s.client)
					first.setIsolated(fault != "unreachable")
					if isMigration {
						s.beginMigration(moved, peerHost)
						s.advanceTime(10 * time.Millisecond)
						s.requireInitiators(t, peerHost)
					}
					s.movePort(moved, peerHost)
					for _, duration := range []time.Duration{10 * time.Millisecond, time.Minute} {
						s.advanceTime(duration)
						s.requireInitiators(t, peerHost)
					}
				})
			})
		}
	}
}

// openFlowsBehindCutOffSource migrates the client to the third host, without its first host learning of that.
func (s *simulation) openFlowsBehindCutOffSource() {
	s.hosts[0].isCutOff.Store(true)
	s.beginMigration(s.client, s.hosts[2])
	s.advanceTime(4 * time.Second)
	s.client.guestHost = s.hosts[2]
	s.openFlows()
	s.hosts[0].isCutOff.Store(false)
}

func TestCutOffSourceKeepsInitiator(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.openFlowsBehindCutOffSource()
		s.publishTables()
		s.advanceTime(time.Minute)
		s.requireInitiators(t, s.hosts[2])
		s.movePort(s.client, s.hosts[2])
		s.advanceTime(time.Minute)
		s.requireInitiators(t, s.hosts[2])
	})
}

func TestRequestOnSourceAndReplyOnTargetKeepInitiator(t *testing.T) {
	for _, isClientOnSource := range []bool{false, true} {
		for _, outage := range []time.Duration{time.Second, 20 * time.Second} {
			t.Run(fmt.Sprintf("local=%t,outage=%v", isClientOnSource, outage), func(t *testing.T) {
				runSimulation(t, func(t *testing.T, s *simulation) {
					source, target := s.server.host, s.hosts[2]
					if isClientOnSource {
						s.movePort(s.client, source)
						s.beginMigration(s.server, target)
						s.advanceTime(time.Minute)
					}
					target.setIsolated(true)
					target.losesPackets = true
					for sourcePort := range uint16(3 * maxEntryCount) {
						s.flows = append(s.flows, newSimulatedFlow(packet.ProtocolUDP, 1+sourcePort))
						s.sendPacket(s.flows[sourcePort], s.client, 0)
					}
					s.beginMigration(s.server, target)
					s.server.guestHost, target.losesPackets = target, false
					for _, flow := range s.flows { // The underlay loses the replies.
						target.trackPacket(&conntrack.Packet{Key: flow.key.Reverse(), IsAllowed: true, IsReverseAllowed: true}, target)
					}
					s.sendData(s.client)
					s.advanceTime(outage)
					target.setIsolated(false)
					s.advanceTime(time.Second)
					s.requireInitiators(t, source)
					s.requireInitiators(t, target)
				})
			})
		}
	}
}

func TestSourceThatMissesMigrationAndMoveKeepsInitiator(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.openFlowsBehindCutOffSource()
		s.hosts[0].isCutOff.Store(true)
		s.movePort(s.client, s.hosts[2])
		s.hosts[0].isCutOff.Store(false)
		s.movePort(s.client, s.hosts[3])
		s.advanceTime(time.Minute)
		s.requireInitiators(t, s.server.host)
		s.requireInitiators(t, s.hosts[3])
	})
}

// requestFromMigrationTarget opens a flow on a host that cannot mark it as a request.
func (s *simulation) requestFromMigrationTarget() {
	s.beginMigration(s.client, s.hosts[2])
	s.client.guestHost = s.hosts[2]
	s.sendRequest()
}

func TestUnmarkedRequestThatIsAnsweredAtOnceAfterMoveKeepsInitiator(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.requestFromMigrationTarget()
		s.movePort(s.server, s.hosts[3])
		s.sendData(s.server)
		s.advanceTime(time.Minute)
		s.requireInitiators(t, s.hosts[3])
	})
}

// No switch can tell this from a request of the server that the client answers from its own target.
func TestUnmarkedRequestThatIsAnsweredAtOnceFromTargetKeepsInitiator(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		target := s.hosts[3]
		s.beginMigration(s.server, target)
		s.advanceTime(time.Second)
		target.losesPackets, s.hosts[0].losesPackets = true, true
		s.requestFromMigrationTarget()
		s.server.guestHost = target
		s.hosts[0].losesPackets, s.hosts[2].losesPackets = false, true
		s.sendData(s.server)
		s.advanceTime(time.Minute)
		testutil.ExpectKnownBug(t, "second-move-reverses-udp-entries", target.connections.Contains(s.flows[0].key, target.config.GetTime()))
	})
}

func TestHostThatMissedDepartureAndReturnKeepsInitiator(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		first := s.server.host
		first.isCutOff.Store(true)
		s.movePort(s.server, s.hosts[3])
		s.requestFromMigrationTarget()
		s.movePort(s.server, first)
		s.advanceTime(minGuestDowntime)
		s.sendData(s.server)
		s.endFaults(nil)
		s.advanceTime(time.Minute)
		s.requireInitiators(t, first)
	})
}

func TestTargetOfBothEndsEvaluatesNoWindowsAfterLoss(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		target := s.hosts[2]
		s.openFlows()
		s.beginMigration(s.client, target)
		s.beginMigration(s.server, target)
		s.advanceTime(time.Second)
		for _, losesPackets := range []bool{false, true, true, true} {
			target.losesPackets = losesPackets
			s.sendData(s.client)
			s.sendData(s.server)
			s.advanceTime(time.Second)
		}
		target.losesPackets, s.client.guestHost = false, target
		require.Empty(t, s.sendData(s.server))
	})
}

func TestTransferOfAbortedMigrationCompletesNoLaterPull(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		source, next := s.server.host, s.hosts[2]
		s.openFlows()
		next.setIsolated(true)
		s.beginMigration(s.server, next)
		s.movePort(s.server, source)
		s.advanceTime(time.Second)
		s.openFlows()
		source.isCutOff.Store(true)
		next.setIsolated(false)
		s.movePort(s.server, next)
		s.advanceTime(time.Second)
		s.endFaults(nil)
		s.advanceTime(time.Second)
		s.requireInitiators(t, next)
	})
}

func TestIntermediateHostRelaysEntriesBeforeItReleasesThem(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.openFlows()
		s.movePort(s.server, s.hosts[2])
		s.hosts[1].isCutOff.Store(true)
		s.movePort(s.server, s.hosts[4])
		s.advanceTime(time.Minute)
		s.requireInitiators(t, s.hosts[4])
	})
}

func (s *simulation) runRandomStep(random *rand.Rand) {
	port, host := []*simulatedPort{s.client, s.server}[random.IntN(2)], s.hosts[random.IntN(len(s.hosts))]
	switch action := random.IntN(12); {
	case action < 5 && port.target != nil && port.guestHost != port.target && action > 0:
		s.recordEvent("switch over", port.id)
		port.guestHost = port.target
	case action < 5 && port.target != nil:
		s.movePort(port, port.guestHost)
	case action < 2 && port.host != nil && port.host != host:
		s.beginMigration(port, host)
	case action < 4:
		s.movePort(port, host)
	case action == 4:
		s.movePort(port, nil)
	case action == 5:
		s.restartHost(host)
	case action == 6:
		s.recordEvent("isolate", host)
		host.setIsolated(true)
	case action == 7:
		s.recordEvent("cut off", host)
		host.isCutOff.Store(true)
	case action == 8:
		s.openFlows()
	default:
		s.sendData(port)
		s.sendData(s.server)
		s.sendData(s.client)
	}
	s.advanceTime([]time.Duration{0, 50 * time.Millisecond, 4 * time.Second}[random.IntN(3)])
}

// endFaults also binds the unbound ports.
func (s *simulation) endFaults(random *rand.Rand) {
	s.recordEvent("end all faults")
	for _, host := range s.hosts {
		host.setIsolated(false)
		host.isCutOff.Store(false)
		host.losesPackets = false
	}
	s.publishTables()
	for _, port := range []*simulatedPort{s.server, s.client} {
		if port.host == nil {
			s.movePort(port, s.hosts[random.IntN(len(s.hosts))])
		}
	}
}

// runLossyStep adds outages of the underlay, and requests that are answered from another host.
func (s *simulation) runLossyStep(random *rand.Rand) {
	switch host := s.hosts[random.IntN(len(s.hosts))]; random.IntN(6) {
	case 0:
		host.losesPackets = !host.losesPackets
		s.recordEvent("outage of", host, host.losesPackets)
		host.setIsolated(host.losesPackets)
	case 1, 2:
		s.sendRequest()
	case 3:
		s.sendData(s.server)
	}
	s.runRandomStep(random)
	s.advanceTime(minGuestDowntime)
}

func TestRandomMovesKeepConnections(t *testing.T) { runRandomRounds(t, (*simulation).runRandomStep) }

func TestRandomMovesWithLossKeepConnections(t *testing.T) {
	runRandomRounds(t, (*simulation).runLossyStep)
}

// regressionSeeds have each failed in one of the two tests.
var regressionSeeds = []uint64{5571, 9077, 9356, 13288, 13610, 14629, 16143, 17873, 18052, 18079, 18396, 20193, 22499, 25915, 27822, 33130}

// Each round ends its faults, and then requires that every flow passes and has its initiator on the hosts of both guests.
func runRandomRounds(t *testing.T, runStep func(*simulation, *rand.Rand)) {
	seeds := slices.Clone(regressionSeeds)
	for index := range *seedCount {
		seeds = append(seeds, *firstSeed+index)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runSimulation(t, func(t *testing.T, s *simulation) {
				random, ports := rand.New(rand.NewPCG(seed, 0)), []*simulatedPort{s.server, s.client}
				s.openFlows()
				for range 4 {
					for range 8 {
						runStep(s, random)
					}
					s.endFaults(random)
					s.advanceTime(fullTransferInterval + time.Second)
					for _, port := range ports {
						s.requireInitiators(t, port.guestHost)
						require.Empty(t, s.sendData(port), "flows stall after:\n%s", s.history)
					}
				}
			})
		})
	}
}

func TestGuestResumesOnSourceAfterRunningOnHostOfPeer(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.openFlows()
		s.beginMigration(s.client, s.server.host)
		for _, host := range []*simulatedHost{s.client.host, s.client.target, s.client.host} {
			s.client.guestHost = host
			for range 5 {
				require.Empty(t, s.sendData(s.server))
				require.Empty(t, s.sendData(s.client))
				s.advanceTime(time.Second)
			}
		}
	})
}

func TestConnectionsOfTargetFollowMoveThatEndsMigration(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.hosts[0].setIsolated(true)
		s.openFlowsBehindCutOffSource()
		s.movePort(s.client, s.hosts[3])
		s.advanceTime(time.Second)
		s.requireInitiators(t, s.hosts[3])
	})
}
