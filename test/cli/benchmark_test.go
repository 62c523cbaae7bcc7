package cli

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/cli/policyfile"
	"norvale.example/fabric/internal/controller/intent/intenttest"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clustertest"
)

var hostCount = flag.Int("hosts", intenttest.ReferenceSize.Hosts, "number of switch processes in BenchmarkCommands")

// timedCommands leaves the resources as it found them, so it can be repeated. tenant-0 is the largest tenant.
const timedCommands = `status
whoami
pending
history
history --all-tenants --limit 1000 -o json
history -t tenant-3999
replica list
tenant list
tenant get tenant-0
tenant set-quota tenant-0 --max-ports 5000
host list
host list -o json
host get host-1
host ports host-1
host table host-1
host diff host-1
host connections host-1
host counters host-1
host fence host-1 --wait
host unfence host-1 --wait
host create spare --tunnel-address 192.0.2.1
host update spare --rack spare
host fence spare
host decommission spare
token create reader --role read-only
token list
token revoke reader
feature-level set 3
enforcement 5
enforcement
trace port-0 10.0.0.9 --destination-port 443
network create extra --cidr 10.1.0.0/24
network update extra --mtu 1400
network list
network get main
peering create tenant-0/main tenant-0/extra --wait
peering list
peering delete tenant-0/main tenant-0/extra --wait
peering request tenant-0/extra tenant-1/main
peering accept tenant-1/main tenant-0/extra --wait
network delete extra
port create extra --network main --host host-1 --wait
port update extra --additional-ips 10.0.200.1
port regroup extra --groups web
port disable extra
port enable extra
port move extra host-2 --wait
migration begin extra host-1
migration abort extra
migration begin extra host-0
migration complete extra
port unbind extra
port get extra
port delete extra
port list
group list
rule put extra --network main --direction egress --priority 9 --action deny --wait
rule get extra
rule delete extra --wait
export
apply -f DIRECTORY/5000-rules.yaml --dry-run
apply -f DIRECTORY/5000-rules.yaml --wait
apply -f DIRECTORY/5000-changed-rules.yaml --wait
diff -f DIRECTORY/5000-changed-rules.yaml
rule list -t large
export -t large
tenant delete large --wait
backup save DIRECTORY/backup.zip
backup verify DIRECTORY/backup.zip`

func writeLargePolicy(b *testing.B, path string, seed uint64) {
	document := policyfile.Document{
		Header:   policyfile.Header{Tenant: "large"},
		Networks: []client.Network{{Name: intenttest.NetworkName, CIDR: "10.0.0.0/16"}},
	}
	for index := range 10 {
		document.Ports = append(document.Ports, client.Port{
			Name: intenttest.FormatName("port", index), Network: intenttest.NetworkName, Host: intenttest.FormatName("host", index),
		})
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range 5000 {
		document.Rules = append(document.Rules, policyfile.Rule{Rule: *intenttest.GenerateRule(random, index)})
	}
	var text strings.Builder
	require.NoError(b, document.WriteYAML(&text))
	require.NoError(b, os.WriteFile(path, []byte(text.String()), 0o600))
}

// BenchmarkCommands logs the median and worst wall time of each command, process start included, on a
// cluster of the reference size.
func BenchmarkCommands(b *testing.B) {
	size := intenttest.ReferenceSize
	size.Hosts = *hostCount
	hosts := cluster.NameHosts(size.Hosts)
	for index := range hosts {
		hosts[index].Name = intenttest.FormatName("host", index)
	}
	c := clustertest.Start(b, cluster.Config{Hosts: hosts})
	for _, operations := range intenttest.GenerateTopology(size, 1) {
		operations = slices.DeleteFunc(operations, func(operation client.Operation) bool {
			return operation.Type == client.OperationHostCreate
		})
		_, err := c.Client.CommitWithOptions(b.Context(), operations, client.CommitOptions{Wait: time.Minute})
		require.NoError(b, err)
	}
	directory := b.TempDir()
	writeLargePolicy(b, filepath.Join(directory, "5000-rules.yaml"), 1)
	writeLargePolicy(b, filepath.Join(directory, "5000-changed-rules.yaml"), 2)
	s := newShell(b, c)
	s.environment = append(s.environment, "FABRIC_TENANT=tenant-0")

	commands := strings.Split(timedCommands, "\n")
	durations := make([][]time.Duration, len(commands))
	for b.Loop() {
		for index, command := range commands {
			start := time.Now()
			s.runFabricctl(strings.ReplaceAll(command, "DIRECTORY", directory))
			durations[index] = append(durations[index], time.Since(start))
		}
	}
	for index, samples := range durations {
		slices.Sort(samples)
		b.Logf("%5d ms %5d ms  %s", samples[len(samples)/2].Milliseconds(), slices.Max(samples).Milliseconds(), commands[index])
	}
	b.ReportMetric(float64(slices.Max(slices.Concat(durations...)).Milliseconds()), "slowest-command-ms")
}
