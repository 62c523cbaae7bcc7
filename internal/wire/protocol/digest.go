package protocol

import (
	"iter"

	"norvale.example/fabric/internal/wire/flowtable"
)

// EncodeDigests returns the digest of each segment.
func EncodeDigests(segments iter.Seq[*flowtable.EntrySet]) (digests []*SegmentDigest) {
	for segment := range segments {
		digest := segment.Digest()
		digests = append(digests, &SegmentDigest{NetworkId: segment.NetworkID(), High: digest.High, Low: digest.Low})
	}
	return digests
}

// IndexDigests returns digests by network id.
func IndexDigests(digests []*SegmentDigest) map[uint64]flowtable.Digest {
	index := make(map[uint64]flowtable.Digest, len(digests))
	for _, digest := range digests {
		index[digest.NetworkId] = flowtable.Digest{High: digest.High, Low: digest.Low}
	}
	return index
}
