package intent

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
)

func (f *fixture) readVersion(version uint64, tenant string) (apitypes.Version, error) {
	read, err := f.NewVersionRead(f.actor, version, tenant)
	if err == nil {
		err = read.Load(nil)
	}
	if err != nil {
		return apitypes.Version{}, err
	}
	return read.Format(f.FindName)
}

func (f *fixture) readChanges(version uint64) []apitypes.ResourceChange {
	f.t.Helper()
	result, err := f.readVersion(version, "")
	require.NoError(f.t, err)
	return result.Changes
}

func decodeChange[Resource any](t require.TestingT, change apitypes.ResourceChange) (before, after *Resource) {
	require.NoError(t, json.Unmarshal(change.Before, &before))
	require.NoError(t, json.Unmarshal(change.After, &after))
	return before, after
}

func describeChanges(changes []apitypes.ResourceChange) []string {
	return collection.MapSlice(changes, func(change apitypes.ResourceChange) string {
		return fmt.Sprint(change.Kind, " ", change.Tenant, " ", change.Name)
	})
}

func (f *fixture) getPortResource(name string) *apitypes.Port {
	policy, err := f.GetPolicy(f.actor, "acme")
	require.NoError(f.t, err)
	for _, port := range policy.Ports {
		if port.Name == name {
			return &port
		}
	}
	return nil
}

func TestVersionHasNetOldAndNewValuesAfterTheirReferencesAreDeleted(t *testing.T) {
	f := newFixture(t)
	expectedBefore := f.getPortResource("p1")
	version := f.commit(
		`type: port_regroup, tenant: acme, name: p1, groups: [db]`,
		`type: port_create, tenant: acme, port: {name: transient, network: web}`,
		`type: port_move, tenant: acme, name: p1, host: h2`,
		`type: port_delete, tenant: acme, name: transient`,
	).Version
	expectedAfter := f.getPortResource("p1")
	deletion := f.commit(`type: tenant_delete, tenant: acme`).Version
	f.commit(`type: host_fence, name: h2`)
	f.commit(`type: host_decommission, name: h2`)
	f.State = reloadState(t, f.State)

	changes := f.readChanges(version)
	require.Equal(t, []string{"port acme p1"}, describeChanges(changes))
	before, after := decodeChange[apitypes.Port](t, changes[0])
	require.Equal(t, []*apitypes.Port{expectedBefore, expectedAfter}, []*apitypes.Port{before, after})

	changes = f.readChanges(deletion)
	require.Subset(t, describeChanges(changes), []string{"tenant acme acme", "network acme web", "port acme p1"})
	for _, change := range changes {
		if change.Kind == "port" {
			before, after = decodeChange[apitypes.Port](t, change)
			require.Equal(t, []*apitypes.Port{expectedAfter, nil}, []*apitypes.Port{before, after})
		}
	}
}

func TestVersionShowsEachTokenOnlyWhatItMayRead(t *testing.T) {
	f := newFixture(t)
	acme, globex, initech := f.createTenantActor("acme"), f.createTenantActor("globex"), f.createTenantActor("initech")
	version := f.commit(
		`type: port_move, tenant: acme, name: p1, host: h2`,
		acmeToGlobex+"peering_create",
		`type: network_create, tenant: globex, network: {name: db, cidr: 10.99.0.0/24}`,
		`type: host_create, name: h5, tunnel_address: 192.0.2.5`,
		fmt.Sprintf(`type: token_create, token: {name: second, role: tenant, tenant: acme, secret_hash: %s}`, apitypes.HashTokenSecret("second")),
	).Version
	const port, peering, network, host = "port acme p1", "peering acme acme/web globex/web", "network globex db", "host  h5"

	require.ElementsMatch(t, []string{port, peering, network, host, "token acme second"}, describeChanges(f.readChanges(version)))
	readOnly := *f
	readOnly.actor = Actor{Role: apitypes.RoleReadOnly}
	require.ElementsMatch(t, []string{port, peering, network, host}, describeChanges(readOnly.readChanges(version)))
	require.ElementsMatch(t, []string{peering, network}, describeChanges(globex.readChanges(version)))
	changes := acme.readChanges(version)
	require.Equal(t, []string{port, peering}, describeChanges(changes))
	require.NotContains(t, string(changes[0].Before)+string(changes[0].After), "host")
	require.NotContains(t, fmt.Sprintf("%s", f.readChanges(version)), apitypes.HashTokenSecret("second"))

	_, err := initech.readVersion(version, "")
	_, futureErr := initech.readVersion(version+1, "")
	require.Equal(t, []error{newVersionNotFoundError(version), newVersionNotFoundError(version + 1)}, []error{err, futureErr})
	_, err = acme.readVersion(version, "globex")
	requireCode(t, CodeNotFound, err)
}

func TestExpiredValuesAreGone(t *testing.T) {
	f := newFixtureAtLevel(t, Level3)
	version := f.commit(regroupPort).Version
	_, after := decodeChange[apitypes.Port](t, f.readChanges(version)[0])
	require.Equal(t, f.getPortResource("p1"), after, "a version without names resolves them in the state")
	f.valueHistory.SetLimits(1, 0)
	f.commit(`type: tenant_check, tenant: acme`)
	_, err := f.readVersion(version, "")
	requireCode(t, CodeGone, err)
}
