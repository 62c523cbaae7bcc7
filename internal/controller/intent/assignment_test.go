package intent

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAllocationSkipsAnAddressThatALaterUpdateOfANewPortAssigns(t *testing.T) {
	for name, earlier := range map[string]string{"fixed": regroupPort, "p1": `type: port_delete, tenant: acme, name: p1`} {
		operations := []string{
			`type: port_create, tenant: acme, port: {name: allocated, network: db}`,
			earlier,
			`type: port_create, tenant: acme, port: {name: ` + name + `, network: db, ip: 10.0.1.5}`,
			`type: port_update, tenant: acme, name: ` + name + `, additional_ips: [10.0.1.2]`,
		}
		newFixtureAtLevel(t, Level2).expectRejection(CodeStateConflict, operations...)
		f := newFixture(t)
		f.commit(operations...)
		require.Equal(t, "10.0.1.3", f.readPort("allocated").IP)
	}
}

func TestRaiseOfTheFeatureLevelOutdatesAPreparation(t *testing.T) {
	f := newFixtureAtLevel(t, Level2)
	command := f.newCommand("", regroupPort)
	require.NotNil(t, f.ForkForTransaction(command).Prepare(command))
	f.commit(`type: feature_level_set, feature_level: 3`)
	require.True(t, f.IsPreparationOutdated(command))
}
