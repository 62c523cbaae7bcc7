/*
 * Resyncs that share differences (internal/controller/resync). A segment has three keys, and a state is the bit set of its present
 * keys, which also stands for its digest. Three switches start with one state. The replica has restarted, so its log begins at a
 * later one, and the segment keeps changing. Switch 0 may answer a comparison wrongly, or never.
 *
 * Properties:
 *   ReachesTarget  A difference leads to the session's target, unless a wrong answer has produced it.
 *   Recovers       A correct switch rejects at most one resync.
 *   NotBlocked     Each correct switch is synchronized in the end.
 *
 *   pass
 *   fail ReachesTarget -DDESIGN_IGNORE_LATER_UPDATES
 *   fail ReachesTarget -DDESIGN_USE_LATER_TARGET
 *   fail ReachesTarget -DDESIGN_IGNORE_REVERTED_KEYS
 *   fail Recovers -DNO_BYPASS_AFTER_MISMATCH
 *   fail NotBlocked -DNO_CLAIM_TIMEOUT
 */
#include "property.h"
#define SWITCH_COUNT 3
#define MAX_VERSION 2
#define INSTALLED 1

mtype = { ReachesTarget, Recovers, NotBlocked };
mtype = { Disconnected, Attached, Comparing, Synchronized, Silent };

byte states[MAX_VERSION + 1], version;
typedef Session { mtype phase = Disconnected; byte target, rejectionCount };
Session sessions[SWITCH_COUNT];
/* The cached difference writes cachedKeys with their values in cachedResult. */
bool isCached, isCacheWrong, isClaimed;
byte cachedKeys, cachedResult, cachedVersion;

#define self sessions[_pid]
#define applyUpdate(state, keys, values) ((state) & ~(keys) | (values) & (keys))
#define isInLog(first) (first <= self.target && states[first] == cachedResult)
#define getChangedKeys(step) (step < self.target -> states[step] ^ states[step + 1] : 0)
#define getKeysBetween(step) (step >= self.target && step < cachedVersion -> states[step] ^ states[step + 1] : 0)
#ifdef DESIGN_USE_LATER_TARGET
#define isResultInLog true
#else
#define isResultInLog (isInLog(0) || isInLog(1) || isInLog(2))
#endif
#ifdef DESIGN_IGNORE_LATER_UPDATES
#define laterKeys 0
#else
#define laterKeys (isInLog(2) -> 0 : (isInLog(1) -> getChangedKeys(1) : getChangedKeys(0) | getChangedKeys(1)))
#endif
#ifdef NO_BYPASS_AFTER_MISMATCH
#define sharesDifferences true
#else
#define sharesDifferences (self.rejectionCount == 0)
#endif
#define usesCache (isCached && sharesDifferences && isResultInLog)

inline finishResync(isExempt) {
  if
  :: table == states[self.target] -> self.phase = Synchronized
  :: else ->
     printf("> switch %d rejects the resync\n", _pid);
     checkProperty(ReachesTarget, isExempt);
     checkProperty(Recovers, self.rejectionCount == 0);
     self.rejectionCount = 1; self.phase = Disconnected
  fi;
  table = 0
}

inline storeDifference(keys) {
  isCached = true; cachedKeys = keys; cachedResult = states[self.target]; cachedVersion = self.target; isClaimed = false;
  isCacheWrong = (cachedKeys != (INSTALLED ^ cachedResult));
  printf("> switch %d has compared with version %d, isCacheWrong=%d\n", _pid, self.target, isCacheWrong)
}

active [SWITCH_COUNT] proctype Switch() {
  byte table;
  states[0] != 0;
end:
  do
  :: d_step { self.phase == Disconnected -> self.phase = Attached; self.target = version }
  :: d_step { self.phase == Attached && usesCache ->
       printf("> switch %d with target %d gets the shared difference\n", _pid, self.target);
       table = applyUpdate(applyUpdate(INSTALLED, cachedKeys, cachedResult), laterKeys, states[self.target]);
       finishResync(isCacheWrong) }
  :: d_step { self.phase == Attached && isCached && sharesDifferences && cachedVersion > self.target ->
       printf("> switch %d with target %d uses the keys of the difference to version %d\n", _pid, self.target, cachedVersion);
#ifndef DESIGN_IGNORE_REVERTED_KEYS
       cachedKeys = cachedKeys | getKeysBetween(0) | getKeysBetween(1);
#endif
       cachedResult = states[self.target]; cachedVersion = self.target;
       table = applyUpdate(INSTALLED, cachedKeys, cachedResult); finishResync(isCacheWrong) }
#ifdef NO_CLAIM_TIMEOUT
  :: d_step { self.phase == Attached && !usesCache && (!isClaimed || !sharesDifferences) -> isClaimed = true; self.phase = Comparing }
#else
  :: d_step { self.phase == Attached && !usesCache -> isClaimed = true; self.phase = Comparing }
#endif
  :: d_step { self.phase == Comparing -> storeDifference(INSTALLED ^ states[self.target]);
       table = applyUpdate(INSTALLED, cachedKeys, cachedResult); finishResync(false) }
  :: d_step { self.phase == Comparing && _pid == 0 -> storeDifference(0); self.phase = Synchronized }
  :: d_step { self.phase == Comparing && _pid == 0 -> printf("> switch 0 is silent\n"); self.phase = Silent }
  od
}

active proctype Controller() {
  states[0] = 2;
end:
  do
  :: d_step { version < MAX_VERSION -> version++; states[version] = states[version - 1] ^ 1 }
  :: d_step { version < MAX_VERSION -> version++; states[version] = states[version - 1] ^ 2 }
  :: d_step { version < MAX_VERSION -> version++; states[version] = states[version - 1] ^ 4 }
  :: atomic { timeout -> checkProperty(NotBlocked, sessions[1].phase == Synchronized && sessions[2].phase == Synchronized); break }
  od
}
