package fairshare

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
)

func TestVictimIsLargestPortOfLargestTenant(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		var ledger Ledger[uint64] // The value is the tenant id.
		for range 50 {
			portID, tenantID := rapid.Uint64Range(0, 7).Draw(t, "portID"), rapid.Uint64Range(0, 2).Draw(t, "tenantID")
			account := ledger.GetAccount(portID)
			if account == nil {
				account = ledger.OpenAccount(tenantID, portID)
			}
			ledger.SetTenant(account, tenantID)
			account.Value = tenantID
			ledger.AddSize(account, rapid.IntRange(0, 9).Draw(t, "size")-account.Size())
			if account.Size() == 0 {
				ledger.CloseAccount(account)
			}

			var tenantSizes, maxPortSizes [3]int
			for current := range ledger.IterateAccounts {
				tenantSizes[current.Value] += current.Size()
				maxPortSizes[current.Value] = max(maxPortSizes[current.Value], current.Size())
			}
			require.Equal(t, tenantSizes[0]+tenantSizes[1]+tenantSizes[2], ledger.GetTotalSize())
			victim := ledger.SelectVictim()
			require.Equal(t, ledger.GetTotalSize() == 0, victim == nil)
			if victim != nil {
				require.Equal(t, slices.Max(tenantSizes[:]), tenantSizes[victim.Value])
				require.Equal(t, maxPortSizes[victim.Value], victim.Size())
			}
		}
	})
}
