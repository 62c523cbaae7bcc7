package intent

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/intenttest"
	"norvale.example/fabric/internal/testutil"
)

// The tests in this file fail for a kind or an operation that lacks a part. CONTRIBUTING.md lists the parts.

type testedKind interface {
	checkHooks(t *testing.T)
	dumpTables(s *State) []any
}

func (k *recordKind[R]) checkHooks(t *testing.T) {
	assert.NotNil(t, k.formatValue, "the history needs formatValue")
	assert.NotNil(t, k.identify, "identify")
	assert.Less(t, int(k.codec.Section), maxSectionCount)
	assert.True(t, k.getTenantTable != nil || k.getSharedTable != nil || k.captureRecords != nil, "a table that holds every record")
	assert.True(t, k.getSharedNameTable == nil || k.getSharedTable != nil, "getSharedNameTable requires getSharedTable")
	assert.Equal(t, k.entryKind != 0, k.getTableSize != nil, "entryKind and getTableSize require each other")
	if k.getNetworkTable != nil || k.entryKind != 0 {
		assert.NotNil(t, k.getTenantTable, "getTenantTable, by which the deletion of a tenant finds the records")
		assert.True(t, k.getNetworkTable != nil || k.name == ruleKind.name, "getNetworkTable, which keeps a network from being deleted")
	}
	isWrittenByTenants := slices.ContainsFunc(slices.Collect(maps.Values(operationDescriptors)), func(d *operationDescriptor) bool {
		return d.kind == k && d.required&fieldTenant != 0
	})
	if isWrittenByTenants && k.name != tenantKind.name {
		assert.NotNil(t, k.getVersionFields, "getVersionFields")
		assert.NotNil(t, k.newView, "newView")
		assert.True(t, k.getLimit != nil && k.defaultLimit > 0, "getLimit and defaultLimit")
	}
}

func dumpTable[Owner any, K collection.Key, V any](getTable func(*Owner) *btree.Map[K, V], owner *Owner) any {
	if getTable == nil {
		return nil
	}
	return maps.Collect(getTable(owner).Scan)
}

func (k *recordKind[R]) dumpTables(s *State) []any {
	dump := []any{dumpTable(k.getSharedTable, s.shared), dumpTable(k.getSharedNameTable, s.shared)}
	for _, tenant := range s.tenantsByName.Ordered.Values() {
		if k.getTenantTable != nil {
			dump = append(dump, k.getTenantTable(tenant).Values())
		}
		for _, network := range tenant.networks.Values() {
			if k.getNetworkTable != nil {
				dump = append(dump, slices.Collect(collection.MapSequence(NetworkTable[R]{k}.Scan(s, network.ID), func(record *R) R { return *record })))
			}
		}
	}
	return dump
}

func TestEveryKindIsComplete(t *testing.T) {
	for _, kind := range recordKinds {
		t.Run(kind.getName(), kind.(testedKind).checkHooks)
	}
	for field := range reflect.TypeFor[apitypes.Policy]().Fields() {
		isListed := func(view *ResourceView) bool { return reflect.SliceOf(view.ItemType) == field.Type }
		assert.True(t, field.Type.Kind() != reflect.Slice || slices.ContainsFunc(ResourceViews, isListed), "no view fills Policy.%s", field.Name)
	}
}

// listDeclaredOperationTypes returns the values of the constants of apitypes whose names start with Operation.
func listDeclaredOperationTypes(t *testing.T) (operationTypes []string) {
	paths, err := filepath.Glob(filepath.Join(testutil.GetModuleRoot(t), "client/apitypes/*.go"))
	require.NoError(t, err)
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(`\bOperation[A-Z]\w+ += "(\w+)"`).FindAllSubmatch(source, -1) {
			operationTypes = append(operationTypes, string(match[1]))
		}
	}
	return operationTypes
}

func TestEveryOperationIsComplete(t *testing.T) {
	require.ElementsMatch(t, listDeclaredOperationTypes(t), slices.Collect(maps.Keys(operationDescriptors)))
	level3Types := 0
	for operationType, descriptor := range operationDescriptors {
		assert.True(t, descriptor.level >= Level1 && descriptor.level <= MaxFeatureLevel, "%s lacks level", operationType)
		assert.NotZero(t, descriptor.effect, "%s lacks effect", operationType)
		assert.NotNil(t, descriptor.execute, "%s lacks execute", operationType)
		assert.NotNil(t, descriptor.estimateCost, "%s lacks estimateCost", operationType)
		assert.True(t, descriptor.kind == nil || slices.Contains(recordKinds, descriptor.kind), "recordKinds lacks the kind of %s", operationType)
		if descriptor.level <= Level3 {
			level3Types++
		}
	}
	assert.Equal(t, 33, level3Types, "the operations of release 0.3.0")
}

func TestEveryFieldOfAnOperationIsDefined(t *testing.T) {
	var expected, actual []string
	for field := range reflect.TypeFor[apitypes.Operation]().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		expected = append(expected, name)
		if field.Type.Implements(reflect.TypeFor[apitypes.Resource]()) {
			assert.True(t, slices.ContainsFunc(resourceFieldDescriptors, func(f *fieldDescriptor) bool { return f.path == name }),
				"%s needs defineResourceField", name)
		}
	}
	for _, field := range fieldDescriptors {
		if field.bit != 0 {
			actual = append(actual, field.path)
		}
	}
	require.ElementsMatch(t, expected, append(actual, "type"))
}

func TestFieldSetDoesNotOverflowSilently(t *testing.T) {
	var used fieldSet
	for index := range 64 {
		require.Equal(t, fieldSet(1)<<index, allocateField(&used))
	}
	require.Panics(t, func() { allocateField(&used) })
}

func TestUpdateFieldsNamesNoLaterFieldAtLevel3(t *testing.T) {
	type options struct {
		Old int `json:"old"`
		New int `json:"new"`
	}
	level3FieldCounts[reflect.TypeFor[options]()] = 1
	defer delete(level3FieldCounts, reflect.TypeFor[options]())
	for level, isAccepted := range map[int]bool{Level3: false, Level4: true} {
		operation := &apitypes.Operation{UpdateFields: []string{"new"}}
		_, err := selectUpdatedFields(&transaction{State: NewStateAtLevel(level)}, operation, options{}, new(options))
		assert.Equal(t, isAccepted, err == nil, "level %d", level)
	}
}

// The property tests cover only what the generator commits.
func TestGeneratorCommitsEveryOperation(t *testing.T) {
	isCommitted := map[string]bool{}
	for seed := range uint64(20) {
		generator, state := intenttest.NewGenerator(seed), NewState()
		for range 1000 {
			command := generateCommand(generator)
			if _, err := state.Apply(command); err == nil {
				for _, operation := range command.Operations {
					isCommitted[operation.Type] = true
				}
			}
		}
	}
	for operationType, descriptor := range operationDescriptors {
		assert.True(t, descriptor.kind == nil || isCommitted[operationType], "intenttest generates no valid %s", operationType)
	}
}

// A transaction of a fork that reads outside its read set, or an index that a fork lacks or shares, makes the states differ.
func TestPreparedGeneratedTransactionsEqualSerialOnes(t *testing.T) {
	installedCount := 0
	for seed := range uint64(4) {
		generator, actual, expected := intenttest.NewGenerator(seed), NewState(), NewState()
		applyToBoth := func(command *Command) {
			serial := *command
			serial.preparation = nil
			expectedResult, expectedError := expected.Apply(&serial)
			actualResult, actualError := actual.Apply(command)
			require.Equal(t, []any{expectedResult, expectedError}, []any{actualResult, actualError}, "%+v", command.Operations)
		}
		for step := 1; step <= 600; step++ {
			var commands [4]*Command
			for index := range commands {
				commands[index] = generateCommand(generator)
				if reservation := actual.GetMissingReservation(commands[index]); reservation != nil {
					applyToBoth(&Command{Reservation: reservation})
				}
				if fork := actual.ForkForTransaction(commands[index]); fork != nil {
					fork.Prepare(commands[index])
				}
			}
			for _, command := range commands {
				if p := command.preparation; p != nil && p.rejection == nil && !actual.IsPreparationOutdated(command) {
					installedCount++
				}
				applyToBoth(command)
			}
			if step%50 == 0 {
				require.Equal(t, dumpState(expected), dumpState(actual))
			}
		}
	}
	require.Greater(t, installedCount, 400)
}

// requireCopiedFields compares two values of one struct type.
func requireCopiedFields(t *testing.T, original, copied reflect.Value) {
	for field, value := range original.Fields() {
		copiedValue := copied.FieldByIndex(field.Index)
		switch {
		case value.Kind() == reflect.Map:
			require.Equal(t, value.Len(), copiedValue.Len(), "no kind copies %s.%s", original.Type(), field.Name)
		case value.Kind() == reflect.Struct && (strings.HasPrefix(field.Type.Name(), "Map[") || field.Type.Name() == "node"):
			require.Equal(t, fmt.Sprint(value.FieldByName("count")), fmt.Sprint(copiedValue.FieldByName("count")), "no kind copies %s.%s", original.Type(), field.Name)
		case value.Kind() == reflect.Struct:
			requireCopiedFields(t, value, copiedValue)
		default:
			require.Equal(t, value.IsZero(), copiedValue.IsZero(), "no kind copies %s.%s", original.Type(), field.Name)
		}
	}
}

func TestForkCopiesEveryIndexOfItsTenant(t *testing.T) {
	generator, state := intenttest.NewGenerator(1), NewState()
	for range 2000 {
		result, _ := state.Apply(generateCommand(generator))
		for _, tenant := range state.tenantsByName.Ordered.Values() {
			if result.Version != tenant.Version {
				continue
			}
			fork := state.ForkTenant(tenant.Name)
			requireCopiedFields(t, reflect.ValueOf(state.shared).Elem(), reflect.ValueOf(fork.fork.outside.shared).Elem())
			requireCopiedFields(t, reflect.ValueOf(tenant).Elem(), reflect.ValueOf(fork.tenantsByID[tenant.ID]).Elem())
			for _, network := range tenant.networks.Values() {
				requireCopiedFields(t, reflect.ValueOf(network).Elem(), reflect.ValueOf(fork.networksByID[network.ID]).Elem())
			}
		}
	}
}

// A fork has the zero value in any other field of a State, and a transaction that read one would have another result there.
func TestTransactionsOfForksCanReadNoNewField(t *testing.T) {
	require.Equal(t, 33, reflect.TypeFor[State]().NumField(),
		"put an index that a tenant's transaction reads into catalog.go; otherwise update this count")
}

func TestUnrecordedUseOfTheSharedTablesVoidsAFork(t *testing.T) {
	f := newFixture(t)
	fork := f.ForkTenant("acme")
	require.NotNil(t, fork.FindHost("h1"))
	require.False(t, fork.IsInsufficient())
	require.Len(t, slices.Collect(fork.Hosts()), 4)
	require.True(t, fork.IsInsufficient())
}

// An unset variable in a script must not make a rule match everything.
func TestNoStringFieldOfARuleAcceptsAnEmptyValue(t *testing.T) {
	putRule := func(emptyField string) error {
		rule := map[string]any{"name": "r", "network": "web", "direction": "ingress", "priority": 1, "action": "allow"}
		if emptyField != "" {
			rule[emptyField] = ""
		}
		encoded, err := json.Marshal(map[string]any{"type": apitypes.OperationRulePut, "tenant": "acme", "rule": rule})
		require.NoError(t, err)
		var operation apitypes.Operation
		if err := json.Unmarshal(encoded, &operation, apitypes.StrictDecoding); err != nil {
			return err
		}
		_, err = newFixture(t).DryRun(&Command{Actor: SystemActor, Operations: []apitypes.Operation{operation}})
		return err
	}
	require.NoError(t, putRule(""))
	for field := range reflect.TypeFor[apitypes.Rule]().Fields() {
		isString := field.Type == reflect.TypeFor[string]() || field.Type == reflect.TypeFor[*string]()
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); isString && field.Tag.Get("readOnly") == "" {
			assert.Error(t, putRule(name), name)
		}
	}
}
