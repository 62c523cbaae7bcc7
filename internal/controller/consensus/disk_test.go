package consensus

import (
	"context"
	"sync/atomic"
)

// A testDisk holds the hooks of one replica, which outlast its restarts.
type testDisk struct {
	hooks [DiskStage + 1]atomic.Pointer[func()]
}

func (d *testDisk) runHook(operation DiskOperation) error {
	if hook := d.hooks[operation].Load(); hook != nil {
		(*hook)()
	}
	return nil
}

// hangDisk blocks the replica's operations of one kind until resume is called or the test ends.
func (c *testCluster) hangDisk(index int, operation DiskOperation) (resume func()) {
	ctx, resume := context.WithCancel(c.t.Context())
	c.disks[index].hooks[operation].Store(new(func() { <-ctx.Done() }))
	return resume
}
