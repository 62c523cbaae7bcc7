package replica

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/wire/pki"
)

// A witness proves that a log position was committed: a format version, the position, and a
// truncated HMAC of both under a secret that only replicas hold.
const (
	witnessFormatVersion = 1
	witnessTagSize       = 16
	witnessSize          = 1 + 3*8 + witnessTagSize
)

type witnessCodec struct {
	mutex sync.Mutex
	mac   hash.Hash
}

func newWitnessCodec(authority *pki.Authority) *witnessCodec {
	return &witnessCodec{mac: hmac.New(sha256.New, authority.DeriveSecret("witness"))}
}

func (c *witnessCodec) encodeWitness(position consensus.Position) []byte {
	witness := append(make([]byte, 0, witnessSize-witnessTagSize+sha256.Size), witnessFormatVersion)
	for _, field := range []uint64{position.Epoch, position.Term, position.Index} {
		witness = binary.BigEndian.AppendUint64(witness, field)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.mac.Reset()
	c.mac.Write(witness)
	return c.mac.Sum(witness)[:witnessSize]
}

func (c *witnessCodec) decodeWitness(witness []byte) (position consensus.Position, isAuthentic bool) {
	if len(witness) != witnessSize {
		return position, false
	}
	position = consensus.Position{
		Epoch: binary.BigEndian.Uint64(witness[1:]),
		Term:  binary.BigEndian.Uint64(witness[9:]),
		Index: binary.BigEndian.Uint64(witness[17:]),
	}
	return position, hmac.Equal(witness, c.encodeWitness(position))
}
