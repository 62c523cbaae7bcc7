package historystore

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/intenttest"
)

const regionChangeRate = 5000

var changeRate = flag.Int("change-rate", 5, "changes/s of TestRetentionAtTheRegionsRate; 5000 is the full size, and takes 4 GB of disk")

// The tenants and the limits of DefaultRetention shrink with the rate.
func TestRetentionAtTheRegionsRate(t *testing.T) {
	t.Chdir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		const duration, hashRetention, stepDuration = 70 * time.Minute, 15 * time.Minute, time.Second
		retention, tenantCount := DefaultRetention, 20**changeRate
		for _, size := range []*int64{&retention.MinWindowSize, &retention.MaxWindowSize, &retention.ArchiveSize} {
			*size = *size * int64(*changeRate) / regionChangeRate
		}
		c, random := newTestCluster(t, intent.Level4, retention), rand.New(rand.NewPCG(1, 2))
		var fileSystem vfs.FS = vfs.NewMem()
		if *changeRate == regionChangeRate {
			fileSystem = vfs.Default
		}
		r := c.startReplica("replica", intent.NewState(), fileSystem)
		r.state.RandomizeIDs(1)
		applyOperation := func(operation apitypes.Operation) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			_, err := r.state.Apply(&intent.Command{Actor: intent.SystemActor, Time: time.Now(), Operations: []apitypes.Operation{operation}})
			require.NoError(t, err)
		}
		for index := range tenantCount {
			networks := []apitypes.Network{{Name: "web", CIDR: "10.0.0.0/24"}}
			applyOperation(apitypes.Operation{Type: apitypes.OperationTenantCreate, Tenant: fmt.Sprint("tenant-", index), Networks: networks})
		}
		for range duration / stepDuration {
			for range *changeRate {
				rule := intenttest.GenerateRule(random, random.IntN(2))
				rule.Network, rule.Action = "web", apitypes.ActionAllow
				applyOperation(apitypes.Operation{Type: apitypes.OperationRulePut, Tenant: fmt.Sprint("tenant-", random.IntN(tenantCount)), Rule: rule})
			}
			c.waitForStores(stepDuration)
		}
		getVersionOfAge := func(age time.Duration) uint64 {
			return r.state.Version() + 1 - uint64(age/time.Second)*uint64(*changeRate)
		}
		require.NotZero(t, r.state.HashChain().GetHash(getVersionOfAge(hashRetention)))
		for age := time.Hour; age > 0; age -= 10 * time.Second {
			version, err := r.readVersion(getVersionOfAge(age), "")
			require.NoError(t, err, "age=%v", age)
			require.Len(t, version.Changes, 1, "age=%v", age)
		}
		_, err := r.readVersion(uint64(tenantCount+1), "")
		require.True(t, isGone(err), "the first change has error %v, expected its eviction", err)
		t.Logf("%d versions; the store has %d MiB before compression", r.state.Version(), r.store.status.Load().size>>20)
	})
}
