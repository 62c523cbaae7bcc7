/*
 * One replica with the update logs of two networks, and one switch with a cursor in each log of its spans.
 * A transaction changes either network or both, can leave a segment unchanged or bring back earlier content,
 * and can move the host into or out of the span of network 1. The replica trims its logs and keeps a shared
 * encoding of any age. Faults: the stream closes at any step, the replica loses its logs, the switch's
 * store is erased or rolled back.
 * A segment is a set of entries, as a bit mask, and is its own digest. A log position is a version.
 *
 * Run: spin FLAGS -a update_logs.pml && gcc -O2 -o pan pan.c && ./pan
 *
 *   pass
 *   fail TableIsCommitted -DDESIGN_CUT_WITHIN_TRANSACTION
 *   fail TableIsCommitted -DDESIGN_CUT_BEFORE_NOTIFICATION
 *   fail TableIsCommitted -DDESIGN_JOIN_WITHOUT_LOG
 *   fail TableIsCommitted -DDESIGN_REJOIN_AS_ADDITION
 *   fail TableIsCommitted -DDESIGN_START_AT_OLDEST_RETAINED
 *   fail TableIsCommitted -DDESIGN_POSITION_FROM_ACKNOWLEDGMENT
 *   fail AppliedIsLowerBound -DDESIGN_DIGEST_ACKNOWLEDGES
 *   fail Converges -DDESIGN_EMPTY_UPDATE_NOTIFIES_NOBODY
 *   fail TableIsCommitted -DNO_REMOVAL_BEFORE_REPLACEMENT
 */
#include "property.h"
#ifndef MAX_VERSION
#define MAX_VERSION 2
#endif
#ifndef MAX_FAULTS
#define MAX_FAULTS 1
#endif
/* Entry 4 is the network's own, so only an absent segment is 0. A transaction toggles entry 1 or 2. */
#define FIRST_CONTENT 5

mtype = { TableIsCommitted, AppliedIsLowerBound, Converges };
mtype = { Closed, Idle, Delta, Acknowledgment };

typedef Network {
  byte contents[MAX_VERSION + 1] = FIRST_CONTENT;
  /* The log retains the updates after logStart. The shared encoding has contents[encodingVersion]. */
  byte logStart, logEnd, encodingVersion;
  /* The cursor, and whether the network has a change that the cursor was not told of. */
  byte position;
  bool isInSpan = true, isInstalled, isPending, isChanged;
  /* The delta in flight removes the entries of deletes, and then adds those of puts. */
  byte deletes, puts;
  byte installed = FIRST_CONTENT
};
Network networks[2];

bool hasNetwork1[MAX_VERSION + 1] = true;
/* tableVersion is the highest that the switch has applied. */
byte publishedVersion, sentVersion, tableVersion, appliedVersion, awaitedVersion, faultCount;
bool isRequested, isPublishing;
mtype stream = Closed;
/* Temporaries, which are 0 between steps. */
byte step, changedEntries, networkIndex, base;

inline addUpdates(network, firstVersion) {
  for (step : firstVersion + 1 .. network.logEnd) {
    changedEntries = network.contents[step] ^ network.contents[step - 1];
    network.deletes = network.deletes | changedEntries;
    network.puts = (network.puts & ~changedEntries) | (network.contents[step] & changedEntries)
  }
  step = 0; changedEntries = 0
}

inline addRemoval(network) { network.deletes = 7; network.puts = 0 }

inline addSegment(network) {
  network.encodingVersion = (network.encodingVersion < network.logStart -> network.logEnd : network.encodingVersion);
  network.puts = network.contents[network.encodingVersion];
#ifndef DESIGN_JOIN_WITHOUT_LOG
  addUpdates(network, network.encodingVersion)
#endif
}

inline replaceSegment(network) {
#ifndef NO_REMOVAL_BEFORE_REPLACEMENT
  addRemoval(network);
#endif
  addSegment(network)
}

inline moveCursor(network) {
  network.isInstalled = network.isInSpan; network.isPending = false;
  network.position = (network.isInSpan -> network.logEnd : 0)
}

inline notifyCursors() {
  for (networkIndex : 0 .. 1) {
    networks[networkIndex].isPending = networks[networkIndex].isPending || networks[networkIndex].isChanged;
    isRequested = isRequested || networks[networkIndex].isChanged;
    networks[networkIndex].isChanged = false
  }
  networkIndex = 0
}

inline cutLog(network) {
  if
  :: network.isPending ->
     if
     :: !network.isInSpan -> addRemoval(network)
     :: network.isInSpan && !network.isInstalled -> addSegment(network)
     :: network.isInSpan && network.isInstalled && network.position >= network.logStart -> addUpdates(network, network.position)
#ifdef DESIGN_START_AT_OLDEST_RETAINED
     :: else -> addUpdates(network, network.logStart)
#else
     :: else -> replaceSegment(network)
#endif
     fi;
     moveCursor(network)
  :: else
  fi
}

/* base is the latest retained position with the installed content, or MAX_VERSION + 1. */
inline resyncSegment(network) {
  base = MAX_VERSION + 1;
#ifdef DESIGN_POSITION_FROM_ACKNOWLEDGMENT
  base = (appliedVersion >= network.logStart -> appliedVersion : base);
#else
  for (step : network.logStart .. network.logEnd) { base = (network.contents[step] == network.installed -> step : base) }
#endif
  if
  :: !network.isInSpan -> addRemoval(network)
  :: network.isInSpan && network.installed == 0 -> addSegment(network)
  :: network.isInSpan && network.installed != 0 && base <= MAX_VERSION ->
#ifdef DESIGN_DIGEST_ACKNOWLEDGES
     appliedVersion = getMax(appliedVersion, base);
#endif
     addUpdates(network, base)
  :: else -> replaceSegment(network)
  fi;
  moveCursor(network); network.isChanged = false; base = 0; step = 0
}

inline closeStream() {
  stream = Closed; sentVersion = 0; isRequested = false;
  for (networkIndex : 0 .. 1) {
    networks[networkIndex].deletes = 0; networks[networkIndex].puts = 0; networks[networkIndex].position = 0;
    networks[networkIndex].isInstalled = false; networks[networkIndex].isPending = false; networks[networkIndex].isChanged = false
  }
  networkIndex = 0
}

inline appendUpdate(network, toggledEntries, isAffected) {
  network.logEnd++;
  network.contents[network.logEnd] = network.contents[network.logEnd - 1] ^ toggledEntries;
  awaitedVersion = (isAffected && network.isInSpan -> network.logEnd : awaitedVersion);
#ifdef DESIGN_EMPTY_UPDATE_NOTIFIES_NOBODY
  network.isChanged = network.isChanged || toggledEntries != 0 && network.isInSpan && stream != Closed
#else
  network.isChanged = network.isChanged || isAffected && network.isInSpan && stream != Closed
#endif
}

inline changeNetwork(network) {
  if
  :: appendUpdate(network, 0, false)
  :: appendUpdate(network, 0, true)
  :: appendUpdate(network, 1, true)
  :: appendUpdate(network, 2, true)
  fi
}

inline toggleSpan(network) {
  network.isInSpan = !network.isInSpan; awaitedVersion = network.logEnd;
#ifdef DESIGN_REJOIN_AS_ADDITION
  network.isInstalled = network.isInstalled && !network.isInSpan;
#endif
  network.isPending = stream != Closed; isRequested = stream != Closed
}

#ifdef DESIGN_CUT_WITHIN_TRANSACTION
#define canCut true
#else
#define canCut (!isPublishing)
#endif

active proctype Reconciler() {
end:
  do
  :: d_step { !isPublishing && (networks[0].isChanged || networks[1].isChanged) -> notifyCursors() }
  :: d_step { stream == Closed && !isPublishing ->
       printf("> resync to version %d\n", publishedVersion);
       resyncSegment(networks[0]); resyncSegment(networks[1]);
       checkProperty(AppliedIsLowerBound, tableVersion >= appliedVersion);
       stream = Delta; sentVersion = publishedVersion }
  :: d_step { stream == Idle && isRequested && canCut ->
       printf("> cut at version %d\n", publishedVersion);
#ifndef DESIGN_CUT_BEFORE_NOTIFICATION
       notifyCursors();
#endif
       cutLog(networks[0]); cutLog(networks[1]);
       stream = Delta; sentVersion = publishedVersion; isRequested = false }
  :: d_step { stream == Delta ->
       for (networkIndex : 0 .. 1) {
         networks[networkIndex].installed = (networks[networkIndex].installed & ~networks[networkIndex].deletes) | networks[networkIndex].puts;
         networks[networkIndex].deletes = 0; networks[networkIndex].puts = 0
       }
       printf("> switch applies version %d: %d, %d\n", sentVersion, networks[0].installed, networks[1].installed);
       checkProperty(TableIsCommitted, networks[0].installed == networks[0].contents[sentVersion] &&
         networks[1].installed == (hasNetwork1[sentVersion] -> networks[1].contents[sentVersion] : 0));
       networkIndex = 0; tableVersion = sentVersion; stream = Acknowledgment }
  :: d_step { stream == Acknowledgment -> appliedVersion = getMax(appliedVersion, sentVersion); stream = Idle }
  od
}

active proctype Environment() {
  do
  :: atomic { publishedVersion < MAX_VERSION -> isPublishing = true; changeNetwork(networks[0]) };
     atomic {
       changeNetwork(networks[1]);
       if
       :: toggleSpan(networks[1])
       :: skip
       fi;
       publishedVersion++; hasNetwork1[publishedVersion] = networks[1].isInSpan; isPublishing = false;
       printf("> publish version %d: %d, %d, in span of network 1: %d\n", publishedVersion,
         networks[0].contents[publishedVersion], networks[1].contents[publishedVersion], networks[1].isInSpan) }
  :: d_step { networks[1].logStart < publishedVersion -> networks[1].logStart++; printf("> trim the log of network 1\n") }
  :: atomic { faultCount < MAX_FAULTS ->
       faultCount++; closeStream();
       if
       :: printf("> the stream closes\n")
       :: printf("> the replica loses its logs\n"); networks[0].logStart = publishedVersion; networks[1].logStart = publishedVersion
       :: printf("> the switch loses its table\n"); networks[0].installed = 0; networks[1].installed = 0
       :: printf("> the store is rolled back\n"); networks[0].installed = FIRST_CONTENT; networks[1].installed = FIRST_CONTENT
       fi }
  :: true -> break
  od;
  timeout ->
  printf("> final state: awaited=%d applied=%d\n", awaitedVersion, appliedVersion);
  checkProperty(Converges, appliedVersion >= awaitedVersion)
}
