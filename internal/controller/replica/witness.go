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

// A witness proves that a version was committed. Switches store it as opaque bytes: a format version, a
// witnessClaim as big-endian integers, and a truncated HMAC of both under a secret that only replicas hold.
const (
	// positionWitnessFormat has only the position. It is written at feature level 1.
	positionWitnessFormat = 1
	hashWitnessFormat     = 2
	witnessTagSize        = 16
	maxWitnessFieldCount  = 5
)

type witnessClaim struct {
	position consensus.Position
	// Both are 0 in a witness of positionWitnessFormat.
	version uint64
	hash    intent.VersionHash
}

// A witnessRelation says how a witness relates to this replica's history.
type witnessRelation int

const (
	// witnessUnknown is a witness that is not authentic, has no hash, or precedes the last restore or the retained hashes.
	witnessUnknown witnessRelation = iota
	witnessMatches
	// witnessAhead has a version that this replica has not applied.
	witnessAhead
	// witnessDiverged has a version that this replica applied with another hash.
	witnessDiverged
)

// observeWitness passes a switch's witness to consensus. It ignores one that is not authentic, so that a faulty
// host cannot block elections. It returns consensus.ErrDiverged if the log has an entry of another term instead.
func (r *Replica) observeWitness(witness []byte) error {
	if claim, isAuthentic := r.witnesses.decodeClaim(witness); isAuthentic {
		return r.node.ObserveWitness(claim.position)
	}
	return nil
}

// compareWitness requires r.mutex. Its result is a verdict only if the replica became current after it received witness.
func (r *Replica) compareWitness(witness []byte) witnessRelation {
	claim, isAuthentic := r.witnesses.decodeClaim(witness)
	if !isAuthentic || claim.hash == 0 {
		return witnessUnknown
	}
	restore, _ := r.state.GetLastRestore()
	switch history := r.state.HashChain(); {
	case claim.version > history.Version():
		return witnessAhead
	case claim.version <= restore.Version || history.IsExpired(claim.version):
		return witnessUnknown
	case claim.hash == history.GetHash(claim.version):
		return witnessMatches
	default:
		return witnessDiverged
	}
}

// isFromLaterRestore reports whether a cluster that has superseded this one issued witness. It requires r.mutex.
func (r *Replica) isFromLaterRestore(witness []byte) bool {
	claim, isAuthentic := r.witnesses.decodeClaim(witness)
	own, _ := r.witnesses.decodeClaim(r.witness)
	return isAuthentic && claim.position.Epoch > own.position.Epoch
}

type witnessCodec struct {
	mutex sync.Mutex
	mac   hash.Hash
}

func newWitnessCodec(authority *pki.Authority) *witnessCodec {
	return &witnessCodec{mac: hmac.New(sha256.New, authority.DeriveSecret("witness"))}
}

func (c *witnessCodec) encodeClaim(claim witnessClaim) []byte {
	witness := append(make([]byte, 0, 1+8*maxWitnessFieldCount+sha256.Size), positionWitnessFormat)
	fields := []uint64{claim.position.Epoch, claim.position.Term, claim.position.Index}
	if claim.hash != 0 {
		witness[0] = hashWitnessFormat
		fields = append(fields, claim.version, uint64(claim.hash))
	}
	for _, field := range fields {
		witness = binary.BigEndian.AppendUint64(witness, field)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.mac.Reset()
	c.mac.Write(witness)
	return c.mac.Sum(witness)[:len(witness)+witnessTagSize]
}

func (c *witnessCodec) decodeClaim(witness []byte) (claim witnessClaim, isAuthentic bool) {
	var fields [maxWitnessFieldCount]uint64
	for index := range min(len(fields), (len(witness)-1-witnessTagSize)/8) {
		fields[index] = binary.BigEndian.Uint64(witness[1+8*index:])
	}
	position := consensus.Position{Epoch: fields[0], Term: fields[1], Index: fields[2]}
	claim = witnessClaim{position, fields[3], intent.VersionHash(fields[4])}
	return claim, hmac.Equal(witness, c.encodeClaim(claim))
}
