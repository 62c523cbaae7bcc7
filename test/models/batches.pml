/*
 * One queue with up to WINDOW batches in flight. Each batch has one transaction, and all belong to one tenant: even ones
 * put a rule, and odd ones delete it. An attempt may be lost, refused before the proposal, or logged at any later time,
 * as by a paused replica. A retry and a hedged retry are both a further attempt. Raft is one linearizable log.
 *
 * A batch that is sent while another is in flight names it as its predecessor. It is applied only directly after that one,
 * and only if that one has no 429. The client handles results in order. When it knows that the successors of a batch
 * can never be applied, it sends their transactions again under new sequence numbers.
 *
 *   pass
 *   pass -DWINDOW=3 -DMAX_EVICTIONS=0
 *   fail RevocationHolds -DNO_PREDECESSOR_CHECK
 *   fail AtMostOnce -DNO_REFUSAL_CHECK
 *   fail RevocationHolds -DNO_UNKNOWN_SESSION_CHECK
 *   fail ResultIsKept -DDESIGN_LATEST_RESULT_ONLY
 *   fail AtMostOnce -DDESIGN_REQUEUE_AFTER_UNKNOWN
 *   fail AtMostOnce -DDESIGN_MISSING_PREDECESSOR_IS_FINAL
 *   fail ResultIsTrue -DDESIGN_REFUSAL_IS_FINAL
 */
#include "property.h"
#define TRANSACTION_COUNT 3
#define SLOT_COUNT 2
#define MAX_SEQUENCE 5
#define MAX_ATTEMPTS 5
#ifndef WINDOW
#define WINDOW 2
#endif
#ifndef MAX_EVICTIONS
#define MAX_EVICTIONS 1
#endif
#ifdef DESIGN_LATEST_RESULT_ONLY
#define STORED_COUNT 1
#else
#define STORED_COUNT WINDOW
#endif

mtype = { InOrder, AtMostOnce, RevocationHolds, ResultIsTrue, ResultIsKept };
mtype = { Free, Sent, Accepted, RateLimited, Refused, Stale, MissingPredecessor, SessionGone };

typedef Attempt { mtype state = Free; byte sequence, transaction, session; bool hasPredecessor };
Attempt attempts[SLOT_COUNT];

/* Client. The batches from head up to, but excluding, nextSequence are in flight, and carry consecutive transactions. */
byte head = 1, nextSequence = 1, headTransaction, clientSession = 1, reportedFailedSet;
bool headHasPredecessor;
/* By sequence number: the attempts without a refusal. */
byte openAttemptCount[MAX_SEQUENCE + 1];
/* Replicated state. openSession is 0 after its eviction. A set has one bit for each sequence number or transaction. */
byte openSession = 1, lastSequence, storedSet, rateLimitedSet;
bool isRulePresent;
/* History and bounds. appliedLimit is 1 more than the highest applied transaction. */
byte appliedSet, appliedLimit, attemptCount, evictionCount;

#define hasMember(set, index) (((set) >> (index)) & 1)
#define self attempts[_pid]
#define isForHead (self.sequence == head && head < nextSequence)
#define isOnlyOpenAttempt (openAttemptCount[head] == 1)

inline freeAttempt() { self.state = Free; self.sequence = 0; self.transaction = 0; self.session = 0; self.hasPredecessor = false }

inline finishHead() { openAttemptCount[head] = 0; head++; headTransaction++; headHasPredecessor = head < nextSequence }

/* Makes the transactions of all batches in flight unsent again. */
inline requeueWindow() {
  do
  :: head < nextSequence -> openAttemptCount[head] = 0; head++
  :: else -> break
  od;
  headHasPredecessor = false
}

inline sendAttempt(offset) {
  printf("> attempt %d carries transaction %d in batch %d\n", _pid, headTransaction + offset, head + offset);
  attemptCount++; openAttemptCount[head + offset]++;
  self.state = Sent; self.sequence = head + offset; self.transaction = headTransaction + offset; self.session = clientSession;
  self.hasPredecessor = offset > 0 || headHasPredecessor
}

inline applyTransaction() {
  printf("> transaction %d commits\n", self.transaction);
  checkProperty(AtMostOnce, !hasMember(appliedSet, self.transaction));
  checkProperty(InOrder, self.transaction + 1 >= appliedLimit);
  checkProperty(ResultIsTrue, !hasMember(reportedFailedSet, self.transaction));
  isRulePresent = (self.transaction % 2 == 0);
  appliedLimit = getMax(appliedLimit, self.transaction + 1);
  checkProperty(RevocationHolds, appliedLimit % 2 == 1 || !isRulePresent);
  appliedSet = appliedSet | (1 << self.transaction); self.state = Accepted
}

inline applyBatch() {
  lastSequence = self.sequence;
  storedSet = (self.hasPredecessor -> storedSet : 0) | (1 << lastSequence);
  storedSet = storedSet & ~((1 << (lastSequence + 1) >> STORED_COUNT) - 1 & (lastSequence >= STORED_COUNT -> 255 : 0));
  rateLimitedSet = rateLimitedSet & storedSet;
  if
  :: applyTransaction()
  :: printf("> transaction %d gets 429\n", self.transaction);
     rateLimitedSet = rateLimitedSet | (1 << lastSequence); self.state = RateLimited
  fi
}

#if defined(NO_PREDECESSOR_CHECK)
#define mayFollow true
#elif defined(NO_REFUSAL_CHECK)
#define mayFollow (lastSequence == self.sequence - 1)
#else
#define mayFollow (lastSequence == self.sequence - 1 && !hasMember(rateLimitedSet, lastSequence))
#endif
#define isInSession (self.session == openSession)
#define isStored hasMember(storedSet, self.sequence)
#define maySend(offset) (self.state == Free && head + offset < nextSequence && attemptCount < MAX_ATTEMPTS)

/* Carries one attempt at a time from the client to the log and back. */
active [SLOT_COUNT] proctype Request() {
end:
  do
  :: d_step { maySend(0) -> sendAttempt(0) }
  :: d_step { maySend(1) -> sendAttempt(1) }
  :: d_step { maySend(2) -> sendAttempt(2) }
  :: d_step { self.state != Free -> freeAttempt() }
  :: d_step { self.state == Sent -> printf("> attempt %d is refused\n", _pid); self.state = Refused }
  :: atomic { self.state == Sent ->
       printf("> attempt %d is logged\n", _pid);
       if
#ifdef NO_UNKNOWN_SESSION_CHECK
       :: !isInSession -> applyTransaction()
#else
       :: !isInSession -> self.state = SessionGone
#endif
       :: isInSession && isStored -> self.state = (hasMember(rateLimitedSet, self.sequence) -> RateLimited : Accepted)
       :: isInSession && !isStored && self.sequence <= lastSequence ->
          checkProperty(ResultIsKept, self.sequence < head); self.state = Stale
       :: isInSession && !isStored && self.sequence > lastSequence && self.hasPredecessor && !mayFollow -> self.state = MissingPredecessor
       :: else -> applyBatch()
       fi }
  :: d_step { self.state == Accepted && isForHead ->
       checkProperty(ResultIsTrue, hasMember(appliedSet, headTransaction)); finishHead(); freeAttempt() }
  :: d_step { self.state == RateLimited && isForHead ->
       printf("> client requeues after the 429 in batch %d\n", head); requeueWindow(); freeAttempt() }
#ifdef DESIGN_REFUSAL_IS_FINAL
  :: d_step { self.state == Refused && isForHead ->
#else
  :: d_step { self.state == Refused && isForHead && isOnlyOpenAttempt ->
#endif
       printf("> client reports that batch %d had no effect\n", head);
       checkProperty(ResultIsTrue, !hasMember(appliedSet, headTransaction));
       reportedFailedSet = reportedFailedSet | (1 << headTransaction); finishHead(); requeueWindow(); freeAttempt() }
#ifdef DESIGN_MISSING_PREDECESSOR_IS_FINAL
  :: d_step { self.state == MissingPredecessor && isForHead ->
#else
  :: d_step { self.state == MissingPredecessor && isForHead && isOnlyOpenAttempt ->
#endif
       printf("> client requeues batch %d, which was logged before its predecessor\n", head); requeueWindow(); freeAttempt() }
  /* Another attempt may be applied, so the batch keeps its sequence number. */
  :: d_step { self.state == MissingPredecessor && isForHead && !isOnlyOpenAttempt ->
       openAttemptCount[head]--; headHasPredecessor = false; freeAttempt() }
  :: d_step { self.state == SessionGone && isForHead && isOnlyOpenAttempt ->
       printf("> client opens a session\n");
       clientSession++; openSession = clientSession; requeueWindow(); freeAttempt() }
  od
}

active proctype Client() {
end:
  do
  :: d_step { nextSequence - head < WINDOW && nextSequence <= MAX_SEQUENCE && headTransaction + nextSequence - head < TRANSACTION_COUNT ->
       nextSequence++ }
  :: d_step { head < nextSequence && openAttemptCount[head] > 0 ->
       printf("> client reports an unknown outcome of batch %d and continues\n", head);
       finishHead();
#ifdef DESIGN_REQUEUE_AFTER_UNKNOWN
       requeueWindow()
#endif
     }
  od
}

active proctype Eviction() {
end:
  do
  :: d_step { evictionCount < MAX_EVICTIONS && openSession != 0 ->
       printf("> session %d is evicted\n", openSession);
       evictionCount++; openSession = 0; lastSequence = 0; storedSet = 0; rateLimitedSet = 0 }
  od
}
