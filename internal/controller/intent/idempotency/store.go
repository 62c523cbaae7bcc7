package idempotency

import (
	"cmp"
	"fmt"
	"iter"
	"strings"

	"github.com/tidwall/btree"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

const (
	// A key is kept for KeyRetentionSeconds. While the store exceeds TargetKeyWeight, an owner that has both more than
	// an equal share of it and more than minOwnerKeyCount keys keeps its oldest ones only for MinKeyRetentionSeconds.
	// From feature level 3, that comparison leaves out the weight of rejections.
	KeyRetentionSeconds    = 15 * 60
	MinKeyRetentionSeconds = 2 * 60
	TargetKeyWeight        = 1_000_000
	minOwnerKeyCount       = 1000
	// The latest MinKeyCount keys are kept regardless of age, so that a proposer whose clock jumps cannot expire
	// the keys of requests that are still being retried.
	MinKeyCount = 200_000
	// MaxOwnerKeyWeight bounds memory if time stands still. Beyond it, new keys are refused, and none is evicted early.
	MaxOwnerKeyWeight = 3_000_000
	// A key weighs 1, which is about bytesPerKeyWeight bytes. A rejection weighs more.
	bytesPerKeyWeight  = 96
	minRejectionWeight = 2
	// From feature level 4, every rejection has fixedRejectionWeight. What it has above minRejectionWeight is pooled for all texts.
	fixedRejectionWeight = 3
	// From feature level 3, while all rejections exceed MaxRejectionWeight, an owner above an equal share stores no further one.
	// The share is bounded, because owners that arrive one after another would otherwise add a multiple of the limit.
	minRejectionShareCount  = 256
	MaxRejectionWeight      = (80 << 20) / bytesPerKeyWeight
	minOwnerRejectionWeight = 100
	// maxStoredMessageSize holds a message with two names of the maximum length.
	maxStoredMessageSize = 640
	// maxExpiryCount keys of one owner expire at once: enough to shrink the store after a burst, without a long pause.
	maxExpiryCount = 32
	// keySweepInterval is odd, because a request can add two keys.
	keySweepInterval = 7
)

// A Result is the first result of a request with an idempotency key.
type Result struct {
	Record
	Rejection *syntax.Error // Immutable. If nil, version is set.
}

// A KeyRecord has no pointers, so the garbage collector does not scan the queues.
type Record struct {
	KeyHash, BodyHash uint64
	TokenID           uint64
	sequence          uint64 // Counts the results of all owners.
	UnixMilliseconds  int64
	Version           uint64
	rejectionWeight   int32
	IsShared          bool // KeyHash is that of the actor's namespace and the key.
}

// GetWeight implements the constraint of collection.WeightedQueue.
func (r Record) GetWeight() int { return 1 + int(r.rejectionWeight) }

// SetRejection stores a copy of rejection in a result that owner is about to add. With hasFixedWeight, as from feature level 4, its
// text has no effect on what the store accepts or expires. Instead, an owner above its share of the texts stores a short one.
func (s *Store) SetRejection(owner uint64, result *Result, rejection syntax.Error, hasFixedWeight bool) {
	result.Rejection = &rejection
	if !hasFixedWeight {
		return
	}
	result.rejectionWeight = fixedRejectionWeight
	queue := collection.GetValue(&s.queues, owner)
	if queue != nil && getExtraWeight(&rejection) > 0 &&
		queue.extraTextWeight > s.getRejectionShare()/fixedRejectionWeight && s.extraTextWeight > MaxRejectionWeight/fixedRejectionWeight {
		rejection.Message, rejection.ConflictsWith = shortMessage, ""
	}
}

const shortMessage = "an earlier request with this idempotency key was rejected"

// getExtraWeight returns the weight of the text of rejection, which may be nil, beyond minRejectionWeight.
func getExtraWeight(rejection *syntax.Error) int {
	if rejection == nil {
		return 0
	}
	return int(getTextWeight(rejection) - minRejectionWeight)
}

// Replay answers a request that has the key of r.
func (r *Result) Replay(bodyHash uint64) (version uint64, rejection *syntax.Error) {
	switch {
	case r.BodyHash != bodyHash:
		return 0, NewKeyReusedError()
	case r.Rejection != nil:
		return 0, new(*r.Rejection)
	default:
		return r.Version, nil
	}
}

// A resultQueue holds the results of one owner. It is never empty.
type resultQueue struct {
	collection.WeightedQueue[Record]
	owner           uint64
	extraTextWeight int
}

type resultPosition struct {
	owner uint64
	index int
}

// A Store holds one queue for each owner, and an index by key hash.
type Store struct {
	queues          btree.Map[uint64, *resultQueue]
	positions       map[uint64]resultPosition
	rejections      btree.Map[uint64, *syntax.Error] // By key hash.
	weight          int
	extraTextWeight int // The sum of getExtraWeight. No result of Apply depends on it.
	unsharedCount   int
	lastSequence    uint64
	NextSweptOwner  uint64
	changes         collection.ChangeLog[OwnedResult]
}

// An OwnedResult is a result in the queue of an owner.
type OwnedResult struct {
	Result
	owner uint64
}

// NewStore returns an empty store.
func NewStore() Store {
	return Store{positions: map[uint64]resultPosition{}}
}

// ReserveKeys must precede the loading of keyCount keys into an empty store.
func (s *Store) ReserveKeys(keyCount int) {
	s.positions = make(map[uint64]resultPosition, keyCount)
}

// GetNextSequence returns the number of the next key that s will store.
func (s *Store) GetNextSequence() uint64 { return s.lastSequence + 1 }

// MayHaveExpiredSince reports whether a key may have been stored and have expired since GetNextSequence returned sequence.
// The margin is for the keys between the first attempt of a request and that call.
func (s *Store) MayHaveExpiredSince(sequence uint64) bool {
	return s.lastSequence >= sequence+MinKeyCount/2
}

// GetWeight returns the weight of all keys and rejections.
func (s *Store) GetWeight() int { return s.weight }

// HasKeys reports whether owner has a key.
func (s *Store) HasKeys(owner uint64) bool {
	return collection.GetValue(&s.queues, owner) != nil
}

// HasUnsharedKeys reports whether any record lacks IsShared.
func (s *Store) HasUnsharedKeys() bool { return s.unsharedCount > 0 }

// AcceptsRejection reports whether owner is below its limit of rejections.
func (s *Store) AcceptsRejection(owner uint64) bool {
	return !s.hasExcessRejections(collection.GetValue(&s.queues, owner))
}

// FindResult returns nil if the key is unknown.
func (s *Store) FindResult(keyHash uint64) *Result {
	position, exists := s.positions[keyHash]
	if !exists {
		return nil
	}
	queue := collection.GetValue(&s.queues, position.owner)
	return &Result{queue.Items[position.index-queue.FirstIndex], collection.GetValue(&s.rejections, keyHash)}
}

// getTextWeight returns the weight of a rejection below feature level 4.
func getTextWeight(rejection *syntax.Error) int32 {
	return minRejectionWeight + int32((len(rejection.Message)+len(rejection.ConflictsWith))/bytesPerKeyWeight)
}

// AddResult requires that the key is unknown. It assigns the sequence number and the weight of a rejection unless result has them.
func (s *Store) AddResult(owner uint64, result Result) {
	queue, exists := s.queues.Get(owner)
	if !exists {
		queue = &resultQueue{owner: owner}
		s.queues.Set(owner, queue)
	}
	if result.sequence == 0 {
		result.sequence = s.lastSequence + 1
	}
	s.lastSequence = max(s.lastSequence, result.sequence)
	s.positions[result.KeyHash] = resultPosition{owner, queue.FirstIndex + len(queue.Items)}
	if rejection := result.Rejection; rejection != nil {
		collection.SetOrDelete(&s.rejections, result.KeyHash, rejection)
		result.rejectionWeight = cmp.Or(result.rejectionWeight, getTextWeight(rejection))
		s.addExtraWeight(queue, getExtraWeight(rejection))
	}
	queue.PushItem(result.Record)
	s.changes.RecordAddition(OwnedResult{result, owner})
	if !result.IsShared {
		s.unsharedCount++
	}
	s.weight += result.GetWeight()
}

// Expiry are the time of the command that is being applied, and the rules of the committed feature level.
type Expiry struct {
	UnixMilliseconds int64
	LimitsRejections bool // From feature level 3.
	ClockSteps       ClockSteps
}

func (s *Store) addExtraWeight(queue *resultQueue, increment int) {
	queue.extraTextWeight += increment
	s.extraTextWeight += increment
}

func (s *Store) getRejectionShare() int {
	return max(minOwnerRejectionWeight, MaxRejectionWeight/max(s.queues.Len(), minRejectionShareCount))
}

// hasExcessRejections reports whether the owner of queue, which may be nil, has reached its limit of rejections.
func (s *Store) hasExcessRejections(queue *resultQueue) bool {
	return queue != nil && queue.Weight-len(queue.Items) > s.getRejectionShare() && s.weight-len(s.positions) > MaxRejectionWeight
}

// ReserveCapacity expires keys of owner, and of all other owners in turn. It reports whether owner may add a key.
func (s *Store) ReserveCapacity(owner uint64, expiry Expiry) bool {
	if s.lastSequence%keySweepInterval == 0 {
		s.sweepNextOwner(expiry)
	}
	queue, exists := s.queues.Get(owner)
	if !exists {
		return true
	}
	s.expireResults(queue, expiry)
	return queue.Weight < MaxOwnerKeyWeight
}

func (s *Store) sweepNextOwner(expiry Expiry) {
	var swept *resultQueue
	s.queues.Ascend(s.NextSweptOwner, func(_ uint64, queue *resultQueue) bool {
		swept = queue
		return false
	})
	if swept == nil {
		s.NextSweptOwner = 0
		return
	}
	expiredCount := s.expireResults(swept, expiry)
	if expiredCount < maxExpiryCount {
		s.NextSweptOwner = swept.owner + 1
	}
}

func (s *Store) expireResults(queue *resultQueue, expiry Expiry) (expiredCount int) {
	for ; expiredCount < maxExpiryCount && len(queue.Items) > 0 && s.isOldestExpired(queue, expiry); expiredCount++ {
		result := queue.PopItem()
		rejection := collection.GetValue(&s.rejections, result.KeyHash)
		s.changes.RecordRemoval(OwnedResult{Result{result, rejection}, queue.owner})
		delete(s.positions, result.KeyHash)
		if result.rejectionWeight > 0 {
			collection.SetOrDelete(&s.rejections, result.KeyHash, nil)
			s.addExtraWeight(queue, -getExtraWeight(rejection))
		}
		s.weight -= result.GetWeight()
		if !result.IsShared {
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

func (s *Store) isAmongLatest(record *Record) bool {
	return s.lastSequence-record.sequence < MinKeyCount
}

// retireResult keeps a key without the message of its rejection, because no check of key sequences refuses its duplicates yet.
func (s *Store) retireResult(record Record, rejection *syntax.Error) {
	if rejection != nil {
		rejection = syntax.NewError(rejection.Code, "", shortMessage)
		record.rejectionWeight = minRejectionWeight
	}
	s.AddResult(RetiredKeyOwner, Result{record, rejection})
}

func (s *Store) isOldestExpired(queue *resultQueue, expiry Expiry) bool {
	oldest := &queue.Items[0]
	isAmongLatest, storeWeight, ownerWeight := s.isAmongLatest(oldest), s.weight, queue.Weight
	if expiry.LimitsRejections {
		// An owner at its limit of rejections adds no sequence numbers, and would stay there in an idle cluster.
		isAmongLatest = isAmongLatest && (queue.owner == RetiredKeyOwner || !s.hasExcessRejections(queue))
		storeWeight, ownerWeight = len(s.positions), len(queue.Items)
	}
	if isAmongLatest {
		return false
	}
	retentionSeconds := KeyRetentionSeconds + int64(expiry.ClockSteps.KeySeconds)
	if storeWeight > TargetKeyWeight && ownerWeight > TargetKeyWeight/s.queues.Len() && len(queue.Items) > minOwnerKeyCount {
		retentionSeconds = MinKeyRetentionSeconds + int64(expiry.ClockSteps.MinKeySeconds)
	}
	// A time in the far future is from a wrong clock, and must not block the queue.
	ageSeconds := (expiry.UnixMilliseconds - oldest.UnixMilliseconds) / 1000
	return ageSeconds > retentionSeconds || ageSeconds < -KeyRetentionSeconds-int64(expiry.ClockSteps.BackwardSeconds)
}

// CaptureResults returns the current results. Later writes do not change the sequence, whose messages share their memory.
func (s *Store) CaptureResults() iter.Seq[*storedpb.KeyedResult] {
	queues := collection.MapSlice(s.queues.Values(), func(queue *resultQueue) resultQueue { return *queue })
	rejections := s.rejections.Copy()
	return func(yield func(*storedpb.KeyedResult) bool) {
		message := new(storedpb.KeyedResult)
		for _, queue := range queues {
			for _, record := range queue.Items {
				result := OwnedResult{Result{Record: record}, queue.owner}
				if record.rejectionWeight > 0 {
					result.Rejection = collection.GetValue(rejections, record.KeyHash)
				}
				if !yield(result.Encode(message)) {
					return
				}
			}
		}
	}
}

// TakeChanges returns the results that s has lost and gained since the previous call. The first call only starts the tracking.
func (s *Store) TakeChanges() (removed, added []OwnedResult) { return s.changes.Take() }

// Encode overwrites and returns message.
func (r OwnedResult) Encode(message *storedpb.KeyedResult) *storedpb.KeyedResult {
	*message = storedpb.KeyedResult{
		Owner: r.owner, KeyHash: r.KeyHash, BodyHash: r.BodyHash, TokenId: r.TokenID, IsShared: r.IsShared,
		Sequence: r.sequence, UnixMilliseconds: r.UnixMilliseconds, Version: r.Version,
	}
	if r.rejectionWeight > 0 {
		message.Rejection = newRejectionMessage(r.Rejection)
		if r.rejectionWeight != getTextWeight(r.Rejection) {
			message.RejectionWeight = r.rejectionWeight
		}
	}
	return message
}

// LoadResult adds an element of CaptureResults.
func (s *Store) LoadResult(m *storedpb.KeyedResult) error {
	if m.Sequence == 0 || s.FindResult(m.KeyHash) != nil {
		return fmt.Errorf("idempotency key %016x is a duplicate or has no sequence number", m.KeyHash)
	}
	result := Result{Record: Record{
		KeyHash: m.KeyHash, BodyHash: m.BodyHash, TokenID: m.TokenId, IsShared: m.IsShared,
		sequence: m.Sequence, UnixMilliseconds: m.UnixMilliseconds, Version: m.Version,
	}}
	if m.Rejection != nil {
		result.Rejection, result.rejectionWeight = newStoredRejection(m.Rejection), max(m.RejectionWeight, 0)
	}
	s.AddResult(m.Owner, result)
	return nil
}

// TruncateMessage omits the middle of a message above maxStoredMessageSize, where it quotes an invalid value.
func TruncateMessage(e *syntax.Error) {
	const ellipsis = "..."
	const partSize = (maxStoredMessageSize - len(ellipsis)) / 2
	if size := len(e.Message); size > maxStoredMessageSize {
		e.Message = strings.ToValidUTF8(e.Message[:partSize]+ellipsis+e.Message[size-partSize:], "")
	}
}

// NewKeyReusedError rejects a request whose key has the result of another request.
func NewKeyReusedError() *syntax.Error {
	return syntax.NewError(syntax.CodeIdempotencyKeyReused, "", "the idempotency key was already used with different operations")
}

// The keys of one owner compete only with each other for retention. An owner is an id and one of these classes.
const (
	KeysOfAdministrators = iota // For one tenant, or with id 0 for none.
	KeysOfSeveralTenants        // Of administrators, by the first tenant.
	KeysOfOwnTokens             // Of a tenant's tokens, or of one token of another role.
	KeysOfLevel1
	KeyClassCount

	ProviderKeyOwner = KeysOfAdministrators
	// RetiredKeyOwner holds the expired keys of owners with excess rejections while they are among the latest MinKeyCount.
	RetiredKeyOwner = KeysOfSeveralTenants
)
