/*
 * The index of pending versions (internal/controller/enforcement/pending) for one network and two hosts. Every version changes the
 * network. Host 0 is in its span and may leave, and host 1 may join. The applier queues each version for the index. The index applies
 * the queue and scans the span under its mutex, while hosts acknowledge without it. A reader asks about a version that it has seen.
 * The replica may load a snapshot whose history has lost every version, and then fetches pages from a peer that has them all.
 *
 *   pass
 *   fail EnforcedHolds -DDESIGN_QUEUE_AFTER_UNLOCK
 *   fail EnforcedHolds -DNO_QUEUE_BEFORE_READ
 *   fail EnforcedHolds -DNO_VERSION_CAP
 *   fail EnforcedHolds -DNO_COMPLETE_AFTER
 *   fail EnforcedHolds -DDESIGN_MERGE_ANY_PAGE
 *   fail LogEmpties -DNO_SECOND_CHECK
 */
#include "property.h"
#define MAX_VERSION 3
#define NEVER 9

mtype = { EnforcedHolds, LogEmpties };

/* The replicated state, and the versions that its applier has queued for the index. */
byte stateVersion, queuedVersion, joinedAt[2] = NEVER, leftAt[2] = NEVER;
byte appliedVersion[2];
bool isWatched[2], isWoken, hasSnapshot;

/* The index. It knows the ends of the intervals up to indexVersion. */
byte indexVersion, completedVersion, targetVersion, minVersion, completeAfter;
byte blocker = NEVER;
bool isLogged[MAX_VERSION + 1];

#define getMin(a, b) ((a) < (b) -> (a) : (b))
#define lacks(host, version, knownVersion) (joinedAt[host] <= getMin(version, knownVersion) && \
  appliedVersion[host] < (leftAt[host] <= knownVersion -> getMin(version, leftAt[host]) : version))
#define isPending(version, knownVersion) (lacks(0, version, knownVersion) || lacks(1, version, knownVersion))
#define getTarget() (isLogged[1] -> 1 : (isLogged[2] -> 2 : (isLogged[3] -> 3 : 0)))

active proctype Applier() {
  joinedAt[0] = 1;
end:
  do
  :: atomic {
       stateVersion < MAX_VERSION && queuedVersion == stateVersion ->
       stateVersion++;
       if
       :: joinedAt[1] == NEVER -> joinedAt[1] = stateVersion
       :: leftAt[0] == NEVER && stateVersion > 1 -> leftAt[0] = stateVersion
       :: skip
       fi;
       printf("> version %d is visible: host 0 left at %d, host 1 joined at %d\n", stateVersion, leftAt[0], joinedAt[1]);
#ifndef DESIGN_QUEUE_AFTER_UNLOCK
       queuedVersion = stateVersion
#endif
     }
  :: d_step { queuedVersion < stateVersion -> queuedVersion = stateVersion }
  od
}

active [2] proctype Host() {
  byte host = _pid - 1;
end:
  do
  :: d_step { appliedVersion[host] < stateVersion -> appliedVersion[host]++; printf("> host %d acknowledges %d\n", host, appliedVersion[host]) };
     d_step { isWoken = isWoken || isWatched[host]; isWatched[host] = false }
  od
}

inline releaseChanges() {
  d_step { for (version : 1 .. MAX_VERSION) { isLogged[version] = isLogged[version] && version > completedVersion }; version = 0 }
}

inline applyQueue() {
  d_step {
    do
    :: indexVersion < queuedVersion -> indexVersion++; isLogged[indexVersion] = indexVersion > completedVersion
    :: else -> break
    od;
    isWoken = false
  }
}

/* Each step reads one host, so acknowledgments interleave with a pass. */
inline runScan() {
  do
  :: releaseChanges();
     if
     :: getTarget() == 0 -> blocker = NEVER; break
     :: d_step { getTarget() != 0 && blocker != NEVER && getTarget() == targetVersion -> host = blocker }
     :: d_step {
          getTarget() != 0 && (blocker == NEVER || getTarget() != targetVersion) -> host = 0; targetVersion = getTarget();
#ifdef NO_VERSION_CAP
          minVersion = MAX_VERSION
#else
          minVersion = indexVersion
#endif
        }
     fi;
     do
     :: host == 2 -> break
     :: host < 2 && lacks(host, targetVersion, indexVersion) ->
        d_step { blocker = host; isWatched[host] = true };
#ifdef NO_SECOND_CHECK
        break
#else
        if
        :: lacks(host, targetVersion, indexVersion) -> break
        :: else
        fi
#endif
     :: d_step {
          host < 2 && !lacks(host, targetVersion, indexVersion) ->
          if
          :: joinedAt[host] <= indexVersion && (leftAt[host] > indexVersion || appliedVersion[host] < leftAt[host]) ->
             minVersion = getMin(minVersion, getMax(getMax(appliedVersion[host], joinedAt[host] - 1), targetVersion))
          :: else
          fi;
          host++
        }
     od;
     if
     :: host < 2 -> break
     :: else -> d_step { blocker = NEVER; completedVersion = minVersion; printf("> the scan completes %d\n", completedVersion) }
     fi
  od;
  host = 0
}

/* The holder of the index's mutex: its runner, a reader, a snapshot or a page. */
active proctype Index() {
  byte host, version, asked;
end:
  do
  :: indexVersion < queuedVersion || isWoken -> applyQueue(); runScan()
  :: atomic { stateVersion > 0 && asked == 0 -> select (asked : 1 .. stateVersion) };
#ifndef NO_QUEUE_BEFORE_READ
     applyQueue(); runScan();
#endif
     d_step {
       if
       :: completeAfter < asked && asked <= indexVersion && !isLogged[asked] || asked <= completedVersion || !isPending(asked, indexVersion) ->
          printf("> the reader is told that %d is enforced\n", asked);
          checkProperty(EnforcedHolds, !isPending(asked, MAX_VERSION))
       :: else
       fi;
       asked = NEVER
     }
  :: d_step {
       !hasSnapshot && queuedVersion > 0 -> hasSnapshot = true; printf("> a snapshot of %d is loaded\n", queuedVersion);
       indexVersion = queuedVersion; completedVersion = 0; blocker = NEVER;
       for (version : 1 .. MAX_VERSION) { isLogged[version] = false }; version = 0;
#ifndef NO_COMPLETE_AFTER
       completeAfter = indexVersion
#endif
     }
  :: atomic {
       completeAfter > 0 ->
#ifdef DESIGN_MERGE_ANY_PAGE
       select (version : 1 .. completeAfter);
#else
       version = completeAfter;
#endif
       printf("> the page of version %d is merged\n", version);
       isLogged[version] = version > completedVersion && isPending(version, MAX_VERSION); completeAfter = version - 1; version = 0
     };
     runScan()
  :: timeout -> checkProperty(LogEmpties, getTarget() == 0); break
  od
}
