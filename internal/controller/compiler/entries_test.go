package compiler

import (
	"testing"

	"norvale.example/fabric/internal/wire/flowtable"

	"github.com/stretchr/testify/require"
)

func TestEveryKindOfEntryHasAnEncoder(t *testing.T) {
	require.Len(t, entryEncoders, flowtable.KindCount)
	for kind := flowtable.KindNetwork + 1; int(kind) < flowtable.KindCount; kind++ {
		require.NotNil(t, entryEncoders[kind].encode, kind)
	}
}
