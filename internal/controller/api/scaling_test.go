package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

// addResources adds scale times 100 hosts, tenants and tokens, and as many ports and rules of acme.
func (f *fixture) addResources(scale int) {
	f.createLargeNetwork(100 * scale)
	var operations []client.Operation
	for index := range 100 * scale {
		name := fmt.Sprint("item-", index)
		token := &client.Token{Name: name, Role: client.RoleReadOnly, SecretHash: client.HashTokenSecret(name)}
		port := &client.Port{Name: name, Network: "large", Host: hostName, Groups: []string{name}}
		operations = append(operations,
			client.Operation{Type: client.OperationHostCreate, Name: name, TunnelAddress: fmt.Sprintf("127.200.%d.%d", index/250, 1+index%250)},
			client.Operation{Type: client.OperationTenantCreate, Tenant: name},
			client.Operation{Type: client.OperationTokenCreate, Token: token},
			client.Operation{Type: client.OperationPortCreate, Tenant: "acme", Port: port})
	}
	f.commit(operations...)
}

// BenchmarkRoutes times the reads that need no switch, at two sizes. It reports the fastest request, because the mean
// includes the pauses of the throttle.
func BenchmarkRoutes(b *testing.B) {
	paths := strings.Fields("identity status pending latency usage history watch tokens tenants versions/3/enforcement hosts")
	paths = append(paths, "hosts/"+hostName, "hosts/"+hostName+"/ports", "tenants/acme")
	const suffixes = "policy networks networks/large ports ports/item-0 rules rules/large-0 groups peerings enforcement trace"
	for suffix := range strings.FieldsSeq(suffixes) {
		paths = append(paths, "tenants/acme/"+suffix)
	}
	for _, scale := range []int{1, 10} {
		f := newFixture(b)
		f.addResources(scale)
		for _, path := range paths {
			method, body := http.MethodGet, ""
			if strings.HasSuffix(path, "trace") {
				method, body = http.MethodPost, `{"port": "item-0", "destination_ip": "10.1.0.3", "protocol": "tcp"}`
			}
			b.Run(fmt.Sprintf("%s/scale=%d", path, scale), func(b *testing.B) {
				minDuration := time.Hour
				for b.Loop() {
					startTime := time.Now()
					status := f.send(f.Token, method, "/v1/"+path, body).status
					minDuration = min(minDuration, time.Since(startTime))
					require.Equal(b, http.StatusOK, status)
				}
				b.ReportMetric(float64(minDuration.Microseconds()), "min-µs")
			})
		}
	}
}
