package schedule

import (
	"maps"
	"math/bits"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/deployment"
	"norvale.example/fabric/internal/lab/run/schedule/oracle"
	"norvale.example/fabric/internal/vswitch/tablestore"
)

const (
	replicaStatePrefix = "raft/"
	switchStatePrefix  = deployment.StateDirectory + "/"
)

// Kinds of damage. The first two concern all files of the state, and the others one file.
const (
	damageDiskRollback = "disk rollback"
	damageRestoredCopy = "restored copy"
	damageOldContent   = "old content"
	damageLastSector   = "last sector zeroed"
	damageAnySector    = "sector zeroed"
	damageTruncation   = "truncation"
	damageBitFlip      = "bit flip"
	damageDeletion     = "deletion"
)

var damageKinds = []choice[string]{
	{5, damageDiskRollback}, {1, damageRestoredCopy}, {2, damageOldContent}, {3, damageLastSector},
	{1, damageAnySector}, {4, damageTruncation}, {2, damageBitFlip}, {1, damageDeletion},
}

// saveDiskImages takes a block-level snapshot of every running machine.
func (r *run) saveDiskImages() {
	r.recovery.imageTime = clock.Now()
	for _, n := range filterItems(r.listNodes(), (*node).isResponsive) {
		var err error
		r.requireSuccess(n.server.Pause())
		n.image, err = n.server.ReadDisk()
		r.requireSuccess(err)
		r.requireSuccess(n.server.Resume())
	}
}

func isEndMark(filePath string) bool { return path.Base(filePath) == "end-mark" }

// getSelectionSize counts an end mark as one sector. Most of it is unused, so it must not displace the log as the largest file.
func getSelectionSize(filePath string, file deployment.File) int {
	if isEndMark(filePath) {
		return min(len(file.Data), deployment.SectorSize)
	}
	return len(file.Data)
}

// drawDamageRange returns the size of the prefix of file that gets the damage. Records of all sizes fill an end mark from its
// start, so a prefix of 1, 2, 4 or more sectors, up to the whole file, is equally likely.
func drawDamageRange(random *rand.Rand, filePath string, file deployment.File) int {
	if !isEndMark(filePath) {
		return len(file.Data)
	}
	lastSectorIndex := uint(len(file.Data)-1) / deployment.SectorSize
	return min(len(file.Data), deployment.SectorSize<<random.IntN(bits.Len(lastSectorIndex)+1))
}

// damageFile returns file after damage of the given kind. A sector or a bit is among the first rangeSize > 0 bytes.
func damageFile(random *rand.Rand, kind string, file deployment.File, rangeSize int) deployment.File {
	data := slices.Clone(file.Data)
	switch kind {
	case damageLastSector:
		clear(data[(rangeSize-1)/deployment.SectorSize*deployment.SectorSize : rangeSize])
	case damageAnySector:
		start := random.IntN(rangeSize) / deployment.SectorSize * deployment.SectorSize
		clear(data[start:min(len(data), start+deployment.SectorSize)])
	case damageTruncation:
		// Sizes near either end are the likeliest to look like a valid file.
		distance := random.IntN(min(len(data), deployment.SectorSize))
		file.Size = pickItem(random, []int{distance, len(data) - 1 - distance, random.IntN(len(data))})
		data = data[:file.Size]
	case damageBitFlip:
		data[random.IntN(rangeSize)] ^= 1 << random.IntN(8)
	}
	return deployment.File{Data: data, Size: file.Size}
}

// damageDisk damages a stopped node, most often its largest file. It returns the damaged file or directory.
func (r *run) damageDisk(n *node, statePrefix string) (kind, target string) {
	disk, err := n.server.ReadDisk()
	paths := filterItems(disk.ListPaths(""), func(path string) bool { return len(disk[path].Data) > 0 })
	if !r.requireSuccess(err) || len(paths) == 0 {
		return "", ""
	}
	kind, target = drawChoice(r.random, damageKinds), pickItem(r.random, paths)
	if r.drawChance(0.65) {
		target = slices.MaxFunc(paths, func(a, b string) int { return getSelectionSize(a, disk[a]) - getSelectionSize(b, disk[b]) })
	}
	oldFile, hasOldFile := n.image[target]
	switch {
	case kind == damageRestoredCopy:
		r.requireSuccess(n.server.WriteDisk(nil, statePrefix))
		fallthrough
	case kind == damageDiskRollback:
		disk, target = maps.Clone(n.image), statePrefix
	case kind == damageOldContent && hasOldFile:
		disk[target] = oldFile
	case kind == damageOldContent, kind == damageDeletion:
		kind = damageDeletion
		delete(disk, target)
	default:
		damaged := damageFile(r.random, kind, disk[target], drawDamageRange(r.random, target, disk[target]))
		r.logDetail("%s had %d bytes of data and now has %d", target, len(disk[target].Data), len(damaged.Data))
		disk[target] = damaged
	}
	r.logAction("damage by "+kind, "%s of %s", target, n.server.Name)
	r.requireSuccess(n.server.WriteDisk(disk, target))
	n.hasDamagedConfiguration = n.hasDamagedConfiguration || !strings.HasPrefix(target, statePrefix)
	return kind, target
}

// damageReplica stops and damages a member, unless that would leave no majority of intact disks.
func (r *run) damageReplica(member *replica) {
	if !member.isInstalled || !r.hasIntactMajorityWithout(member) {
		return
	}
	r.stopNodes(stopByKill, member.node)
	if kind, _ := r.damageDisk(member.node, replicaStatePrefix); kind == damageDiskRollback {
		r.recordRollback(member)
	}
	member.isIntact, member.isDamaged = false, true
	member.image = nil // Old content in a second file could complete a rollback.
}

// recordRollback records that a replica may have lost, undetectably, the changes that were saved after its image.
func (r *run) recordRollback(rolledBack *replica) {
	if r.recovery.rollbackStep == 0 {
		r.recovery.rollbackStep, r.recovery.rollbackTime, r.recovery.rollbacks = r.stepIndex, r.recovery.imageTime, nil
		// The intact replicas have been voters since the image, unless a restore has replaced the cluster.
		r.recovery.minQuorumSize = 1
		if r.recovery.restoreStep == 0 {
			r.recovery.minQuorumSize += len(filterItems(r.replicas, func(member *replica) bool { return member.isIntact })) / 2
		}
	}
	r.recovery.rollbacks = append(r.recovery.rollbacks, diskRollback{rolledBack, r.recovery.imageTime, clock.Now()})
}

func (r *run) damageMachine(m *machine) {
	r.stopNodes(r.drawStopMethod(), m.node)
	r.evaluateDeliveries()
	kind, target := r.damageDisk(m.node, switchStatePrefix)
	if target == switchStatePrefix || path.Base(target) == "table" {
		m.forgetTable(r.stepIndex)
		m.hasOldTable = m.hasOldTable || kind == damageDiskRollback || kind == damageOldContent
	}
	r.exemptUnmarkedRollback(m)
}

// exemptUnmarkedRollback exempts an old table only if the version mark that would reveal it is as old, missing or damaged.
func (r *run) exemptUnmarkedRollback(m *machine) {
	markPath := path.Join(path.Base(m.GetCredentialsDirectory()), tablestore.MarkFileName)
	disk, err := m.server.ReadDisk()
	mark := disk[markPath].Data
	if r.requireSuccess(err) && m.hasOldTable && (!tablestore.IsIntactMark(mark) || slices.Equal(mark, m.image[markPath].Data)) {
		m.exemptions.Begin(oracle.ExemptionTableRollback, r.recovery.imageTime)
		m.hasOldTable = false
	}
}

func (r *run) planReplicaDamage() procedure {
	member := pickItem(r.random, r.listMembers())
	return procedure{r.makeChange, func() { r.damageReplica(member) }, func() { r.startNode(member.node) }, r.idleRandomly, r.makeChange}
}

func (r *run) planSwitchDamage() procedure {
	m := r.pickMachine()
	return procedure{func() { r.revokeOn(m) }, func() { r.damageMachine(m) }, r.injectFault, func() { r.bootMachine(m) }, r.makeChange}
}

// planOutage lets the replicas fail in two groups, so that few of them hold the last commits. One of
// those is damaged, and the replicas return one at a time, usually the intact holders last.
func (r *run) planOutage() procedure {
	var holders []*replica
	stopRest := func() {
		holders = filterItems(r.listMembers(), func(member *replica) bool { return member.IsRunning() })
		nodes := r.listNodes()
		if r.drawChance(0.4) {
			nodes = nil
			for _, holder := range holders {
				nodes = append(nodes, holder.node)
			}
		}
		r.stopNodes(r.drawStopMethod(), nodes...)
	}
	damageHolder := func() {
		if holder := pickItem(r.random, holders); holder != nil && r.drawChance(0.8) {
			r.damageReplica(holder)
		}
	}
	startMajority := func() {
		members := shuffleItems(r.random, r.listMembers())
		if r.drawChance(0.7) {
			isLate := func(member *replica) bool { return member.isIntact && slices.Contains(holders, member) }
			members = append(slices.DeleteFunc(slices.Clone(members), isLate), filterItems(members, isLate)...)
		}
		for _, member := range members[:r.getMajoritySize()] {
			r.startNode(member.node)
		}
	}
	stopMinority := func() { r.stopReplicas(len(r.listMembers()) - r.getMajoritySize()) }
	return procedure{stopMinority, r.makeChange, r.revokeAny, stopRest, damageHolder, startMajority, r.makeChange, r.endFaults, r.revokeAny}
}
