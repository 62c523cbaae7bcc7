package intent

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFingerprintReplacesOperationsOfKey(t *testing.T) {
	f := newFixtureAtLevel(t, Level2)
	apply := func(key, fingerprint, operation string) (Result, error) {
		command := f.newCommand(key, operation)
		if f.HasLevel(Level3) {
			command.Fingerprint = fingerprint
		}
		return f.Apply(f.logCommand(command))
	}
	requireVersion := func(expected uint64, key, operation string) {
		result, err := apply(key, "file", operation)
		require.NoError(t, err)
		require.Equal(t, expected, result.Version)
	}
	version := f.Version()
	requireVersion(version+1, "before the raise", putAllowRule)
	f.commit("type: feature_level_set, feature_level: 3")
	requireVersion(version+1, "before the raise", putAllowRule)

	requireVersion(version+3, "key", deleteAllowRule)
	*f.State = *reloadState(t, f.State)
	requireVersion(version+3, "key", putAllowRule)
	_, err := apply("key", "other file", deleteAllowRule)
	requireCode(t, CodeIdempotencyKeyReused, err)

	for index, operation := range []string{deleteAllowRule, putAllowRule} {
		_, err = apply("rejected", "file", operation)
		require.Equal(t, -index, requireCode(t, CodeNotFound, err).OperationIndex)
	}
}
