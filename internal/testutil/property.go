package testutil

import (
	"flag"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const defaultPropertySeed = "20270108"

var configureRapid = sync.OnceValue(func() error {
	if flag.Lookup("rapid.seed").Value.String() == "0" {
		if err := flag.Set("rapid.seed", defaultPropertySeed); err != nil {
			return err
		}
	}
	return flag.Set("rapid.nofailfile", "true")
})

// CheckProperty runs a property test with a fixed seed, unless the flag -rapid.seed gives another.
func CheckProperty(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	require.NoError(t, configureRapid())
	rapid.Check(t, property)
}
