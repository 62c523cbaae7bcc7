package policyfile

import (
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/intenttest"
	"norvale.example/fabric/internal/testutil"
)

// A revertFixture has a state with a random history, and the policies that its tenant had.
type revertFixture struct {
	t        *rapid.T
	state    *intent.State
	actor    intent.Actor
	policies []client.Policy
}

const revertedTenant = "tenant-0"

func (f *revertFixture) newCommand(actor intent.Actor, operations []client.Operation) *intent.Command {
	return &intent.Command{Actor: actor, Time: time.Unix(1_800_000_000, 0), Operations: operations}
}

func (f *revertFixture) readPolicy() client.Policy {
	policy, err := f.state.GetPolicy(f.actor, revertedTenant)
	require.NoError(f.t, err)
	return policy
}

func newRevertFixture(t *rapid.T) *revertFixture {
	f := &revertFixture{t: t, state: intent.NewState(), actor: intent.SystemActor}
	token := &client.Token{Name: "own", Role: client.RoleTenant, Tenant: revertedTenant, SecretHash: client.HashTokenSecret("own")}
	_, err := f.state.Apply(f.newCommand(f.actor, []client.Operation{
		{Type: client.OperationTenantCreate, Tenant: revertedTenant}, {Type: client.OperationTokenCreate, Token: token},
	}))
	require.NoError(t, err)
	if rapid.Bool().Draw(t, "uses the tenant's token") {
		f.actor, err = f.state.Authenticate("own", time.Time{})
		require.NoError(t, err)
	}
	generator := intenttest.NewGenerator(rapid.Uint64().Draw(t, "seed"))
	for index := range 800 {
		operations := generator.GenerateTransaction()[:1]
		if operation := &operations[0]; operation.Type == client.OperationTenantDelete && operation.Tenant == revertedTenant {
			continue
		} else if operation.Rule != nil && index%2 == 0 {
			operation.Rule.RemoteGroup, operation.RemoteNetworkName = "", fmt.Sprintf("tenant-%d/network-%d", index/2%2, index/4%2)
		}
		if _, err := f.state.Apply(f.newCommand(intent.SystemActor, operations)); err == nil {
			policy := f.readPolicy()
			policy.Version = f.state.Version()
			f.policies = append(f.policies, policy)
		}
	}
	return f
}

func (f *revertFixture) rewindPolicy(version uint64) client.Policy {
	rewind, err := f.state.NewRewind(f.actor, revertedTenant, version)
	require.NoError(f.t, err)
	require.NoError(f.t, rewind.Load(f.t.Context(), nil))
	past, err := rewind.FormatPolicy()
	require.NoError(f.t, err)
	return past
}

func (f *revertFixture) planRevert(version uint64) *RevertPlan {
	plan, err := BuildRevertPlan(f.rewindPolicy(version), f.readPolicy(), RevertOptions{Role: f.actor.Role, DryRun: func(operations []client.Operation) error {
		_, err := f.state.DryRun(f.newCommand(f.actor, operations))
		var rejection *intent.Error
		if errors.As(err, &rejection) && (rejection.Code == intent.CodeStateConflict || rejection.Code == intent.CodeNotFound) {
			return &client.Problem{Status: http.StatusConflict, Detail: rejection.Message, OperationIndex: &rejection.OperationIndex}
		}
		return err
	}})
	require.NoError(f.t, err)
	return plan
}

func exportResources(policy client.Policy) Document {
	document := Export(policy)
	document.Header = Header{Tenant: document.Tenant}
	for index := range document.Rules {
		document.Rules[index].Rule.RemoteNetwork = 0
	}
	return document
}

// listDifferences returns the resources that only one document has, or whose fields differ.
func listDifferences[Resource any](k *kind[Resource], a, b Document) (differences []resourceKey) {
	first, second := k.indexByName(&a), k.indexByName(&b)
	for name, resource := range first {
		if second[name] == nil || len(compareFields(resource, second[name])) > 0 {
			differences = append(differences, resourceKey{k.name, name})
		}
	}
	for name := range second {
		if first[name] == nil {
			differences = append(differences, resourceKey{k.name, name})
		}
	}
	return differences
}

// requireRevert returns the number of differences from the export of past that the revert has removed, and the number that remain.
func (f *revertFixture) requireRevert(past client.Policy) (removedCount, remainingCount int) {
	t, expected := f.t, exportResources(past)
	listAll := func(actual Document) []resourceKey {
		return slices.Concat(listDifferences(networkKind, expected, actual), listDifferences(portKind, expected, actual),
			listDifferences(ruleKind, expected, actual), listDifferences(peeringKind, expected, actual), listDifferences(routeKind, expected, actual),
			listDifferences(virtualIPKind, expected, actual), listDifferences(publicIPKind, expected, actual))
	}
	before, plan := f.readPolicy(), f.planRevert(past.Version)
	if len(plan.Operations) > 0 {
		_, err := f.state.Apply(f.newCommand(f.actor, plan.Operations))
		require.NoError(t, err, "%+v", plan.Changes)
		_, err = f.state.Apply(f.newCommand(f.actor, plan.Operations))
		var rejection *intent.Error
		require.ErrorAs(t, err, &rejection)
		require.Equal(t, intent.CodePreconditionFailed, rejection.Code)
	}
	after := f.readPolicy()
	for _, port := range before.Ports {
		require.True(t, slices.ContainsFunc(after.Ports, func(kept client.Port) bool {
			return kept.ID == port.ID && kept.Host == port.Host && kept.MigrationHost == port.MigrationHost && kept.Suspended == port.Suspended
		}), "port %s was deleted, moved or resumed", port.Name)
	}
	require.Equal(t, before.Tenant.Suspended, after.Tenant.Suspended)
	for _, peering := range after.Peerings {
		hasConsent := slices.ContainsFunc(before.Peerings, func(former client.Peering) bool {
			return former.ID == peering.ID && (former.State == client.PeeringActive || isIncomingRequest(revertedTenant, former))
		})
		isOwn := isOwnedBy(revertedTenant, peering.A) && isOwnedBy(revertedTenant, peering.B)
		require.True(t, hasConsent || isOwn || peering.State != client.PeeringActive, "%+v", peering)
	}
	remaining := listAll(exportResources(after))
	hasForeignNetwork := slices.ContainsFunc(remaining, func(key resourceKey) bool {
		return key.kind == networkKind.name && networkKind.indexByName(&expected)[key.name] != nil
	})
	for _, key := range remaining {
		isListed := slices.ContainsFunc(plan.Exclusions, func(e Exclusion) bool { return resourceKey{e.Kind, e.Name} == key })
		// A rule shows its remote network by id while the listed peering is missing.
		lacksPeering := key.kind == ruleKind.name && slices.ContainsFunc(plan.Exclusions, func(e Exclusion) bool { return e.Kind == peeringKind.name })
		require.True(t, isListed || lacksPeering || hasForeignNetwork && key.kind != networkKind.name,
			"%v differs\nplan: %+v\nexpected: %+v\nactual: %+v", key, plan, expected, exportResources(after))
	}
	require.Empty(t, f.planRevert(past.Version).Changes, "after %+v", plan)
	return len(listAll(exportResources(before))) - len(remaining), len(remaining)
}

func TestRevertOfRandomHistoryRestoresTheExportOrListsTheDifference(t *testing.T) {
	exactCount := 0
	testutil.CheckProperty(t, func(t *rapid.T) {
		f := newRevertFixture(t)
		for index := 0; index < len(f.policies); index += 23 {
			expected := f.policies[index]
			require.Empty(t, findFirstDifference(exportResources(expected), exportResources(f.rewindPolicy(expected.Version))), "version %d", expected.Version)
		}
		for distance := 8; distance < len(f.policies); distance *= 2 {
			if removedCount, remainingCount := f.requireRevert(f.policies[len(f.policies)-distance]); removedCount > 0 && remainingCount == 0 {
				exactCount++
			}
		}
	})
	require.Positive(t, exactCount)
}

func findFirstDifference(expected, actual Document) string {
	for field, value := range reflect.ValueOf(expected).Fields() {
		if a, b := formatField(value), formatField(reflect.ValueOf(actual).FieldByIndex(field.Index)); field.Name != "Header" && a != b {
			return fmt.Sprintf("%s: expected %s, actual %s", field.Name, a, b)
		}
	}
	return ""
}
