# flags-drop-values-silently

Repeated flags and lists of several lines lost values without an error.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** `transaction -f a -f b` ignored a, and `--ports 22 --ports 3389` denied one port.
- **Cause:** pflag keeps the last value of a scalar, and reads one CSV record of a list.
- **Fix:** `daemon.Main` wraps every flag of every program. A second, different value of a scalar is an error, and so is a line break within a list. An equal value is accepted, because shell completion parses twice.
- **Cost:** A command line can no longer override an earlier flag, except `--timeout` and `--output` of `fabricctl`, which wrappers set, the switch's `--connection-file`, which the unit sets, and the `--seed` of the lab's schedules.
- **Test:** `TestFlagsAreNeitherDroppedNorMisread`: 11 of its cases failed with the checks disabled.
