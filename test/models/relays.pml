/*
 * One switch with up to two streams, each to a relay that follows the log (internal/controller/consensus, reconciler and
 * enforcement). The voters are one linearizable log and one tracker. A relay is cut off from them or restarts with an old disk, a
 * stream closes, the switch restarts with its store kept or erased, and the staleness limit elapses while messages are in flight.
 * The voters repeat the applied versions to the relays, arbitrarily late.
 *
 * Properties:
 *   EnforcedHolds     The switch forwards by no table that is older than a version which the API has called enforced.
 *   VersionMonotonic  It publishes no table that is older than one which it has published.
 *   FreshIsCurrent    A relay that tells switches to stay has every version that was committed before the staleness limit.
 *   ProofForwarded    What a relay forwards to a restarted voter covers the version of each switch that streams from it.
 *   Converges         At rest, the last version is applied and enforced.
 *
 *   pass
 *   fail EnforcedHolds -DDESIGN_FRESH_SERVES_EMPTY_SWITCH
 *   fail EnforcedHolds -DDESIGN_HELLO_JOINS_REQUEST
 *   fail EnforcedHolds -DDESIGN_TRUST_REPEATED_VERSION
 *   fail FreshIsCurrent -DDESIGN_STALENESS_FROM_RECEIPT
 *   fail ProofForwarded -DDESIGN_FORWARD_ONLY_SWITCH_PROOF
 *   fail ProofForwarded -DDESIGN_FORWARD_ONLY_OWN_COMMIT
 *   fail EnforcedHolds -DDESIGN_ACKNOWLEDGE_SKIPPED_DELTA
 *   fail Converges -DDESIGN_IGNORE_SKIPPED_DELTA
 *   fail Converges -DDESIGN_REPORT_ONCE
 *   fail VersionMonotonic -DNO_BASE_CHECK
 *   fail EnforcedHolds -DNO_VERSION_PER_HOST
 *   fail FreshIsCurrent -DNO_WAIT_FOR_APPLY
 */
#include "property.h"
#ifndef MAX_VERSION
#define MAX_VERSION 2
#endif
#ifndef MAX_FAULTS
#define MAX_FAULTS 2
#endif

mtype = { VersionMonotonic, EnforcedHolds, FreshIsCurrent, ProofForwarded, Converges };
/* A stream has at most one message in flight, so its state names that message. */
mtype = { Closed, Hello, Unconfirmed, Confirming, Admitted, Delta, Acknowledgment, Idle };
mtype = { NoRequest, Requested, Answered };

typedef Relay {
  byte appliedVersion = 1;
  bool isCutOff, isFresh = true;
  /* The request for a quorum's confirmation. It is old if the staleness limit has elapsed since. */
  mtype request = NoRequest;
  byte confirmedVersion;
  bool isRequestOld;
  mtype stream = Closed;
  byte baseVersion, sentVersion, switchProof;
  /* The host's version: as acknowledged or repeated by the voters, as last reported, and in the report in flight. */
  byte hostVersion = 1, reportedVersion = 1, reportVersion
};
Relay relays[2];

byte committedVersion = 1, enforcedVersion = 1;
byte tableVersion = 1; /* 0: the store was erased, and the switch forwards nothing. */
/* overdueVersion was committed more than the staleness limit ago. */
byte highestPublished = 1, overdueVersion = 1, faultCount;

#define self relays[_pid]
#define isServing(index) (relays[index].stream != Closed && relays[index].isFresh)

inline sendHello(relay) {
  relay.stream = Hello; relay.baseVersion = tableVersion; relay.sentVersion = 0
}

inline closeStream(relay) {
  relay.stream = Closed; relay.baseVersion = 0; relay.sentVersion = 0
}

inline closeVoterConnection(relay) {
  relay.request = NoRequest; relay.confirmedVersion = 0; relay.isRequestOld = false;
  relay.stream = (relay.stream == Confirming -> Unconfirmed : relay.stream);
#ifndef DESIGN_REPORT_ONCE
  relay.reportedVersion = 1;
#endif
  relay.reportVersion = 0
}

/* A relay, and the switch's end of the stream to it. */
active [2] proctype RelayProcess() {
end:
  do
  :: d_step { !self.isCutOff && self.appliedVersion < committedVersion -> self.appliedVersion++ }
  :: d_step { !self.isCutOff && self.request == NoRequest && (!self.isFresh || self.stream == Unconfirmed) ->
       printf("> relay %d requests a confirmation\n", _pid);
       self.request = Requested; self.stream = (self.stream == Unconfirmed -> Confirming : self.stream) }
  :: d_step { self.request == Requested ->
       printf("> quorum confirms version %d for relay %d\n", committedVersion, _pid);
       self.request = Answered; self.confirmedVersion = committedVersion }
#ifdef NO_WAIT_FOR_APPLY
  :: d_step { self.request == Answered ->
#else
  :: d_step { self.request == Answered && self.appliedVersion >= self.confirmedVersion ->
#endif
       printf("> relay %d receives the confirmation\n", _pid);
#ifdef DESIGN_STALENESS_FROM_RECEIPT
       self.isRequestOld = false;
#endif
       self.isFresh = !self.isRequestOld;
       checkProperty(FreshIsCurrent, !self.isFresh || self.appliedVersion >= overdueVersion);
       self.request = NoRequest; self.confirmedVersion = 0; self.isRequestOld = false;
       self.stream = (self.stream == Confirming -> Admitted : self.stream) }
  :: d_step { !self.isCutOff && self.hostVersion < enforcedVersion && self.appliedVersion >= enforcedVersion ->
       self.hostVersion = enforcedVersion }
  :: d_step { self.isCutOff && self.isFresh -> self.isFresh = false }
  :: d_step { self.stream == Closed && !isServing(1 - _pid) -> sendHello(self) }
  :: d_step { self.stream == Hello ->
       printf("> relay %d at version %d receives Hello(%d)\n", _pid, self.appliedVersion, self.baseVersion);
       self.switchProof = getMax(self.switchProof, self.baseVersion);
       if
       :: self.baseVersion != 0 -> self.stream = Admitted
#if defined(DESIGN_FRESH_SERVES_EMPTY_SWITCH)
       :: self.baseVersion == 0 && self.isFresh -> self.stream = Admitted
#elif defined(DESIGN_TRUST_REPEATED_VERSION)
       :: self.baseVersion == 0 && self.appliedVersion >= self.hostVersion -> self.stream = Admitted
#elif defined(DESIGN_HELLO_JOINS_REQUEST)
       :: self.baseVersion == 0 && self.request != NoRequest -> self.stream = Confirming
#endif
       :: else -> self.stream = Unconfirmed
       fi }
  :: d_step { (self.stream == Admitted && self.appliedVersion >= self.baseVersion) ||
              (self.stream == Idle && self.appliedVersion > self.baseVersion) ->
       self.sentVersion = self.appliedVersion; self.stream = Delta }
  :: d_step { self.stream == Delta ->
       printf("> switch at %d receives delta %d..%d from %d\n", tableVersion, self.baseVersion, self.sentVersion, _pid);
#ifdef NO_BASE_CHECK
       self.baseVersion = tableVersion;
#endif
       if
       :: self.baseVersion == tableVersion ->
          tableVersion = self.sentVersion;
          checkProperty(EnforcedHolds, tableVersion >= enforcedVersion);
          checkProperty(VersionMonotonic, tableVersion >= highestPublished);
          highestPublished = tableVersion; self.stream = Acknowledgment; self.baseVersion = 0
#if defined(DESIGN_ACKNOWLEDGE_SKIPPED_DELTA)
       :: else -> self.stream = Acknowledgment
#elif defined(DESIGN_IGNORE_SKIPPED_DELTA)
       :: else -> self.stream = Idle; self.baseVersion = self.sentVersion
#else
       :: else -> sendHello(self)
#endif
       fi }
  :: d_step { self.stream == Acknowledgment ->
       self.hostVersion = getMax(self.hostVersion, self.sentVersion);
       self.stream = Idle; self.baseVersion = self.sentVersion; self.sentVersion = 0 }
#ifdef NO_VERSION_PER_HOST
  /* One minimum for "all my hosts", computed before this host attached and credited to it after. */
  :: d_step { self.stream == Hello && self.hostVersion < self.appliedVersion -> self.hostVersion = self.appliedVersion }
#endif
  :: d_step { !self.isCutOff && self.reportVersion == 0 && self.reportedVersion < self.hostVersion ->
       self.reportVersion = self.hostVersion; self.reportedVersion = self.hostVersion }
  :: d_step { self.reportVersion != 0 ->
       printf("> API: version %d is enforced\n", self.reportVersion);
       enforcedVersion = getMax(enforcedVersion, self.reportVersion); self.reportVersion = 0;
       checkProperty(EnforcedHolds, tableVersion == 0 || tableVersion >= enforcedVersion) }
  od
}

/* The relays are symmetric, so only relay 0 is cut off from the voters. */
active proctype Environment() {
  do
  :: d_step { committedVersion < MAX_VERSION -> committedVersion++; printf("> commit %d\n", committedVersion) }
  /* A standby stream, or a move to the other relay. */
  :: d_step { relays[0].stream == Closed -> sendHello(relays[0]) }
  :: d_step { relays[1].stream == Closed -> sendHello(relays[1]) }
  :: atomic { faultCount < MAX_FAULTS ->
       faultCount++;
       if
       :: printf("> the staleness limit elapses\n");
          overdueVersion = committedVersion;
          relays[0].isFresh = false; relays[0].isRequestOld = (relays[0].request != NoRequest);
          relays[1].isFresh = false; relays[1].isRequestOld = (relays[1].request != NoRequest)
       :: printf("> relay 0 is cut off\n"); closeVoterConnection(relays[0]); relays[0].isCutOff = true
       /* The switch's stream stays open, so it sends no new Hello. */
       :: printf("> the voter of relay 0 restarts and collects commit proofs\n");
          closeVoterConnection(relays[0]);
#ifdef DESIGN_FORWARD_ONLY_SWITCH_PROOF
#define forwardedProof relays[0].switchProof
#elif defined(DESIGN_FORWARD_ONLY_OWN_COMMIT)
#define forwardedProof relays[0].appliedVersion
#else
#define forwardedProof getMax(relays[0].switchProof, relays[0].appliedVersion)
#endif
          checkProperty(ProofForwarded, relays[0].stream == Closed || relays[0].stream == Hello || forwardedProof >= relays[0].baseVersion)
       :: printf("> relay 0 restarts with old state\n");
          closeVoterConnection(relays[0]); closeStream(relays[0]);
          relays[0].appliedVersion = 1; relays[0].isFresh = false; relays[0].switchProof = 0;
          relays[0].hostVersion = 1; relays[0].reportedVersion = 1
       :: closeStream(relays[0])
       :: closeStream(relays[1])
       :: closeStream(relays[0]); closeStream(relays[1])
       :: printf("> switch restarts with an erased store\n");
          closeStream(relays[0]); closeStream(relays[1]); tableVersion = 0
       fi }
  :: d_step { relays[0].isCutOff -> relays[0].isCutOff = false }
  :: true -> break
  od;
  timeout ->
  printf("> final state: committed=%d table=%d enforced=%d\n", committedVersion, tableVersion, enforcedVersion);
  checkProperty(Converges, tableVersion == committedVersion && enforcedVersion == committedVersion)
}
