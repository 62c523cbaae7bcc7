package schedule

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

const (
	markerTenant   = "markers"
	writerInterval = 25 * time.Millisecond
	// electionDuration covers a restarted replica's verification and an election.
	electionDuration = 4 * time.Second
	// unusualCharacters are printable only from Unicode 15.1, 16 and 17 on, so Go releases disagree about them.
	unusualCharacters = "\u2ffc\U0001fae9\U0001faea"
)

// A write is a transaction whose version the API has returned.
type write struct {
	version uint64
	// operation is the transaction's first. Its name is empty if the history need not repeat it.
	operation client.OperationSummary
	// requestTime precedes the request, and time is when the response arrived.
	requestTime, time time.Duration
	replica           *replica
	// placements holds the transaction's operations that change which machines hold a network.
	placements []client.Operation
	isLost     bool
}

func (w *write) String() string {
	if w.replica == nil {
		return fmt.Sprintf("version %d (in a switch's table)", w.version)
	}
	return fmt.Sprintf("version %d (%s %.20s through %s)", w.version, w.operation.Type, w.operation.Name, w.replica.Name)
}

// A ledger records the saved transactions.
type ledger struct {
	mutex                   sync.Mutex
	writes                  []*write
	savedCount, markerCount int

	// isUnavailable means that a write failed with an exemption, and that nothing has been repaired since.
	// Only the steps' goroutine uses it.
	isUnavailable bool
}

func (l *ledger) addWrite(member *replica, requestTime time.Duration, version uint64, operations ...client.Operation) *write {
	operation := operations[0]
	w := &write{version: version, requestTime: requestTime, time: clock.Now(), replica: member}
	w.operation = client.OperationSummary{Type: operation.Type, Name: operation.Name}
	w.placements = filterItems(operations, func(o client.Operation) bool {
		return o.Host != "" || o.Port != nil || o.TunnelAddress != "" || o.Type == client.OperationPeeringCreate
	})
	if operation.Rule != nil {
		w.operation.Name = operation.Rule.Name
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writes = append(l.writes, w)
	l.savedCount++
	return w
}

func (l *ledger) listWrites() []*write {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.writes)
}

// listOverwritten returns the saved transactions after which a new request got the same or a lower
// version. That proves a lost commit without a quorum.
func (l *ledger) listOverwritten() []*write {
	writes := l.listWrites()
	return filterItems(writes, func(w *write) bool {
		return slices.ContainsFunc(writes, func(later *write) bool { return later.requestTime > w.time && later.version <= w.version })
	})
}

// discardWrites forgets the transactions that were saved after start.
func (l *ledger) discardWrites(start time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writes = slices.DeleteFunc(l.writes, func(w *write) bool { return w.time > start })
}

func (l *ledger) commitOperations(ctx context.Context, member *replica, operations ...client.Operation) (*write, error) {
	requestTime := clock.Now()
	version, err := member.Client.Commit(ctx, operations...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", member.Name, err)
	}
	return l.addWrite(member, requestTime, version, operations...), nil
}

// buildMarker returns a transaction with a unique name and repeatCount+1 operations that leaves the policy as it is.
func (l *ledger) buildMarker(suffix string, repeatCount int) []client.Operation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.markerCount++
	rule := buildAllowRule(fmt.Sprintf("marker-%d%s", l.markerCount, suffix), "main", client.ProtocolTCP, 1)
	put := client.Operation{Type: client.OperationRulePut, Tenant: markerTenant, Rule: &rule}
	deletion := client.Operation{Type: client.OperationRuleDelete, Tenant: markerTenant, Name: rule.Name}
	return append(slices.Repeat([]client.Operation{put}, repeatCount), deletion)
}

func (l *ledger) drawMarker(random *rand.Rand) []client.Operation {
	return l.buildMarker(strings.Repeat("x", pickItem(random, []int{0, 0, 200})), 1+random.IntN(10))
}

// startWriter sends transactions to all members in the background, until the returned function is called.
func (r *run) startWriter(seed uint64) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var writers sync.WaitGroup
	for index, member := range r.replicas {
		random := rand.New(rand.NewPCG(seed, uint64(index)))
		writers.Go(func() {
			for clock.Sleep(ctx, time.Duration(random.Int64N(int64(2*initialReplicaCount*writerInterval)))) == nil {
				r.recovery.restoreMutex.RLock()
				if !member.isFormer {
					// Failures are expected under faults. findWritableReplica checks that writes resume.
					_ = r.callWithTimeout(time.Second, func(ctx context.Context) error {
						_, err := r.ledger.commitOperations(ctx, member, r.ledger.drawMarker(random)...)
						return err
					})
				}
				r.recovery.restoreMutex.RUnlock()
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

// hasConnectedMajority reports whether a majority of the members has intact disks and loses no packets within itself.
func (r *run) hasConnectedMajority() bool {
	members := r.listMembers()
	if r.recovery.rollbackStep != 0 {
		// The rollback may have forked the history, so no particular disk is known to be intact.
		return r.containsClique(members, len(members)) && len(r.listOverwrittenCommits()) == 0
	}
	return r.containsClique(filterItems(members, func(member *replica) bool { return member.isIntact }), r.getMajoritySize())
}

// containsClique reports whether size of the candidates are healthy and connected to each other.
func (r *run) containsClique(candidates []*replica, size int) bool {
	for index, first := range candidates {
		neighbors := filterItems(candidates[index+1:], func(other *replica) bool { return r.areConnected(first.node, other.node) })
		if first.isHealthy() && (size == 1 || r.containsClique(neighbors, size-1)) {
			return true
		}
	}
	return false
}

// getAttemptTimeout grows with the time since the first attempt, so that a slow machine succeeds too.
func getAttemptTimeout(start time.Duration) time.Duration {
	return 200*time.Millisecond + (clock.Now()-start)/8
}

// commitMarker tries the responsive members in random order, and returns the one that saved a transaction.
func (r *run) commitMarker(attemptTimeout time.Duration) (*replica, error) {
	failures := errors.New("no member saves a transaction")
	for _, member := range shuffleItems(r.random, filterItems(r.listMembers(), (*replica).isResponsive)) {
		err := r.callWithTimeout(attemptTimeout, func(ctx context.Context) error {
			_, err := r.ledger.commitOperations(ctx, member, r.ledger.drawMarker(r.random)...)
			if client.HasStatus(err, http.StatusNotFound) { // This is the cluster's first transaction.
				_, err = r.ledger.commitOperations(ctx, member, client.Operation{
					Type: client.OperationTenantCreate, Tenant: markerTenant,
					Networks: []client.Network{{Name: "main", CIDR: "10.0.0.0/24"}},
				})
			}
			return err
		})
		if err == nil {
			return member, nil
		}
		failures = fmt.Errorf("%w; %w", failures, err)
	}
	return nil, failures
}

// findWritableReplica returns a member that has just saved a transaction. If there is none, it returns
// nil, which is a violation if an intact majority is connected.
func (r *run) findWritableReplica() (writable *replica) {
	// The number of attempts depends on timing, so they must not consume the step's random numbers.
	defer func(random *rand.Rand) { r.random = random }(r.random)
	r.random = rand.New(rand.NewPCG(r.random.Uint64(), 0))
	start := clock.Now()
	attemptWrite := func(context.Context) (err error) {
		writable, err = r.commitMarker(getAttemptTimeout(start))
		return err
	}
	switch {
	case r.hasConnectedMajority():
		r.report.Counts["required_writes"]++
		r.waitUntil(checkWritesResume, func(ctx context.Context) error {
			if !r.hasConnectedMajority() {
				return nil // A replica has exited, which checkExits evaluates.
			}
			return attemptWrite(ctx)
		})
	case r.ledger.isUnavailable:
		return nil
	default:
		var timeout time.Duration
		if len(filterItems(r.listMembers(), (*replica).isHealthy)) >= r.getMajoritySize() {
			timeout = electionDuration
		}
		r.ledger.isUnavailable = r.pollUntil(timeout, attemptWrite) != nil
	}
	if duration := clock.Now() - start; writable == nil || duration > time.Second {
		r.logDetail("writable=%t after %s", writable != nil, duration.Round(time.Millisecond))
	}
	return writable
}

// errNoQuorum means that a request was not sent.
var errNoQuorum = errors.New("no replica accepts writes")

// callWritable calls function with a replica that has just saved a transaction, and logs the result as an action.
func (r *run) callWritable(action, target string, function func(context.Context, *replica) error) error {
	member := r.findWritableReplica()
	if member == nil {
		return errNoQuorum
	}
	timeout := requestTimeout
	if members := r.listMembers(); r.containsClique(members, len(members)) {
		timeout = r.config.Timeout
	}
	err := r.callWithTimeout(timeout, func(ctx context.Context) error { return function(ctx, member) })
	if err != nil {
		r.logAction(action+" (failed)", "%s through %s: %v", target, member.Name, err)
	} else {
		r.logAction(action, "%s through %s", target, member.Name)
	}
	return err
}

// commitOperations commits one transaction. The write is nil if and only if the error is not.
func (r *run) commitOperations(operations ...client.Operation) (saved *write, err error) {
	err = r.callWritable(operations[0].Type, describeTarget(operations[0]), func(ctx context.Context, member *replica) (err error) {
		saved, err = r.ledger.commitOperations(ctx, member, operations...)
		return err
	})
	return saved, err
}

func describeTarget(o client.Operation) string {
	return strings.Join(strings.Fields(strings.Join([]string{o.Tenant, o.Name, o.A, o.B, o.Host, o.TunnelAddress}, " ")), " ")
}

// isRefused reports whether the request or command that returned err is known to have had no effect.
func isRefused(err error) bool {
	if err == nil || strings.Contains(err.Error(), "may have been committed") {
		return false
	}
	return errors.Is(err, errNoQuorum) || strings.Contains(err.Error(), "(HTTP 4") || strings.Contains(err.Error(), "unknown flag")
}

// commitUnusualName sends a name that the cluster may accept or reject, but must evaluate equally everywhere.
func (r *run) commitUnusualName() {
	_, _ = r.commitOperations(r.ledger.buildMarker(string(pickItem(r.random, []rune(unusualCharacters))), 1)...)
}

// commitLargeTransaction logs enough data to make the replicas take a snapshot.
func (r *run) commitLargeTransaction() {
	r.logAction("large transaction", "")
	_, _ = r.commitOperations(r.ledger.buildMarker(strings.Repeat("x", 230), 18000)...)
}

// readHistory returns the history of member in ascending order.
func readHistory(ctx context.Context, member *replica) (history []client.HistoryEntry, err error) {
	for before := uint64(1) << 62; ; before = history[len(history)-1].Version {
		page, err := member.Client.ListHistory(ctx, client.HistoryOptions{Before: before})
		if err != nil {
			return nil, fmt.Errorf("history of %s: %w", member.Name, err)
		} else if len(page) == 0 {
			slices.Reverse(history)
			return history, nil
		}
		history = append(history, page...)
	}
}

// listOverwrittenCommits returns the lost commits that are provable without a quorum.
func (r *run) listOverwrittenCommits() []*write {
	lost := r.ledger.listOverwritten()
	if lost = append(lost, r.listReusedVersions(lost, nil)...); len(lost) > 0 || r.recovery.rollbackStep == 0 {
		return lost
	}
	// A history that has only the entries of an election reuses no version. Its holder lacks the other history's changes.
	holders := filterItems(r.listMembers(), r.reportsDivergence)
	if len(holders) < 2 {
		return nil
	}
	commonVersion := uint64(math.MaxUint64)
	for _, holder := range holders {
		commonVersion = min(commonVersion, r.readOwnStatus(holder).Version)
	}
	return filterItems(r.ledger.listWrites(), func(w *write) bool { return w.version > commonVersion })
}

// listLostWrites returns the saved transactions and the observed commits that history lacks.
func (r *run) listLostWrites(history []client.HistoryEntry) []*write {
	entries := map[uint64]client.HistoryEntry{}
	for _, entry := range history {
		entries[entry.Version] = entry
	}
	lost := filterItems(r.ledger.listWrites(), func(w *write) bool {
		return !w.isLost && !slices.ContainsFunc(entries[w.version].Operations, func(actual client.OperationSummary) bool {
			return actual.Type == w.operation.Type && (w.operation.Name == "" || actual.Name == w.operation.Name)
		})
	})
	return append(lost, r.listReusedVersions(lost, history)...)
}
