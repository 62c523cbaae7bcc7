package enforcement

import (
	sync "sync"
	"sync/atomic"

	"norvale.example/fabric/internal/controller/intent/collection"
)

const versionShardCount = 16

// A versionBuffer collects the applied versions for the next report. It is sharded by host, like the streams that write to it.
type versionBuffer struct {
	shards  [versionShardCount]versionShard
	hasData atomic.Bool
}

type versionShard struct {
	mutex    sync.Mutex
	versions map[uint64]uint64 // By host id.
	_        [48]byte          // Fills a cache line.
}

func (b *versionBuffer) addVersion(hostID, version uint64) {
	shard := &b.shards[hostID%versionShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	collection.SetMapValue(&shard.versions, hostID, max(version, shard.versions[hostID]))
	if !b.hasData.Load() {
		b.hasData.Store(true)
	}
}

// moveVersions empties the buffer into report.
func (b *versionBuffer) moveVersions(report *Report) {
	b.hasData.Store(false)
	for index := range b.shards {
		shard := &b.shards[index]
		shard.mutex.Lock()
		versions := shard.versions
		shard.versions = nil
		shard.mutex.Unlock()
		for hostID, version := range versions {
			report.addVersion(hostID, version)
		}
	}
}
