package policyfile

import (
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/intenttest"
)

func BenchmarkLargePolicy(b *testing.B) {
	document := Document{Header: Header{Tenant: "large"}}
	random := rand.New(rand.NewPCG(1, 0))
	for index := range 5000 {
		document.Rules = append(document.Rules, Rule{Rule: *intenttest.GenerateRule(random, index)})
	}
	var text strings.Builder
	require.NoError(b, document.WriteYAML(&text))
	b.Run("export", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, document.WriteYAML(io.Discard))
		}
	})
	b.Run("parse_and_plan", func(b *testing.B) {
		for b.Loop() {
			var set Set
			require.NoError(b, set.AddFile("large.yaml", strings.NewReader(text.String())))
			_, err := set.BuildPlan(b.Context(), storedPolicy{}, Options{})
			require.NoError(b, err)
		}
	})
}
