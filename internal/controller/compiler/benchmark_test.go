package compiler

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/intenttest"
)

// A pipeline is the work that every replica does for a log entry: decode, apply and compile.
type pipeline struct {
	*Compiler
	b            *testing.B
	commandCount int
}

func newPipeline(b *testing.B, size intenttest.Size) *pipeline {
	p := &pipeline{Compiler: New(intent.NewState()), b: b}
	for _, operations := range intenttest.GenerateTopology(size, 1) {
		p.applyEntry(p.encodeEntry(operations...))
	}
	return p
}

func (p *pipeline) encodeEntry(operations ...client.Operation) []byte {
	p.commandCount++
	command := intent.Command{
		Actor: intent.SystemActor, Time: time.Now(), IdempotencyKey: strconv.Itoa(p.commandCount), Operations: operations,
	}
	data, err := command.Encode(intent.MaxFeatureLevel)
	if err != nil {
		p.b.Fatal(err)
	}
	return data
}

func (p *pipeline) applyEntry(data []byte) {
	command, err := intent.DecodeCommand(data)
	if err != nil {
		p.b.Fatal(err)
	}
	result, err := p.state.Apply(command)
	if err != nil {
		p.b.Fatal(err)
	}
	p.Compile(result.Change)
	if result.Version%1000 == 0 {
		_, _ = p.state.Apply(&intent.Command{Prune: &intent.Prune{FloorVersion: result.Version}})
	}
}

// addSpokes peers the network of tenant-0 with spokeCount networks of one port each.
func (p *pipeline) addSpokes(spokeCount int) {
	for index := range spokeCount {
		tenant := intenttest.FormatName("spoke", index)
		p.applyEntry(p.encodeEntry(
			client.Operation{Type: client.OperationTenantCreate, Tenant: tenant, Networks: []client.Network{
				{Name: intenttest.NetworkName, CIDR: fmt.Sprintf("10.%d.%d.0/24", 1+index/256, index%256)},
			}},
			client.Operation{Type: client.OperationPortCreate, Tenant: tenant, Port: &client.Port{
				Name: "port-0", Network: intenttest.NetworkName, Host: intenttest.FormatName("host", index),
			}},
			client.Operation{Type: client.OperationPeeringCreate, Tenant: tenant, A: tenant + "/main", B: "tenant-0/main"},
		))
	}
}

// generateEntries returns at least count changes in cycles of six that create, edit and delete a port and a
// rule. Each cycle is in one of the tenants "tenantKind-0" to "tenantKind-(tenantCount-1)".
func (p *pipeline) generateEntries(count int, tenantKind string, tenantCount int) (entries [][]byte) {
	random := rand.New(rand.NewPCG(1, 0))
	chooseHost := func() string { return intenttest.FormatName("host", random.IntN(p.state.GetCounts().Hosts)) }
	for len(entries) < count {
		rule := intenttest.GenerateRule(random, -1)
		tenant := intenttest.FormatName(tenantKind, random.IntN(tenantCount))
		for _, operation := range []client.Operation{
			{Type: client.OperationPortCreate, Port: &client.Port{Name: "port-new", Network: intenttest.NetworkName, Host: chooseHost()}},
			{Type: client.OperationRulePut, Rule: rule},
			{Type: client.OperationPortRegroup, Name: "port-new", Groups: []string{"group-1"}},
			{Type: client.OperationPortMove, Name: "port-new", Host: chooseHost()},
			{Type: client.OperationRuleDelete, Name: rule.Name},
			{Type: client.OperationPortDelete, Name: "port-new"},
		} {
			operation.Tenant = tenant
			entries = append(entries, p.encodeEntry(operation))
		}
	}
	return entries
}

func BenchmarkChange(b *testing.B) {
	small := intenttest.Size{Hosts: 2000, Tenants: 1, Ports: 10, Rules: 10}
	for _, scenario := range []struct {
		name       string
		size       intenttest.Size
		spokeCount int
		tenantKind string
	}{
		{"10_ports", small, 0, "tenant"},
		{"10000_ports", intenttest.Size{Hosts: 2000, Tenants: 1, Ports: 10_000, Rules: 10}, 0, "tenant"},
		{"5000_rules", intenttest.Size{Hosts: 2000, Tenants: 1, Ports: 10, Rules: 5000}, 0, "tenant"},
		{"hub_of_500_peers", small, 500, "tenant"},
		{"spoke_of_500_peers", small, 500, "spoke"},
		{"reference", intenttest.ReferenceSize, 0, "tenant"},
		{"ceiling", intenttest.Size{Hosts: 10_000, Tenants: 20_000, Ports: 300_000, Rules: 200_000}, 0, "tenant"},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			p := newPipeline(b, scenario.size)
			p.addSpokes(scenario.spokeCount)
			entries := p.generateEntries(b.N, scenario.tenantKind, scenario.size.Tenants)
			b.ReportAllocs()
			b.ResetTimer()
			for _, entry := range entries[:b.N] {
				p.applyEntry(entry)
			}
		})
	}
}

// BenchmarkSnapshot uses the reference state, when new and with the history and idempotency store at their limits.
func BenchmarkSnapshot(b *testing.B) {
	for _, changeCount := range []int{0, 1_100_000} {
		b.Run(fmt.Sprintf("%d_changes", changeCount), func(b *testing.B) {
			p := newPipeline(b, intenttest.ReferenceSize)
			for _, entry := range p.generateEntries(changeCount, "tenant", intenttest.ReferenceSize.Tenants) {
				p.applyEntry(entry)
			}
			b.Run("capture", func(b *testing.B) {
				for b.Loop() {
					p.state.Snapshot()
				}
				var memory runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&memory)
				b.ReportMetric(float64(memory.HeapAlloc>>20), "live-MiB")
			})
			var encoded bytes.Buffer
			require.NoError(b, p.state.Snapshot().Encode(&encoded))
			b.Run("encode", func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, p.state.Snapshot().Encode(io.Discard))
				}
				b.ReportMetric(float64(encoded.Len()>>20), "encoded-MiB")
			})
			b.Run("decode_and_compile", func(b *testing.B) {
				for b.Loop() {
					state, err := intent.DecodeSnapshot(bytes.NewReader(encoded.Bytes()))
					require.NoError(b, err)
					New(state)
				}
			})
		})
	}
}
