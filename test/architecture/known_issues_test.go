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

func listBugs(t *testing.T, statusPattern string) []string {
	return collectMatches(t, `(?s)\A# (\S+).*?\*\*Status:\*\* (?:`+statusPattern+`)`, ".md", "journal/bugs")
}

const bugLinkPattern = `journal/bugs/([\w-]+)\.md\)`

func TestEveryOpenBugAndLimitIsDocumentedAndHasATest(t *testing.T) {
	expected := listBugs(t, "open|partly fixed|limit")
	assert.ElementsMatch(t, expected, collectMatches(t, bugLinkPattern, ".md", "README.md", "docs"), "links in the README and the manual")
	assert.ElementsMatch(t, expected, collectMatches(t, `ExpectKnownBug\([\w.]+, "([\w-]+)"`, "_test.go", "client", "internal", "test"), "tests")
}

func TestReadmeListsAtMostTenOpenBugs(t *testing.T) {
	actual := collectMatches(t, bugLinkPattern, ".md", "README.md")
	assert.Subset(t, listBugs(t, "open|partly fixed"), actual)
	assert.LessOrEqual(t, len(actual), 10)
}
