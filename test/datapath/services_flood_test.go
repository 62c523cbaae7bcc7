package datapath_test

import (
	"context"
	"flag"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/services/guestdata"
	"norvale.example/fabric/internal/wire/flowtable"
)

var floodQueryCount = flag.Int("flood-query-count", 20, "the number of queries that TestFloodLeavesAnotherGuestItsDNS times under each flood")

// repeatWrite sends payload on a new connection until that fails.
func repeatWrite(ctx context.Context, g *guest, network, address string, payload []byte) {
	socket, err := g.Dial(ctx, network, address)
	if err != nil {
		return
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			if _, err := socket.Read(buffer); err != nil {
				return
			}
		}
	}()
	for err == nil {
		_, err = socket.Write(payload)
	}
}

func encodeQuery(t *testing.T, name string) []byte {
	encoded, err := new(dns.Msg).SetQuestion(name, dns.TypeTXT).Pack()
	require.NoError(t, err)
	return encoded
}

// The test requires an answer to each query. With -v it logs their latencies.
func TestFloodLeavesAnotherGuestItsDNS(t *testing.T) {
	f := newFixture(t)
	f.config.SwitchPrefixes[0], f.config.SwitchArguments = nil, []string{"--dns-resolvers", resolverAddress}
	f.startCluster()
	f.startResolver(100)
	f.createNamedTenant("red")
	f.createNamedTenant("blue")
	flooder, victim := f.startGuest("red", "client", "10.0.0.2", 0), f.startGuest("blue", "client", "10.0.0.2", 0)
	f.setDNSName("blue", victim, "web")
	require.NoError(t, f.getGuestData().Put(flooder.ID, guestdata.Data{UserData: make([]byte, guestdata.MaxUserDataSize)}))
	local, outside := encodeQuery(t, "web.corp.example."), encodeQuery(t, "www.example.")
	for _, flood := range []struct {
		name           string
		goroutineCount int
		send           func(ctx context.Context)
	}{
		{"none", 0, nil},
		{"local names over UDP", 3, func(ctx context.Context) { repeatWrite(ctx, flooder, "udp4", gatewayDNS, local) }},
		{"outside names over UDP", 3, func(ctx context.Context) { repeatWrite(ctx, flooder, "udp4", gatewayDNS, outside) }},
		{"outside names over TCP", 32, func(ctx context.Context) {
			repeatWrite(ctx, flooder, "tcp4", gatewayDNS, slices.Repeat(append([]byte{0, byte(len(outside))}, outside...), 100))
		}},
		{"user data", 32, func(ctx context.Context) {
			request := "GET /openstack/latest/user_data HTTP/1.0\r\n\r\n"
			repeatWrite(ctx, flooder, "tcp4", flowtable.MetadataAddress.String(), []byte(strings.Repeat(request, 10)))
		}},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		var senders sync.WaitGroup
		for range flood.goroutineCount {
			senders.Go(func() {
				for ctx.Err() == nil {
					flood.send(ctx)
				}
			})
		}
		socket, err := victim.Dial(t.Context(), "udp4", gatewayDNS)
		require.NoError(t, err)
		latencies := measureQueries(t, socket)
		cancel()
		senders.Wait()
		t.Logf("flood of %s: p50=%s p99=%s max=%s", flood.name, latencies[len(latencies)/2], latencies[len(latencies)*99/100], slices.Max(latencies))
	}
	t.Logf("dropped as service_limit: %d", f.getDropCount(0, "service_limit"))
}

// measureQueries closes socket, and returns the sorted latencies of queries at a rate within the port's limit.
func measureQueries(t *testing.T, socket net.Conn) (latencies []time.Duration) {
	defer socket.Close()
	resolver, connection := &dns.Client{Timeout: testutil.Timeout}, &dns.Conn{Conn: socket}
	for range *floodQueryCount {
		time.Sleep(2 * time.Millisecond)
		reply, latency, err := resolver.ExchangeWithConn(new(dns.Msg).SetQuestion("web.corp.example.", dns.TypeA), connection)
		require.NoError(t, err)
		require.Len(t, reply.Answer, 1)
		latencies = append(latencies, latency)
	}
	slices.Sort(latencies)
	return latencies
}
