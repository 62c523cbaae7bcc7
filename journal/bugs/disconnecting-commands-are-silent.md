# disconnecting-commands-are-silent

`tenant delete` and `host fence` disconnected running VMs without a warning.

- **Status:** fixed
- **Found by:** a review of operators' tasks.
- **Symptom:** A mistyped name stopped another customer's traffic at once.
- **Cause:** The commands sent their operation without reading what it affects.
- **Fix:** They print the number of ports, and ask if both standard input and standard error are terminals, unless `--yes` is set.
- **Cost:** One read, for at most 1 s, because a fence is urgent.
- **Test:** `TestDisconnectingPortsNeedsConfirmationOnlyOnTerminal`.
