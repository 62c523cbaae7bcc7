package replica

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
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
	mutex sync.Mutex
	mac   hash.Hash
}

func newCommitProofCodec(authority *pki.Authority) *commitProofCodec {
	return &commitProofCodec{mac: hmac.New(sha256.New, authority.DeriveSecret("witness"))}
}

func (c *commitProofCodec) encodeClaim(claim commitProofClaim) []byte {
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
	c.mac.Reset()
	c.mac.Write(commitProof)
	return c.mac.Sum(commitProof)[:len(commitProof)+commitProofTagSize]
}

func (c *commitProofCodec) decodeClaim(commitProof []byte) (claim commitProofClaim, isAuthentic bool) {
	var fields [maxCommitProofFieldCount]uint64
	for index := range min(len(fields), (len(commitProof)-1-commitProofTagSize)/8) {
		fields[index] = binary.BigEndian.Uint64(commitProof[1+8*index:])
	}
	position := consensus.Position{Epoch: fields[0], Term: fields[1], Index: fields[2]}
	claim = commitProofClaim{position, fields[3], intent.VersionHash(fields[4])}
	return claim, hmac.Equal(commitProof, c.encodeClaim(claim))
}

// GetProvenHash returns the hash of version in commitProof, or 0 unless that is an authentic proof of version.
func (r *Replica) GetProvenHash(commitProof []byte, version uint64) intent.VersionHash {
	if claim, isAuthentic := r.commitProofs.decodeClaim(commitProof); isAuthentic && claim.Version == version {
		return claim.Hash
	}
	return 0
}
