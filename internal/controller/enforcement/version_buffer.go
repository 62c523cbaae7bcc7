package enforcement

import (
	"sync"
	"sync/atomic"
)

const versionShardCount = 16

// A versionBuffer collects the applied versions for the next report. It is sharded by host, like the streams that write to it.
type versionBuffer struct {
	shards  [versionShardCount]versionShard
	hasData atomic.Bool
}

type versionShard struct {
	mutex             sync.Mutex
	hostIDs, versions []uint64 // A host can occur repeatedly.
	_                 [8]byte  // Fills a cache line.
}

func (b *versionBuffer) addVersion(hostID, version uint64) {
	shard := &b.shards[hostID%versionShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.hostIDs, shard.versions = append(shard.hostIDs, hostID), append(shard.versions, version)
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
		report.HostIds, report.Versions = append(report.HostIds, shard.hostIDs...), append(report.Versions, shard.versions...)
		shard.hostIDs, shard.versions = shard.hostIDs[:0], shard.versions[:0]
		shard.mutex.Unlock()
	}
}
