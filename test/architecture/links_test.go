package architecture_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

var (
	relativeLink      = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	heading           = regexp.MustCompile(`(?m)^#+ (.*)`)
	anchorPunctuation = regexp.MustCompile(`[^\w -]`)
)

// listAnchors returns the anchor of each heading in a Markdown page.
func listAnchors(page []byte) (anchors []string) {
	for _, match := range heading.FindAllSubmatch(page, -1) {
		anchors = append(anchors, strings.ReplaceAll(anchorPunctuation.ReplaceAllString(strings.ToLower(string(match[1])), ""), " ", "-"))
	}
	return anchors
}

func TestEveryLinkOfTheDocumentsHasATarget(t *testing.T) {
	module := os.DirFS(testutil.GetModuleRoot(t))
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md"} {
		pagePaths, err := fs.Glob(module, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, pagePaths, pattern)
		for _, pagePath := range pagePaths {
			page, err := fs.ReadFile(module, pagePath)
			require.NoError(t, err)
			for _, link := range relativeLink.FindAllStringSubmatch(string(page), -1) {
				targetPath, anchor := pagePath, link[2]
				if link[1] != "" {
					targetPath = path.Join(path.Dir(pagePath), link[1])
				}
				_, err := fs.Stat(module, targetPath)
				if assert.NoError(t, err, "link in %s", pagePath) && anchor != "" {
					target, err := fs.ReadFile(module, targetPath)
					require.NoError(t, err)
					assert.Contains(t, listAnchors(target), anchor, "link from %s to %s", pagePath, targetPath)
				}
			}
		}
	}
}
