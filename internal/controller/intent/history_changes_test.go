package intent

import (
	"encoding/json"
	"fmt"
	"strings"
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
	return read.Format(0, f.FindName)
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

func (f *fixture) readPastPolicy(tenant string, version uint64) (policy apitypes.Policy, err error) {
	rewind, err := f.NewRewind(f.actor, tenant, version)
	if err == nil {
		err = rewind.Load(f.t.Context(), nil)
	}
	if err != nil {
		return policy, err
	}
	return rewind.FormatPolicy()
}

func TestPastPolicyNeedsEveryLaterValue(t *testing.T) {
	f := newFixture(t)
	version := f.commit(`type: tenant_create, tenant: later`).Version
	_, err := f.readPastPolicy("later", version-1)
	requireCode(t, CodeNotFound, err)
	_, err = f.createTenantActor("globex").readPastPolicy("acme", version)
	requireCode(t, CodeNotFound, err)

	regrouped := f.commit(regroupPort).Version
	f.commit(`type: port_delete, tenant: acme, name: p1`)
	f.valueHistory.DiscardThrough(regrouped)
	_, err = f.readPastPolicy("acme", version)
	require.Contains(t, requireCode(t, CodeGone, err).Message, fmt.Sprintf("the values of version %d have expired", regrouped))
	f.DiscardHistoryThrough(regrouped)
	_, err = f.readPastPolicy("acme", version)
	requireCode(t, CodeGone, err)
	policy, err := f.readPastPolicy("acme", regrouped)
	require.NoError(t, err)
	require.Len(t, policy.Ports, 1)
	_, err = f.readPastPolicy("initech", version)
	require.NoError(t, err, "an unchanged tenant needs no history")
}

func TestLargeVersionIsReadInPages(t *testing.T) {
	f, portCount := newFixture(t), MaxChangePageSize/3000
	var operations []string
	labels := ""
	for index := range 15 {
		labels += fmt.Sprintf("key%d: %s, ", index, strings.Repeat("x", 250))
	}
	for index := range portCount {
		operations = append(operations, fmt.Sprintf(`type: port_create, tenant: initech, port: {name: p%d, network: web, labels: {%s}}`, index, labels))
	}
	version := f.commit(operations...).Version
	read, err := f.NewVersionRead(f.actor, version, "")
	require.NoError(t, err)
	require.NoError(t, read.Load(nil))
	first, err := read.Format(0, f.FindName)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(len(first.Changes)), first.Next)
	second, err := read.Format(len(first.Changes), f.FindName)
	require.NoError(t, err)
	require.Empty(t, second.Next)
	require.Len(t, second.Changes, portCount-len(first.Changes))
	require.Equal(t, fmt.Sprint("p", len(first.Changes)), second.Changes[0].Name)
}
