package intent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
)

const (
	routePut     = `type: route_put, tenant: acme, route: `
	virtualIPPut = `type: virtual_ip_put, tenant: acme, virtual_ip: `
)

// newRouteFixture has the candidates a and b of the virtual IP pair, and the route office through a.
func newRouteFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.commit(
		`type: port_create, tenant: acme, port: {name: a, network: web, ip: 10.0.0.50}`,
		`type: port_create, tenant: acme, port: {name: b, network: web}`,
		`type: port_create, tenant: acme, port: {name: other, network: db}`,
		virtualIPPut+`{name: pair, network: web, ip: 10.0.0.100, ports: [b, a, b]}`,
		routePut+`{name: office, network: web, destination_cidr: 192.168.0.0/16, next_hop: {port: a}}`,
	)
	return f
}

func (f *fixture) readNextHop(name string) apitypes.NextHop {
	tenant, _ := f.tenantsByName.Get("acme")
	return formatRoute(f.State, tenant.routes.Find(name)).NextHop
}

func (f *fixture) readVirtualIP(name string) apitypes.VirtualIP {
	tenant, _ := f.tenantsByName.Get("acme")
	return formatVirtualIP(f.State, tenant.virtualIPs.Find(name))
}

func TestInvalidRouteOrVirtualIPNamesItsCause(t *testing.T) {
	f := newRouteFixture(t)
	const route, virtualIP = routePut + `{name: new, network: web, `, virtualIPPut + `{name: new, network: web, `
	for _, test := range []struct {
		code                      ErrorCode
		field, message, operation string
	}{
		{CodeInvalid, "route.destination_cidr", `route "new" is a loop`, route + `destination_cidr: 10.0.0.0/24, next_hop: {port: a}}`},
		{CodeInvalid, "route.destination_cidr", `10.0.0.100 of its own next hop "pair"`, route + `destination_cidr: 10.0.0.100/32, next_hop: {virtual_ip: pair}}`},
		{CodeInvalid, "route.destination_cidr", "", route + `destination_cidr: 10.9.0.1/16, next_hop: {port: a}}`},
		{CodeStateConflict, "route.destination_cidr", `as route "office" has`, route + `destination_cidr: 192.168.0.0/16, next_hop: {port: b}}`},
		{CodeInvalid, "route.next_hop", "is empty", route + `destination_cidr: 0.0.0.0/0, next_hop: {}}`},
		{CodeInvalid, "route.next_hop", "several", route + `destination_cidr: 0.0.0.0/0, next_hop: {port: a, virtual_ip: pair}}`},
		{CodeInvalid, "route.next_hop.port", `is in network "db"`, route + `destination_cidr: 0.0.0.0/0, next_hop: {port: other}}`},
		{CodeNotFound, "route.next_hop.virtual_ip", "", route + `destination_cidr: 0.0.0.0/0, next_hop: {virtual_ip: a}}`},
		{CodeStateConflict, "route.network", "cannot change", routePut + `{name: office, network: db, destination_cidr: 0.0.0.0/0, next_hop: {port: other}}`},
		{CodeStateConflict, "virtual_ip.ip", "in use", virtualIP + `ip: 10.0.0.50, ports: []}`},
		{CodeStateConflict, "virtual_ip.ip", "in use", virtualIP + `ip: 10.0.0.100, ports: []}`},
		{CodeStateConflict, "ip", "virtual IP", `type: port_update, tenant: acme, name: b, ip: 10.0.0.100`},
		{CodeInvalid, "virtual_ip.ip", "gateway 10.0.0.1", virtualIP + `ip: 10.0.0.1, ports: []}`},
		{CodeInvalid, "virtual_ip.ports", `is in network "db"`, virtualIP + `ports: [a, other]}`},
		{CodeInvalid, "virtual_ip.ports", "at most 8", virtualIP + `ports: [a, b, c, d, e, f, g, h, i]}`},
		{CodeStateConflict, "virtual_ip.network", "cannot change", virtualIPPut + `{name: pair, network: db, ports: []}`},
	} {
		rejection := f.expectRejection(test.code, test.operation)
		require.Equal(t, test.field, rejection.Field, test.operation)
		require.Contains(t, rejection.Message, test.message)
	}
}

func TestRoutesAndVirtualIPsAreJudgedOnFinalState(t *testing.T) {
	f := newRouteFixture(t)
	f.commit(
		routePut+`{name: default, network: web, destination_cidr: 192.168.0.0/16, next_hop: {virtual_ip: pair}}`,
		routePut+`{name: office, network: web, destination_cidr: 0.0.0.0/0, next_hop: {port: a}}`,
		routePut+`{name: db, network: db, destination_cidr: 0.0.0.0/0, next_hop: {port: other}}`,
		virtualIPPut+`{name: pair, network: web, ip: 10.0.0.50, ports: [a]}`,
		`type: port_update, tenant: acme, name: a, ip: 10.0.0.100`,
	)
	f.commit(virtualIPPut+`{name: pair, network: web, ports: [b]}`, virtualIPPut+`{name: first, network: web, ports: []}`)
	require.Equal(t, "10.0.0.50", f.readVirtualIP("pair").IP)
	freeAddress := f.readVirtualIP("first").IP
	f.commit(
		`type: virtual_ip_delete, tenant: acme, name: first`, `type: port_create, tenant: acme, port: {name: c, network: web}`,
		virtualIPPut+`{name: second, network: web, ports: [], ip: `+freeAddress+`}`,
	)
}

func TestDeletedNextHopOrCandidateStaysRevoked(t *testing.T) {
	f := newRouteFixture(t)
	f.commit(routePut + `{name: default, network: web, destination_cidr: 0.0.0.0/0, next_hop: {virtual_ip: pair}}`)
	require.Equal(t, []string{"a", "b"}, f.readVirtualIP("pair").Ports)
	require.Equal(t, apitypes.NextHop{Port: "a"}, f.readNextHop("office"))
	require.Equal(t, apitypes.NextHop{VirtualIP: "pair"}, f.readNextHop("default"))

	f.commit(`type: port_delete, tenant: acme, name: a`, `type: port_create, tenant: acme, port: {name: a, network: web}`)
	require.Equal(t, []string{"b"}, f.readVirtualIP("pair").Ports)
	require.Equal(t, apitypes.NextHop{Blackhole: true}, f.readNextHop("office"))
	f.commit(`type: virtual_ip_delete, tenant: acme, name: pair`, virtualIPPut+`{name: pair, network: web, ip: 10.0.0.100, ports: [a]}`)
	require.Equal(t, apitypes.NextHop{Blackhole: true}, f.readNextHop("default"))
}
