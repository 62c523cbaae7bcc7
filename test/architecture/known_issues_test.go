package architecture_test

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

// collectMatches returns the distinct values of the first group of pattern, in the files below roots whose names end in suffix.
func collectMatches(t *testing.T, pattern, suffix string, roots ...string) (values []string) {
	expression, module := regexp.MustCompile(pattern), os.DirFS(testutil.GetModuleRoot(t))
	for _, root := range roots {
		require.NoError(t, fs.WalkDir(module, root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, suffix) {
				return err
			}
			contents, err := fs.ReadFile(module, path)
			for _, match := range expression.FindAllSubmatch(contents, -1) {
				values = append(values, string(match[1]))
			}
			return err
		}))
	}
	slices.Sort(values)
	return slices.Compact(values)
}

func TestEveryOpenBugIsInTheReadmeAndHasATest(t *testing.T) {
	openNames := collectMatches(t, `(?s)\A# (\S+).*?\*\*Status:\*\* (?:open|partly fixed)`, ".md", "journal/bugs")
	assert.Equal(t, openNames, collectMatches(t, `\(journal/bugs/([\w-]+)\.md\)`, ".md", "README.md"), "known issues")
	assert.Equal(t, openNames, collectMatches(t, `ExpectKnownBug\([\w.]+, "([\w-]+)"`, "_test.go", "client", "internal", "test"), "tests")
}
