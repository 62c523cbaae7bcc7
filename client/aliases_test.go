package client

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// listExportedNames returns the package-level names that the files of pattern export, without those of tests.
func listExportedNames(t *testing.T, pattern string) (names []string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		if strings.HasSuffix(path, "_test.go") || !ast.FileExports(file) {
			continue
		}
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.FuncDecl:
				if node.Recv == nil {
					names = append(names, node.Name.Name)
				}
				return false
			case *ast.TypeSpec:
				names = append(names, node.Name.Name)
			case *ast.ValueSpec:
				for _, name := range node.Names {
					names = append(names, name.Name)
				}
			}
			return true
		})
	}
	return names
}

func TestEveryExportedNameOfAPITypesHasAnAlias(t *testing.T) {
	expected := listExportedNames(t, "apitypes/*.go")
	require.Contains(t, expected, "Operation")
	require.ElementsMatch(t, expected, listExportedNames(t, "aliases.go"))
}
