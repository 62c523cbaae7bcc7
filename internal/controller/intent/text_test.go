package intent

import (
	"go/build"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/rangetable"
)

func TestResultsDoNotDependOnUnicodeTablesOfGo(t *testing.T) {
	const character = 0x1FAE9 // Of Unicode 16.
	original := unicode.PrintRanges
	t.Cleanup(func() { unicode.PrintRanges = original })
	unicode.PrintRanges = append([]*unicode.RangeTable{rangetable.New(character)}, original...)
	require.True(t, unicode.IsPrint(character))
	for _, level := range []int{Level1, Level2} {
		f := newFixtureAtLevel(t, level)
		rejection := f.expectRejection(CodeInvalid, `type: tenant_create, tenant: "\U0001FAE8\U0001FAE9"`)
		require.Contains(t, rejection.Message, "\"\U0001FAE8"+`\U0001fae9"`)
		f.commit(`type: tenant_create, tenant: "\U0001FAE8"`)
	}
	for _, directory := range []string{".", "syntax", "record", "history", "idempotency"} {
		sources, err := build.ImportDir(directory, 0)
		require.NoError(t, err)
		require.NotContains(t, sources.Imports, "unicode")
	}
}
