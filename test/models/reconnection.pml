/*
 * The admission of one switch by three replicas (internal/controller/acceptor, internal/vswitch/agent). The switch has a stream
 * to replica 0, and a standby to replica 1 or none. Replicas lag, catch up, run out of descriptors and crash. A timeout of the
 * switch fires only when no message can be delivered, because its timeouts are long compared with a round trip.
 *
 * Properties:
 *   NoWorkWhileLagging  A replica that lags admits no switch whose stream is open.
 *   KeepsStream         The switch closes its stream only for a replica that has proved to be current.
 *   OneMove             Without a further fault, the switch sends at most one Hello to replicas that admit it together.
 *   ProofsDelivered     At rest without a current stream or a leader, each replica has the switch's commit proof, even if it refuses the switch.
 *   Served              At rest, the switch streams from a current replica if one has room, and from any replica if one has room.
 *
 *   pass
 *   fail NoWorkWhileLagging -DNO_DEFERRAL
 *   fail NoWorkWhileLagging -DDESIGN_HELLO_ON_STANDBY
 *   fail KeepsStream -DDESIGN_CLOSE_FIRST
 *   fail OneMove -DNO_CANCELLATION_AT_HELLO
 *   fail ProofsDelivered -DDESIGN_PROOF_IN_HELLO_ONLY
 *   fail ProofsDelivered -DDESIGN_ASK_ONE_REPLICA
 *   fail ProofsDelivered -DDESIGN_STAY_WITHOUT_LEADER
 *   fail Served -DDESIGN_STAY_IF_ANY_PEER_LAGS
 *   fail Served -DNO_RENEWAL_OF_DEFERRED_REQUESTS
 */
#include "property.h"
#define REPLICA_COUNT 3
#define MAX_FAULTS 6

mtype = { NoWorkWhileLagging, KeepsStream, OneMove, ProofsDelivered, Served };
/* Deferred: the replica holds the request. Admitted: its answer is under way. Greeted: the Hello is under way. */
mtype = { Closed, Standby, Requested, Deferred, Admitted, Greeted, Streaming, Refused };

typedef Replica { bool isCurrent = true, isFull, hasProof, isStartingAlone; mtype link = Closed; bool claimsStream };
Replica replicas[REPLICA_COUNT];
/* isFresh: the last message of the switch's stream came from a current replica, and has not expired. */
bool isFresh = true, hasLeader = true;
byte faultCount, helloCount;

#define self replicas[_pid]
#define any(condition) (condition(0) || condition(1) || condition(2))
#define isStreaming(index) (replicas[index].link == Streaming)
#define isOpen(index) (replicas[index].link == Greeted || isStreaming(index))
#define isStarting(index) (replicas[index].link == Requested && !replicas[index].claimsStream || replicas[index].link == Admitted)
#define isClaiming(index) (isWaiting(index) && replicas[index].claimsStream)
#define isGreeted(index) (replicas[index].link == Greeted)
#define isWaiting(index) (replicas[index].link == Requested || replicas[index].link == Deferred || replicas[index].link == Refused)
#define servesCurrent(index) (isStreaming(index) && replicas[index].isCurrent)
#define hasRoom(index) (!replicas[index].isFull)
#define isAvailable(index) (hasRoom(index) && replicas[index].isCurrent)
#define hasServed(index) replicas[index].hasProof
#define lacksProof(index) (!replicas[index].hasProof)

#define isCurrentReplica(index) replicas[index].isCurrent
#define isLaggingPeer(index) (!isStreaming(index) && !replicas[index].isCurrent)
/* The flag is_cluster_lagging in the messages of the switch's stream. */
#if defined(DESIGN_STAY_WITHOUT_LEADER)
#define isToldToStay (any(isStreaming) && !any(isCurrentReplica))
#elif defined(DESIGN_STAY_IF_ANY_PEER_LAGS)
#define isToldToStay (any(isStreaming) && hasLeader && any(isLaggingPeer))
#else
#define mayShareLag(index) (isStreaming(index) && !replicas[index].isStartingAlone)
#define isToldToStay (any(mayShareLag) && hasLeader && !any(isCurrentReplica))
#endif

inline closeOthers(closesStreams) {
  for (other : 0 .. REPLICA_COUNT - 1) {
    if
    :: other != _pid && replicas[other].link != Standby && (closesStreams || !isOpen(other) && replicas[other].claimsStream) ->
       replicas[other].link = Closed; replicas[other].claimsStream = false
    :: else
    fi
  }
  other = 0
}

inline admitSwitch() {
  printf("> replica %d admits the switch\n", _pid);
  checkProperty(NoWorkWhileLagging, self.isCurrent || !self.claimsStream);
  self.link = Admitted
}

active [REPLICA_COUNT] proctype Link() {
  byte other;
  if
  :: _pid == 0 -> self.link = Streaming; self.hasProof = true
  :: _pid == 1 -> self.link = Standby
  :: _pid != 0
  fi;
end:
  do
  /* Faults and recoveries. */
  :: d_step { faultCount < MAX_FAULTS -> faultCount++; helloCount = 0; self.isCurrent = !self.isCurrent; self.isStartingAlone = false;
       printf("> replica %d has isCurrent=%d\n", _pid, self.isCurrent) }
  :: d_step { faultCount < MAX_FAULTS && (self.isFull || self.link == Closed) -> faultCount++; self.isFull = !self.isFull;
       printf("> replica %d has isFull=%d\n", _pid, self.isFull);
       self.link = (self.link == Refused -> Closed : self.link) }
  :: d_step { faultCount < MAX_FAULTS -> faultCount++; helloCount = 0;
       printf("> replica %d restarts\n", _pid);
       isFresh = isFresh && !isStreaming(_pid);
       self.isCurrent = false; self.hasProof = false; self.link = Closed; self.claimsStream = false;
       self.isStartingAlone = any(hasServed) }

  :: d_step { faultCount < MAX_FAULTS && _pid == 0 -> faultCount++; hasLeader = !hasLeader; printf("> hasLeader=%d\n", hasLeader) }

  /* The switch. */
  :: d_step { isFresh && isStreaming(_pid) && !self.isCurrent -> isFresh = false;
       printf("> the stream to replica %d is stale\n", _pid);
#ifdef DESIGN_CLOSE_FIRST
       self.link = Closed; checkProperty(KeepsStream, false)
#endif
     }
#ifdef DESIGN_ASK_ONE_REPLICA
  :: d_step { !isFresh && !isToldToStay && (self.link == Closed || self.link == Standby) && !any(isStarting) && !any(isGreeted) && !any(isWaiting) ->
#else
  :: d_step { !isFresh && !isToldToStay && (self.link == Closed || self.link == Standby) && !any(isStarting) && !any(isGreeted) ->
#endif
       self.claimsStream = any(isOpen);
       printf("> request to replica %d with has_stream=%d\n", _pid, self.claimsStream);
#ifdef DESIGN_HELLO_ON_STANDBY
       if
       :: self.link == Standby -> admitSwitch()
       :: else -> self.link = Requested
       fi
#else
       self.link = Requested
#endif
     }
#ifndef NO_RENEWAL_OF_DEFERRED_REQUESTS
  :: d_step { self.link == Deferred && !any(isOpen) -> self.link = Closed; self.claimsStream = false }
#endif
  :: d_step { self.link == Requested && !self.claimsStream && !self.isStartingAlone && hasLeader && !any(isCurrentReplica) && any(isClaiming) ->
       printf("> replica %d queues the switch, with is_cluster_lagging\n", _pid); closeOthers(false) }
  :: d_step { self.link == Admitted -> self.link = Greeted;
       printf("> Hello to replica %d\n", _pid);
       helloCount = helloCount + (self.claimsStream && self.isCurrent);
       checkProperty(OneMove, helloCount <= 1);
#ifndef NO_CANCELLATION_AT_HELLO
       closeOthers(false)
#endif
     }
  :: d_step { self.link == Greeted -> self.link = Streaming; self.hasProof = true; self.claimsStream = false;
       if
       :: self.isCurrent -> isFresh = true; closeOthers(true)
       :: else
       fi }
  :: d_step { !isFresh && servesCurrent(_pid) ->
       printf("> a fresh message of replica %d\n", _pid); isFresh = true; closeOthers(true) }

  /* The replica. A refusal ends when the replica has room, because the switch repeats its request. */
  :: d_step { self.link == Requested ->
#ifndef DESIGN_PROOF_IN_HELLO_ONLY
       self.hasProof = true;
#endif
       if
       :: self.isFull -> printf("> replica %d refuses the switch\n", _pid); self.link = Refused
#ifndef NO_DEFERRAL
       :: !self.isFull && self.claimsStream && !self.isCurrent -> printf("> replica %d defers the switch\n", _pid); self.link = Deferred
#endif
       :: else -> admitSwitch()
       fi }
  :: d_step { self.link == Deferred && self.isCurrent -> admitSwitch() }
  od
}

active proctype Monitor() {
end:
  atomic { timeout ->
    checkProperty(ProofsDelivered, any(servesCurrent) || hasLeader || !any(lacksProof));
    checkProperty(Served, (any(servesCurrent) || !any(isAvailable)) && (any(isStreaming) || !any(hasRoom))) }
}
