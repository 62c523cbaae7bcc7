package cli

import (
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
)

const (
	maxDeviceQueryCount                          = 16
	minDevicePollInterval, maxDevicePollInterval = 5 * time.Millisecond, 200 * time.Millisecond
)

// listNewHosts returns the hosts to which operations bind a port.
func listNewHosts(operations []client.Operation) map[string]bool {
	hosts := make(map[string]bool)
	for _, operation := range operations {
		switch {
		case operation.Type == client.OperationPortCreate && operation.Port != nil:
			hosts[operation.Port.Host] = true
		case operation.Type == client.OperationPortMove || operation.Type == client.OperationMigrationBegin:
			hosts[operation.Host] = true
		}
	}
	delete(hosts, "")
	return hosts
}

// waitForDevices completes the wait for an enforced version. A switch acknowledges before it creates the TAP
// devices of new ports, so that a revocation never waits for those of another tenant.
func (i *invocation) waitForDevices(operations []client.Operation, result client.TransactionResult) error {
	if result.Enforcement == nil || !result.Enforcement.Enforced {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(maxDeviceQueryCount)
	for host := range listNewHosts(operations) {
		group.Go(func() error { return i.waitForHostDevices(host, result.Version) })
	}
	err := group.Wait()
	if err != nil {
		i.recordTransaction(result)
	}
	return err
}

// waitForHostDevices applies the timeout to each device, because a host needs seconds for a thousand.
func (i *invocation) waitForHostDevices(host string, version uint64) error {
	deadline, openedCount := time.Now().Add(i.getWaitDuration()), uint64(0)
	for interval := minDevicePollInterval; ; interval = min(2*interval, maxDevicePollInterval) {
		counters, err := i.client.GetHostCounters(i.ctx, host)
		switch {
		case err != nil: // The host has enforced the version, and since left; or the token may not ask.
			return i.ctx.Err()
		case counters.PendingDeviceVersion == 0 || counters.PendingDeviceVersion > version:
			return nil
		case counters.Counters["opened_devices"] != openedCount:
			deadline, openedCount = time.Now().Add(i.getWaitDuration()), counters.Counters["opened_devices"]
		case time.Now().After(deadline):
			return exitError{fmt.Errorf("version %d is enforced, but host %q makes no progress with its TAP devices", version, host), exitCodePending}
		}
		time.Sleep(interval)
	}
}
