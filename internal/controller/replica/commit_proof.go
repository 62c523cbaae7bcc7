package replica

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"
	"sync"
	"sync/atomic"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/wire/pki"
)

// A commitProof proves that a version was committed. Switches store it as opaque bytes: a format version, a
// commitProofClaim as big-endian integers, and a truncated HMAC of both under a secret that only replicas hold.
const (
	// positionCommitProofFormat has only the position. It is written at feature level 1.
	positionCommitProofFormat = 1
	hashCommitProofFormat     = 2
	commitProofTagSize        = 16
	maxCommitProofFieldCount  = 5
)

type commitProofClaim struct {
	Position consensus.Position
	// Both are 0 in a commit proof of positionCommitProofFormat.
	Version uint64
	Hash    intent.VersionHash
}

// A commitProofRelation says how a commit proof relates to this replica's history.
type commitProofRelation int

const (
	// commitProofUnknown is a commit proof that is not authentic, has no hash, or precedes the last restore or the retained hashes.
	commitProofUnknown commitProofRelation = iota
	commitProofMatches
	// commitProofAhead has a version that this replica has not applied.
	commitProofAhead
	// commitProofDiverged has a version that this replica applied with another hash.
	commitProofDiverged
)

// observeCommitProof passes a switch's commit proof to consensus. It ignores one that is not authentic, so that a faulty
// host cannot block elections. It returns consensus.ErrDiverged if the log has an entry of another term instead.
func (r *Replica) observeCommitProof(commitProof []byte) error {
	if claim, isAuthentic := r.commitProofs.decodeClaim(commitProof); isAuthentic {
		return r.node.ObserveCommitProof(claim.Position)
	}
	return nil
}

// compareCommitProof requires r.mutex. Its result is a machine fault only if the replica became current after it received commitProof.
func (r *Replica) compareCommitProof(commitProof []byte) commitProofRelation {
	claim, isAuthentic := r.commitProofs.decodeClaim(commitProof)
	if !isAuthentic || claim.Hash == 0 {
		return commitProofUnknown
	}
	restore, _ := r.state.GetLastRestore()
	switch history := r.state.HashChain(); {
	case claim.Version > history.Version():
		return commitProofAhead
	case claim.Version <= restore.Version || history.IsExpired(claim.Version):
		return commitProofUnknown
	case claim.Hash == history.GetHash(claim.Version):
		return commitProofMatches
	default:
		return commitProofDiverged
	}
}

// isFromLaterRestore reports whether a cluster that has superseded this one issued commitProof. It requires r.mutex.
func (r *Replica) isFromLaterRestore(commitProof []byte) bool {
	claim, isAuthentic := r.commitProofs.decodeClaim(commitProof)
	own, _ := r.commitProofs.decodeClaim(r.commitProof)
	return isAuthentic && claim.Position.Epoch > own.Position.Epoch
}

type commitProofCodec struct {
	mutex     sync.Mutex
	authority *pki.Authority
	keys      atomic.Pointer[commitProofKeys]
	// observed is the last position that consensus has taken from an unauthenticated sender.
	observed consensus.Position
}

// commitProofKeys has one MAC in each list for each CA that is trusted at a step of the rotation. The first ones sign.
type commitProofKeys struct {
	step uint64
	// A proof with one of clusterMACs is authentic in one cluster only. Below feature level 4 replicas use authorityMACs, whose keys
	// all clusters with the same imported CA have.
	clusterMACs, authorityMACs []hash.Hash
}

func newCommitProofCodec(authority *pki.Authority) *commitProofCodec {
	return &commitProofCodec{authority: authority}
}

func (c *commitProofCodec) getKeys() *commitProofKeys {
	const purpose = "witness"
	step, _ := c.authority.GetStep()
	keys := c.keys.Load()
	if keys == nil || keys.step != step {
		newMAC := func(secret []byte) hash.Hash { return hmac.New(sha256.New, secret) }
		keys = &commitProofKeys{
			step, collection.MapSlice(c.authority.DeriveClusterSecrets(purpose), newMAC), collection.MapSlice(c.authority.DeriveSecrets(purpose), newMAC),
		}
		c.keys.Store(keys)
	}
	return keys
}

func (c *commitProofCodec) encodeClaim(claim commitProofClaim, hasLevel4 bool) []byte {
	if hasLevel4 {
		return c.signClaim(claim, c.getKeys().clusterMACs[0])
	}
	return c.signClaim(claim, c.getKeys().authorityMACs[0])
}

func (c *commitProofCodec) signClaim(claim commitProofClaim, mac hash.Hash) []byte {
	commitProof := append(make([]byte, 0, 1+8*maxCommitProofFieldCount+sha256.Size), positionCommitProofFormat)
	fields := []uint64{claim.Position.Epoch, claim.Position.Term, claim.Position.Index}
	if claim.Hash != 0 {
		commitProof[0] = hashCommitProofFormat
		fields = append(fields, claim.Version, uint64(claim.Hash))
	}
	for _, field := range fields {
		commitProof = binary.BigEndian.AppendUint64(commitProof, field)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	mac.Reset()
	mac.Write(commitProof)
	return mac.Sum(commitProof)[:len(commitProof)+commitProofTagSize]
}

// decodeClaim is for a proof from a host of this cluster.
func (c *commitProofCodec) decodeClaim(commitProof []byte) (claim commitProofClaim, isAuthentic bool) {
	var fields [maxCommitProofFieldCount]uint64
	for index := range min(len(fields), (len(commitProof)-1-commitProofTagSize)/8) {
		fields[index] = binary.BigEndian.Uint64(commitProof[1+8*index:])
	}
	position := consensus.Position{Epoch: fields[0], Term: fields[1], Index: fields[2]}
	claim = commitProofClaim{position, fields[3], intent.VersionHash(fields[4])}
	return claim, c.isFromThisCluster(claim, commitProof) || c.isSignedByAny(claim, commitProof, c.getKeys().authorityMACs)
}

func (c *commitProofCodec) isFromThisCluster(claim commitProofClaim, commitProof []byte) bool {
	return c.isSignedByAny(claim, commitProof, c.getKeys().clusterMACs)
}

func (c *commitProofCodec) isSignedByAny(claim commitProofClaim, commitProof []byte, macs []hash.Hash) bool {
	return slices.ContainsFunc(macs, func(mac hash.Hash) bool { return hmac.Equal(commitProof, c.signClaim(claim, mac)) })
}

// observeUnauthenticated implements acceptor.Replica.ObserveCommitProof. It calls observe, which takes the lock of Raft, only for a
// position that raises the bound on candidates.
func (c *commitProofCodec) observeUnauthenticated(commitProof []byte, observe func(consensus.Position) (isHandled bool)) (isHandled bool) {
	claim, isAuthentic := c.decodeClaim(commitProof)
	if !isAuthentic || !c.isFromThisCluster(claim, commitProof) {
		return !isAuthentic
	}
	position := claim.Position
	if c.isPositionObserved(position) {
		return true
	}
	if !observe(position) {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.observed = position
	return true
}

// isPositionObserved reports whether position would not raise the bound on candidates.
func (c *commitProofCodec) isPositionObserved(position consensus.Position) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return position.Epoch == c.observed.Epoch && position.Term <= c.observed.Term && position.Index <= c.observed.Index
}

// isObserved is isPositionObserved for a proof. It is false unless that is authentic.
func (c *commitProofCodec) isObserved(commitProof []byte) bool {
	claim, isAuthentic := c.decodeClaim(commitProof)
	return isAuthentic && c.isPositionObserved(claim.Position)
}

// ObserveCommitProof leaves a proof of another epoch to the Hello. A later one stops this replica permanently, which an
// eavesdropper on the rehearsal of a restore must not be able to cause.
func (s targetSource) ObserveCommitProof(commitProof []byte) (isHandled bool) {
	return s.commitProofs.observeUnauthenticated(commitProof, func(position consensus.Position) bool {
		return position.Epoch == s.node.GetStatus().Epoch && s.node.ObserveCommitProof(position) == nil
	})
}

// GetProvenHash returns the hash of version in commitProof, or 0 unless that is an authentic proof of version.
func (r *Replica) GetProvenHash(commitProof []byte, version uint64) intent.VersionHash {
	if claim, isAuthentic := r.commitProofs.decodeClaim(commitProof); isAuthentic && claim.Version == version {
		return claim.Hash
	}
	return 0
}
