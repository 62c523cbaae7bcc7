package flowtable

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEntrySetSizeFollowsPutsAndDeletes(t *testing.T) {
	network, shortRule, longRule := Network{ID: 1}.Encode(), Rule{ID: 2, Name: "a"}.Encode(), Rule{ID: 2, Name: "longer"}.Encode()
	created, _ := NewEntrySet(1).Apply([]Entry{network, shortRule}, nil)
	replaced, _ := created.Apply([]Entry{longRule}, nil)
	reduced, _ := replaced.Apply(nil, []Key{longRule.Key(), {KindRule, 3}})
	require.Equal(t, len(network)+len(shortRule), created.Size())
	require.Equal(t, len(network)+len(longRule), replaced.Size())
	require.Equal(t, len(network), reduced.Size())
}
