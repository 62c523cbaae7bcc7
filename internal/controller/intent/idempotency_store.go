package intent

import (
	"fmt"
	"iter"

	"github.com/tidwall/btree"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

const (
	// A key is kept for keyRetentionSeconds. While the store exceeds targetKeyWeight, an owner that has both more than
	// an equal share of it and more than minOwnerKeyCount keys keeps its oldest ones only for minKeyRetentionSeconds.
	// From Level3, that comparison leaves out the weight of rejections.
	keyRetentionSeconds    = 15 * 60
	minKeyRetentionSeconds = 2 * 60
	targetKeyWeight        = 1_000_000
	minOwnerKeyCount       = 1000
	// The latest minKeyCount keys are kept regardless of age, so that a proposer whose clock jumps cannot expire
	// the keys of requests that are still being retried.
	minKeyCount = 200_000
	// maxOwnerKeyWeight bounds memory if time stands still. Beyond it, new keys are refused, and none is evicted early.
	maxOwnerKeyWeight = 3_000_000
	// A key weighs 1, which is about bytesPerKeyWeight bytes. A rejection weighs more.
	bytesPerKeyWeight = 96
	// From Level3, while all rejections exceed maxRejectionWeight, an owner above an equal share stores no further one.
	// The share is bounded, because owners that arrive one after another would otherwise add a multiple of the limit.
	minRejectionShareCount  = 256
	maxRejectionWeight      = (80 << 20) / bytesPerKeyWeight
	minOwnerRejectionWeight = 100
	// maxStoredMessageSize holds a message with two names of the maximum length.
	maxStoredMessageSize = 640
	// maxExpiryCount keys of one owner expire at once: enough to shrink the store after a burst, without a long pause.
	maxExpiryCount = 32
	// keySweepInterval is odd, because a request can add two keys.
	keySweepInterval = 7
)

// A keyedResult is the first result of a request with an idempotency key.
type keyedResult struct {
	keyRecord
	rejection *Error // Immutable. If nil, version is set.
}

// A keyRecord has no pointers, so the garbage collector does not scan the queues.
type keyRecord struct {
	keyHash, bodyHash uint64
	tokenID           uint64
	sequence          uint64 // Counts the results of all owners.
	unixMilliseconds  int64
	version           uint64
	rejectionWeight   int32
	isShared          bool // keyHash is that of the actor's namespace and the key.
}

func (r keyRecord) GetWeight() int { return 1 + int(r.rejectionWeight) }

// replay answers a request that has the key of r.
func (r *keyedResult) replay(bodyHash uint64) (Result, *Error) {
	switch {
	case r.bodyHash != bodyHash:
		return Result{}, newKeyReusedError()
	case r.rejection != nil:
		return Result{}, new(*r.rejection)
	default:
		return Result{Version: r.version}, nil
	}
}

// A resultQueue holds the results of one owner. It is never empty.
type resultQueue struct {
	collection.WeightedQueue[keyRecord]
	owner uint64
}

type resultPosition struct {
	owner uint64
	index int
}

// A keyedResultStore holds one queue for each owner, and an index by key hash.
type keyedResultStore struct {
	queues         btree.Map[uint64, *resultQueue]
	positions      map[uint64]resultPosition
	rejections     btree.Map[uint64, *Error] // By key hash.
	weight         int
	unsharedCount  int
	lastSequence   uint64
	nextSweptOwner uint64
}

// findResult returns nil if the key is unknown.
func (s *keyedResultStore) findResult(keyHash uint64) *keyedResult {
	position, exists := s.positions[keyHash]
	if !exists {
		return nil
	}
	queue := collection.GetValue(&s.queues, position.owner)
	return &keyedResult{queue.Items[position.index-queue.FirstIndex], collection.GetValue(&s.rejections, keyHash)}
}

// addResult requires that the key is unknown. It assigns the sequence number unless result has one.
func (s *keyedResultStore) addResult(owner uint64, result keyedResult) {
	queue, exists := s.queues.Get(owner)
	if !exists {
		queue = &resultQueue{owner: owner}
		s.queues.Set(owner, queue)
	}
	if result.sequence == 0 {
		result.sequence = s.lastSequence + 1
	}
	s.lastSequence = max(s.lastSequence, result.sequence)
	s.positions[result.keyHash] = resultPosition{owner, queue.FirstIndex + len(queue.Items)}
	if rejection := result.rejection; rejection != nil {
		collection.SetOrDelete(&s.rejections, result.keyHash, rejection)
		result.rejectionWeight = 2 + int32((len(rejection.Message)+len(rejection.ConflictsWith))/bytesPerKeyWeight)
	}
	queue.PushItem(result.keyRecord)
	if !result.isShared {
		s.unsharedCount++
	}
	s.weight += result.GetWeight()
}

// expiryParameters are the time of the command that is being applied, and the committed feature level.
type expiryParameters struct {
	unixMilliseconds int64
	featureLevel     int
	clockSteps       ClockSteps
}

// hasExcessRejections reports whether the owner of queue, which may be nil, has reached its limit of rejections.
func (s *keyedResultStore) hasExcessRejections(queue *resultQueue) bool {
	equalShare := max(minOwnerRejectionWeight, maxRejectionWeight/max(s.queues.Len(), minRejectionShareCount))
	return queue != nil && queue.Weight-len(queue.Items) > equalShare && s.weight-len(s.positions) > maxRejectionWeight
}

// reserveCapacity expires keys of owner, and of all other owners in turn. It reports whether owner may add a key.
func (s *keyedResultStore) reserveCapacity(owner uint64, expiry expiryParameters) bool {
	if s.lastSequence%keySweepInterval == 0 {
		s.sweepNextOwner(expiry)
	}
	queue, exists := s.queues.Get(owner)
	if !exists {
		return true
	}
	s.expireResults(queue, expiry)
	return queue.Weight < maxOwnerKeyWeight
}

func (s *keyedResultStore) sweepNextOwner(expiry expiryParameters) {
	var swept *resultQueue
	s.queues.Ascend(s.nextSweptOwner, func(_ uint64, queue *resultQueue) bool {
		swept = queue
		return false
	})
	if swept == nil {
		s.nextSweptOwner = 0
		return
	}
	expiredCount := s.expireResults(swept, expiry)
	if expiredCount < maxExpiryCount {
		s.nextSweptOwner = swept.owner + 1
	}
}

func (s *keyedResultStore) expireResults(queue *resultQueue, expiry expiryParameters) (expiredCount int) {
	for ; expiredCount < maxExpiryCount && len(queue.Items) > 0 && s.isOldestExpired(queue, expiry); expiredCount++ {
		result := queue.PopItem()
		rejection := collection.GetValue(&s.rejections, result.keyHash)
		delete(s.positions, result.keyHash)
		if result.rejectionWeight > 0 {
			collection.SetOrDelete(&s.rejections, result.keyHash, nil)
		}
		s.weight -= result.GetWeight()
		if !result.isShared {
			s.unsharedCount--
		}
		if s.isAmongLatest(&result) {
			s.retireResult(result, rejection)
		}
	}
	if len(queue.Items) == 0 {
		s.queues.Delete(queue.owner)
	}
	return expiredCount
}

func (s *keyedResultStore) isAmongLatest(record *keyRecord) bool {
	return s.lastSequence-record.sequence < minKeyCount
}

// retireResult keeps a key without the message of its rejection, because no check of key sequences refuses its duplicates yet.
func (s *keyedResultStore) retireResult(record keyRecord, rejection *Error) {
	if rejection != nil {
		rejection = newError(rejection.Code, "", "an earlier request with this idempotency key was rejected")
	}
	s.addResult(retiredKeyOwner, keyedResult{record, rejection})
}

func (s *keyedResultStore) isOldestExpired(queue *resultQueue, expiry expiryParameters) bool {
	oldest := &queue.Items[0]
	isAmongLatest, storeWeight, ownerWeight := s.isAmongLatest(oldest), s.weight, queue.Weight
	if expiry.featureLevel >= Level3 {
		// An owner at its limit of rejections adds no sequence numbers, and would stay there in an idle cluster.
		isAmongLatest = isAmongLatest && (queue.owner == retiredKeyOwner || !s.hasExcessRejections(queue))
		storeWeight, ownerWeight = len(s.positions), len(queue.Items)
	}
	if isAmongLatest {
		return false
	}
	retentionSeconds := keyRetentionSeconds + int64(expiry.clockSteps.KeySeconds)
	if storeWeight > targetKeyWeight && ownerWeight > targetKeyWeight/s.queues.Len() && len(queue.Items) > minOwnerKeyCount {
		retentionSeconds = minKeyRetentionSeconds + int64(expiry.clockSteps.MinKeySeconds)
	}
	// A time in the far future is from a wrong clock, and must not block the queue.
	ageSeconds := (expiry.unixMilliseconds - oldest.unixMilliseconds) / 1000
	return ageSeconds > retentionSeconds || ageSeconds < -keyRetentionSeconds-int64(expiry.clockSteps.BackwardSeconds)
}

func captureKeyedResults(s *State) iter.Seq[*storedpb.KeyedResult] {
	queues := collection.MapSlice(s.keyedResults.queues.Values(), func(queue *resultQueue) resultQueue { return *queue })
	rejections := s.keyedResults.rejections.Copy()
	return func(yield func(*storedpb.KeyedResult) bool) {
		message := new(storedpb.KeyedResult)
		for _, queue := range queues {
			for index := range queue.Items {
				encodeKeyedResult(message, queue.owner, &queue.Items[index], rejections)
				if !yield(message) {
					return
				}
			}
		}
	}
}

func encodeKeyedResult(message *storedpb.KeyedResult, owner uint64, r *keyRecord, rejections *btree.Map[uint64, *Error]) {
	*message = storedpb.KeyedResult{
		Owner: owner, KeyHash: r.keyHash, BodyHash: r.bodyHash, TokenId: r.tokenID, IsShared: r.isShared,
		Sequence: r.sequence, UnixMilliseconds: r.unixMilliseconds, Version: r.version,
	}
	if r.rejectionWeight > 0 {
		e := collection.GetValue(rejections, r.keyHash)
		message.Rejection = &storedpb.Rejection{
			Code: string(e.Code), Message: e.Message, OperationIndex: int32(e.OperationIndex),
			Field: e.Field, ConflictsWith: e.ConflictsWith,
		}
	}
}

func loadKeyedResult(s *State, m *storedpb.KeyedResult) error {
	if m.Sequence == 0 || s.keyedResults.findResult(m.KeyHash) != nil {
		return fmt.Errorf("idempotency key %016x is a duplicate or has no sequence number", m.KeyHash)
	}
	result := keyedResult{keyRecord: keyRecord{
		keyHash: m.KeyHash, bodyHash: m.BodyHash, tokenID: m.TokenId, isShared: m.IsShared,
		sequence: m.Sequence, unixMilliseconds: m.UnixMilliseconds, version: m.Version,
	}}
	if e := m.Rejection; e != nil {
		result.rejection = &Error{
			Code: ErrorCode(e.Code), Message: e.Message, OperationIndex: int(e.OperationIndex),
			Field: e.Field, ConflictsWith: e.ConflictsWith,
		}
	}
	s.keyedResults.addResult(m.Owner, result)
	return nil
}
