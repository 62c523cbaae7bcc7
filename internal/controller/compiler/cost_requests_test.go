package compiler

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/intenttest"
)

// This file defines the states and requests whose cost cost_test.go measures.

const (
	noisyTenant = "noisy"
	// quotaScale is the scale at which the tenant is near its default quotas, with 2,000 hosts.
	quotaScale = 100
)

type operation = client.Operation

var formatName = intenttest.FormatName

func formatIP(network, index int) string {
	return fmt.Sprintf("%d.%d.%d.%d", network, index>>16, index>>8&255, index&255)
}

func formatMAC(prefix, index int) string {
	return fmt.Sprintf("%02x:00:00:%02x:%02x:%02x", prefix, index>>16, index>>8&255, index&255)
}

func generateItems[T any](count int, generate func(index int) T) []T {
	items := make([]T, count)
	for index := range items {
		items[index] = generate(index)
	}
	return items
}

func newPortCreation(port client.Port) operation {
	return operation{Type: client.OperationPortCreate, Port: &port}
}

func newNetworkCreation(name, cidr string) operation {
	return operation{Type: client.OperationNetworkCreate, Network: &client.Network{Name: name, CIDR: cidr}}
}

func newPeeringOperation(operationType string, spokeIndex int) operation {
	return operation{Type: operationType, A: "noisy/" + formatName("spoke", spokeIndex), B: "noisy/wide"}
}

func newRulePut(name, action, remoteCIDR string, port int) operation {
	return operation{Type: client.OperationRulePut, Rule: &client.Rule{
		Name: name, Network: "rules", Direction: client.DirectionIngress, Priority: 1, Action: action,
		RemoteCIDR: remoteCIDR, Protocol: client.ProtocolTCP, PortMin: &port, PortMax: &port,
	}}
}

// ruleLayouts generate allow rules of one priority, on even ports.
var ruleLayouts = map[string]func(index int) operation{
	"ports":     func(i int) operation { return newRulePut(formatName("rule", i), client.ActionAllow, "", 2+2*i) },
	"identical": func(i int) operation { return newRulePut(formatName("rule", i), client.ActionAllow, "", 2) },
	"grid": func(i int) operation {
		return newRulePut(formatName("rule", i), client.ActionAllow, formatIP(10, 2*i)+"/32", 2+i%100*2)
	},
	"remote": func(i int) operation {
		put := newRulePut(formatName("rule", i), client.ActionAllow, "", 2)
		put.RemoteNetworkName = "spoke-0"
		return put
	},
}

// A costState has the networks "wide" with a port on every host, "rules", "ports" with unbound ports, and empty spokes.
type costState struct {
	*Compiler
	tb       testing.TB
	scale    int
	actor    intent.Actor
	snapshot []byte
}

func newCostState(tb testing.TB, scale int, ruleLayout string) *costState {
	s := &costState{Compiler: New(intent.NewState()), tb: tb, scale: scale}
	commit := func(operations ...operation) {
		_, err := s.state.Apply(&intent.Command{Actor: intent.SystemActor, Operations: setTenant(operations)})
		require.NoError(tb, err)
	}
	commit(operation{Type: client.OperationTenantCreate},
		operation{Type: client.OperationTokenCreate, Token: newToken(noisyTenant)},
		newNetworkCreation("wide", "10.0.0.0/8"), newNetworkCreation("ports", "11.0.0.0/8"), newNetworkCreation("rules", "12.0.0.0/8"))
	commit(generateItems(s.getSpokeCount(), func(i int) operation {
		return newNetworkCreation(formatName("spoke", i), formatIP(13, i<<8)+"/24")
	})...)
	commit(generateItems(20*scale, func(i int) operation {
		return operation{Type: client.OperationHostCreate, Name: formatName("host", i), TunnelAddress: formatIP(198, 18<<16+1+i)}
	})...)
	commit(generateItems(20*scale, func(i int) operation {
		return newPortCreation(client.Port{Name: formatName("bound", i), Network: "wide", Host: formatName("host", i)})
	})...)
	commit(generateItems(90*scale, ruleLayouts[ruleLayout])...)
	// These ports have the MACs that the next ids would get, and every second IP address.
	nextID := 6 + s.getSpokeCount() + 280*scale
	commit(generateItems(150*scale, func(i int) operation {
		return newPortCreation(client.Port{
			Name: formatName("port", i), Network: "ports", MAC: formatMAC(6, nextID+i), IP: formatIP(11, 2+2*i),
		})
	})...)
	require.NotNil(tb, s.state.FindPort(4, uint64(nextID-1)))
	require.Nil(tb, s.state.FindPort(4, uint64(nextID)))
	var err error
	s.actor, err = s.state.Authenticate(noisyTenant, time.Time{})
	require.NoError(tb, err)
	var snapshot bytes.Buffer
	require.NoError(tb, s.state.Snapshot().Encode(&snapshot))
	s.snapshot, s.Compiler = snapshot.Bytes(), compileAllSegments(s.state)
	return s
}

func newToken(name string) *client.Token {
	return &client.Token{Name: name, Role: client.RoleTenant, Tenant: noisyTenant, SecretHash: client.HashTokenSecret(name)}
}

func (s *costState) getSpokeCount() int { return max(1, s.scale*9/10) }

func setTenant(operations []operation) []operation {
	for index := range operations {
		if kind, _, _ := strings.Cut(operations[index].Type, "_"); kind != "host" && kind != "token" {
			operations[index].Tenant = noisyTenant
		}
	}
	return operations
}

// tenantSteps generate the operations of a tenant token.
var tenantSteps = map[string]func(index int) operation{
	"tenant_check":   func(int) operation { return operation{Type: client.OperationTenantCheck} },
	"network_create": func(i int) operation { return newNetworkCreation(formatName("new", i), "14.0.0.0/8") },
	"network_update": func(i int) operation {
		return operation{Type: client.OperationNetworkUpdate, Network: &client.Network{Name: "wide", MTU: 1000 + i%100}}
	},
	"network_delete": func(i int) operation {
		return operation{Type: client.OperationNetworkDelete, Name: formatName("spoke", i)}
	},
	"network_delete_rules": func(int) operation { return operation{Type: client.OperationNetworkDelete, Name: "rules"} },
	"network_create_rules": func(int) operation { return newNetworkCreation("rules", "12.0.0.0/8") },
	"port_create": func(i int) operation {
		return newPortCreation(client.Port{Name: formatName("new", i), Network: "ports"})
	},
	"port_create_named": func(i int) operation {
		return newPortCreation(client.Port{Name: formatName("named", i), Network: "ports", MAC: formatMAC(2, i), IP: formatIP(11, 3+2*i)})
	},
	"port_create_same_mac": func(i int) operation {
		return newPortCreation(client.Port{Name: formatName("same", i), Network: "ports", MAC: formatMAC(2, 0)})
	},
	"port_delete":     func(i int) operation { return operation{Type: client.OperationPortDelete, Name: formatName("port", i)} },
	"port_delete_new": func(i int) operation { return operation{Type: client.OperationPortDelete, Name: formatName("new", i)} },
	"port_delete_bound": func(i int) operation {
		return operation{Type: client.OperationPortDelete, Name: formatName("bound", i)}
	},
	"port_regroup": func(i int) operation {
		groups := generateItems(256, func(group int) string { return fmt.Sprintf("%016d", group) })
		return operation{Type: client.OperationPortRegroup, Name: formatName("bound", i), Groups: groups}
	},
	"port_update": func(i int) operation {
		return operation{Type: client.OperationPortUpdate, Name: formatName("bound", i), Disabled: new(true)}
	},
	"port_update_addresses": func(i int) operation {
		addresses := generateItems(64, func(address int) string { return formatIP(10, 1<<16+128*i+2*address) })
		return operation{Type: client.OperationPortUpdate, Name: formatName("bound", i), AdditionalIPs: addresses}
	},
	"rule_put": func(i int) operation { return newRulePut(formatName("new", i), client.ActionDeny, "", 1+2*i%65534) },
	"rule_put_allow": func(i int) operation {
		return newRulePut(formatName("rule", i), client.ActionAllow, "", 65534-2*i%65534)
	},
	"rule_put_address": func(i int) operation {
		return newRulePut(formatName("new", i), client.ActionDeny, formatIP(10, 1+2*i)+"/32", 4)
	},
	"rule_put_conflicting": func(i int) operation { return newRulePut(formatName("new", i), client.ActionDeny, "", 2) },
	"rule_delete":          func(i int) operation { return operation{Type: client.OperationRuleDelete, Name: formatName("rule", i)} },
	"peering_create":       func(i int) operation { return newPeeringOperation(client.OperationPeeringCreate, i) },
	"peering_request":      func(i int) operation { return newPeeringOperation(client.OperationPeeringRequest, i) },
	"peering_delete":       func(i int) operation { return newPeeringOperation(client.OperationPeeringDelete, i) },
	"peering_accept": func(i int) operation {
		return operation{Type: client.OperationPeeringAccept, A: "noisy/wide", B: "noisy/" + formatName("spoke", i)}
	},
	"peering_create_rules": func(int) operation {
		return operation{Type: client.OperationPeeringCreate, A: "noisy/rules", B: "noisy/wide"}
	},
	"peering_create_ports": func(int) operation {
		return operation{Type: client.OperationPeeringCreate, A: "noisy/ports", B: "noisy/wide"}
	},
}

func newNamedStep(operationType, kind string) func(int) operation {
	return func(i int) operation { return operation{Type: operationType, Name: formatName(kind, i)} }
}

func newMoveStep(operationType string) func(int) operation {
	return func(i int) operation {
		return operation{Type: operationType, Name: formatName("bound", i), Host: formatName("host", i^1)}
	}
}

var administratorSteps = map[string]func(index int) operation{
	"tenant_create": func(int) operation { return operation{Type: client.OperationTenantCreate} },
	"tenant_update": func(i int) operation {
		return operation{Type: client.OperationTenantUpdate, Quota: &client.Quota{MaxPorts: i}}
	},
	"tenant_delete":      func(int) operation { return operation{Type: client.OperationTenantDelete} },
	"port_move":          newMoveStep(client.OperationPortMove),
	"port_unbind":        newNamedStep(client.OperationPortUnbind, "bound"),
	"migration_begin":    newMoveStep(client.OperationMigrationBegin),
	"migration_complete": newNamedStep(client.OperationMigrationComplete, "bound"),
	"migration_abort":    newNamedStep(client.OperationMigrationAbort, "bound"),
	"host_create": func(i int) operation {
		return operation{Type: client.OperationHostCreate, Name: formatName("new", i), TunnelAddress: formatIP(198, 19<<16+1+i)}
	},
	"host_enroll":       newNamedStep(client.OperationHostEnroll, "host"),
	"host_update":       newNamedStep(client.OperationHostUpdate, "host"),
	"host_fence":        newNamedStep(client.OperationHostFence, "host"),
	"host_unfence":      newNamedStep(client.OperationHostUnfence, "host"),
	"host_decommission": newNamedStep(client.OperationHostDecommission, "host"),
	"token_create": func(i int) operation {
		return operation{Type: client.OperationTokenCreate, Token: newToken(formatName("new", i))}
	},
	"token_delete": newNamedStep(client.OperationTokenDelete, "new"),
}

// Values of costRequest.mode.
const (
	modeApply  = "apply"
	modeReject = "reject" // An invalid operation ends the transaction.
	modeDryRun = "dry-run"
	// modePrepared is modeApply after a preparation, whose cost is not measured.
	modePrepared = "prepared"
)

// A costRequest is a transaction that repeats its steps.
type costRequest struct {
	steps       []string
	repeatCount int
	reusesNames bool // Every repetition has index 0.
	mode        string
}

// encodeCommand stops repeating before the command exceeds the largest body of a tenant's request, at the state's scale.
func (r costRequest) encodeCommand(s *costState) []byte {
	maxBodySize := 4 << 20 * s.scale / quotaScale
	command := intent.Command{Actor: s.actor}
	encode := func() []byte {
		setTenant(command.Operations)
		encoded, err := command.Encode(intent.MaxFeatureLevel)
		require.NoError(s.tb, err)
		return encoded
	}
	for repetition := 0; repetition < r.repeatCount; repetition++ {
		index := repetition
		if r.reusesNames {
			index = 0
		}
		for _, name := range r.steps {
			generate := tenantSteps[name]
			if generate == nil {
				generate, command.Actor = administratorSteps[name], intent.SystemActor
			}
			command.Operations = append(command.Operations, generate(index))
		}
		if repetition == 0 {
			r.repeatCount = min(r.repeatCount, maxBodySize/len(encode()))
		}
	}
	if r.mode == modeReject {
		command.Operations = append(command.Operations, operation{Type: client.OperationPortDelete, Name: "absent"})
	}
	return encode()
}

// A requestCost describes the decoding, application and compilation of one request.
type requestCost struct {
	duration                               time.Duration // CPU time.
	work                                   intent.Work
	requestSize, allocatedSize, fanOutSize int
	changeCount                            int // Committed entries and span memberships.
	err                                    error
}

// getJobSize returns the size of the request and of its committed effect, in units of about one operation.
func (c requestCost) getJobSize() float64 {
	return 1 + float64(c.requestSize)/100 + float64(c.changeCount)
}

func (c requestCost) String() string {
	return fmt.Sprintf("%d bytes, %v, work %v, %d KiB allocated, %d changes, fan-out %d KiB, accepted %t",
		c.requestSize, c.duration.Round(time.Microsecond), time.Duration(c.work).Round(time.Microsecond),
		c.allocatedSize>>10, c.changeCount, c.fanOutSize>>10, c.err == nil)
}

func readThreadCPUTime(tb testing.TB) time.Duration {
	var now unix.Timespec
	require.NoError(tb, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

// measureRequest leaves the state unchanged. A dry run first builds the caches that later requests share.
func (s *costState) measureRequest(request costRequest) requestCost {
	encoded := request.encodeCommand(s)
	decode := func() *intent.Command {
		command, err := intent.DecodeCommand(encoded)
		require.NoError(s.tb, err)
		return command
	}
	_, err := s.state.Apply(&intent.Command{Actor: s.actor, Operations: setTenant([]operation{{Type: client.OperationTenantCheck}})})
	require.NoError(s.tb, err) // This allocates the history's buffers.
	_, _ = s.state.DryRun(decode())
	if request.mode == modePrepared {
		command := decode()
		prepareCommand(command, s.Compiler)
		decode = func() *intent.Command { return command }
	}

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	cost := requestCost{requestSize: intent.GetUncompressedSize(encoded)}
	startTime, startWork := readThreadCPUTime(s.tb), s.state.GetWork()
	var result intent.Result
	if request.mode == modeDryRun {
		_, cost.err = s.state.DryRun(decode())
	} else {
		result, cost.err = s.state.Apply(decode())
	}
	if result.Change != nil {
		for index, segment := range s.Compile(result.Change) {
			change := result.Change.Networks[index]
			cost.fanOutSize += segment.GetFanOutSize()
			cost.changeCount += len(change.Entries) + len(change.JoinedHostIDs) + len(change.LeftHostIDs)
		}
	}
	cost.duration, cost.work = readThreadCPUTime(s.tb)-startTime, s.state.GetWork()-startWork
	runtime.ReadMemStats(&after)
	cost.allocatedSize = int(after.TotalAlloc - before.TotalAlloc)
	if result.Change != nil {
		state, err := intent.DecodeSnapshot(bytes.NewReader(s.snapshot))
		require.NoError(s.tb, err)
		s.Compiler = compileAllSegments(state)
	}
	return cost
}

// compileAllSegments returns a Compiler whose background allocates no more.
func compileAllSegments(state *intent.State) *Compiler {
	compiler := New(state)
	for network := range state.Networks() {
		compiler.GetSegment(network.ID)
	}
	return compiler
}
