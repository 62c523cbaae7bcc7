# btrfs-power-loss-strands-replicas

After a power loss on btrfs, replicas and switches took their intact files for copies.

- **Status:** fixed
- **Found by:** an independent check of power losses, with Linux 5.10 in QEMU. Debian's 6.1.0-50 is not affected.
- **Symptom:** Each replica stayed `joining`, so every write got 503. The switch discarded its table.
- **Cause:** A file's identity includes its birth time. The log replay of older btrfs overwrites that for each recently synced file.
  This is inferred from the controls and from the fix's effect; the value itself was not printed.
- **Fix:** On btrfs, `preserveBirthTime` records the birth time and the file handle in the extended attribute `user.fabric.birth_time`,
  before any identity is stored. The record counts only for a file with that handle, so it does not count for a copy. Identities keep their
  values: those of a8ef4fa stay valid, and are protected from the first start of this release. That covers the replica's log and the
  table store. The id of a credentials directory uses the record only if the reported birth time is impossible, because a copy on
  another machine can have an equal handle. The power loss was not seen to change that id.
- **Rejected:** Hashing the generation instead of the birth time. After a downgrade, a8ef4fa would take every file for a copy.
- **Cost:** One attribute for each such file on btrfs. If it cannot be written, or the replay leaves a possible birth time on a credentials
  directory, the original still looks like a copy.
- **Test:** `TestIdentitySurvivesTheLogReplayOfBtrfs` and `TestDirectoryIDSurvivesTheLogReplayOfBtrfs`, which fail without the fix, and
  `TestCopiesAreDetectedOnBtrfs`. They simulate the file system. The QEMU scenario passed once with the replica and the switch on btrfs,
  and once with a power loss soon after an enrollment.
