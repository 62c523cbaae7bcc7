package intent

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPreconditionPrecedesTheExistenceOfItsResource(t *testing.T) {
	for operation, level2Code := range map[string]ErrorCode{
		`type: rule_delete, tenant: acme, name: absent, expected_version: 1`:               CodeNotFound,
		`type: port_update, tenant: acme, name: absent, expected_id: 1`:                    CodeNotFound,
		`type: network_update, tenant: acme, network: {name: absent}, expected_version: 1`: CodeNotFound,
		`type: peering_delete, tenant: acme, a: acme/web, b: acme/db, expected_version: 1`: CodeNotFound,
		`type: tenant_check, tenant: absent, expected_id: 1`:                               CodeNotFound,
		`type: host_fence, name: absent, expected_id: 1`:                                   CodeNotFound,
		`type: tenant_create, tenant: acme, expected_id: 0`:                                CodeAlreadyExists,
		`type: host_create, name: h1, tunnel_address: 192.0.2.9, expected_version: 0`:      CodeAlreadyExists,
	} {
		newFixtureAtLevel(t, Level2).expectRejection(level2Code, operation)
		newFixture(t).expectRejection(CodePreconditionFailed, operation)
	}
	f := newFixture(t)
	f.expectRejection(CodeNotFound, `type: rule_delete, tenant: acme, name: absent, expected_id: 0`)
	f.expectRejection(CodeNotFound, `type: port_move, tenant: acme, name: p1, host: absent, expected_version: 1`)
	f.expectRejection(CodeNotFound, `type: peering_create, tenant: acme, a: acme/web, b: acme/absent, expected_version: 1`)
	f.expectRejection(CodeAlreadyExists, `type: tenant_create, tenant: acme, expected_version: 1`)
}

func TestDeclinedRequestRaisesTheVersionOfItsTenant(t *testing.T) {
	f := newFixture(t)
	const request = `type: peering_request, tenant: acme, a: acme/db, b: globex/web`
	version := f.commit(request).Version
	f.commit(`type: peering_delete, tenant: globex, a: globex/web, b: acme/db`)
	f.expectRejection(CodePreconditionFailed, fmt.Sprint(request, ", expected_version: ", version))

	version = f.commit(request).Version
	f.commit(`type: network_delete, tenant: globex, name: web`)
	require.Equal(t, version, f.tenantsByName.Find("acme").Version, "the deletion of the target is invisible")
}
