package intent

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

func (f *fixture) applyAfter(age time.Duration, key string, operations ...string) (Result, error) {
	command := f.newCommand(key, operations...)
	command.Time = testTime.Add(age)
	return f.Apply(command)
}

// repeatWithNewKeys applies operation keyCount times, and returns the last error.
func (f *fixture) repeatWithNewKeys(keyCount int, operation string) (err error) {
	command := f.newCommand("", operation)
	for index := range keyCount {
		command.IdempotencyKey = strconv.Itoa(index)
		_, err = f.Apply(command)
	}
	return err
}

func TestRejectionsOfOtherTenantsDoNotShortenRetention(t *testing.T) {
	for _, laterOperation := range []string{regroupPort, deleteAllowRule} {
		f := newFixture(t)
		for index := range 1000 {
			f.commitWithKey(strconv.Itoa(index), fmt.Sprintf("type: tenant_create, tenant: idle-%d", index))
		}
		acme, globex := f.createTenantActor("acme"), f.createTenantActor("globex")
		first := acme.commitWithKey("first", putAllowRule)
		acme.commit(deleteAllowRule)
		_ = acme.repeatWithNewKeys(1200, laterOperation)
		_ = globex.repeatWithNewKeys(210_000, "type: rule_delete, tenant: globex, name: "+strings.Repeat("a", 253))

		_, err := acme.applyAfter(14*time.Minute, "last", regroupPort)
		require.NoError(t, err)
		retry, err := acme.applyAfter(14*time.Minute, "first", putAllowRule)
		require.NoError(t, err)
		require.Equal(t, first.Version, retry.Version)
	}
}

func TestStoredRejectionsAreBounded(t *testing.T) {
	f := newFixture(t)
	acme, globex := f.createTenantActor("acme"), f.createTenantActor("globex")
	deleteAbsentRule := `type: rule_delete, tenant: acme, name: "` + strings.Repeat(`\U000e0001`, 256) + `"`
	_, firstError := acme.applyAfter(0, "first", deleteAbsentRule)
	message := requireCode(t, CodeNotFound, firstError).Message
	require.LessOrEqual(t, len(message), 640)
	require.Regexp(t, `^rule "\\U000e0001.*" does not exist$`, message)
	_, err := acme.applyAfter(0, "multibyte", "type: rule_delete, tenant: acme, name: a"+strings.Repeat("語", 255))
	require.True(t, utf8.ValidString(err.Error()))

	requireCode(t, CodeRateLimited, acme.repeatWithNewKeys(300_000, deleteAbsentRule))
	require.Less(t, len(encodeSnapshot(t, f.Snapshot())), 80<<20)
	*f.State = *reloadState(t, f.State)
	_, err = acme.applyAfter(14*time.Minute, "refused", deleteAbsentRule)
	requireCode(t, CodeRateLimited, err)
	_, err = acme.applyAfter(14*time.Minute, "first", deleteAbsentRule)
	require.Equal(t, firstError, err)
	require.NotNil(t, acme.commitWithKey("valid", regroupPort).Change, "a valid transaction of the same tenant")
	_, err = globex.applyAfter(0, "other", "type: rule_delete, tenant: globex, name: absent")
	requireCode(t, CodeNotFound, err)

	_, err = acme.applyAfter(16*time.Minute, "refused", deleteAbsentRule)
	requireCode(t, CodeNotFound, err)
}

func TestKeyOfLevel1AnswersRetryWithRotatedToken(t *testing.T) {
	for _, levels := range [][]int{{Level3}, {Level2, Level3}} {
		for _, fields := range []string{"role: tenant, tenant: acme", "role: administrator"} {
			f := newFixtureAtLevel(t, Level1)
			former := f.createActor("former", fields)
			expected := Result{Version: former.commitWithKey("key", putAllowRule).Version}
			former.commitWithKey("shared", regroupPort)
			f.commit(deleteAllowRule)
			for _, level := range levels {
				f.commit(fmt.Sprintf("type: feature_level_set, feature_level: %d", level))
			}
			current := f.createActor("current", fields)
			require.NotNil(t, current.commitWithKey("shared", "type: tenant_check, tenant: acme").Change, "both tokens are valid")
			f.commit(`type: token_delete, name: former`)
			f.commit(`type: feature_level_set, feature_level: 3`)
			*f.State = *reloadState(t, f.State)

			require.Equal(t, expected, current.commitWithKey("key", putAllowRule))
			_, err := f.Apply(current.newCommand("key", regroupPort))
			requireCode(t, CodeIdempotencyKeyReused, err)
			_, err = f.Apply(f.createTenantActor("globex").newCommand("key", putAllowRule))
			requireCode(t, CodeNotFound, err)
		}
	}
}

func TestKnownBugKeyOfLevel1CommitsTwiceIfItsTokenWasDeletedBelowLevel3(t *testing.T) {
	f := newFixtureAtLevel(t, Level1)
	first := f.createActor("former", "role: tenant, tenant: acme").commitWithKey("key", putAllowRule)
	f.commit(deleteAllowRule)
	f.commit(`type: token_delete, name: former`)
	f.commit(`type: feature_level_set, feature_level: 3`)
	retry := f.createActor("current", "role: tenant, tenant: acme").commitWithKey("key", putAllowRule)
	testutil.ExpectKnownBug(t, "level-1-key-commits-twice", retry.Version == first.Version)
}
