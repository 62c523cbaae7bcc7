# undeliverable-reset-exhausts-connection-limit

Connections that a port had reset while they had no path or rule counted against its limit.

- **Status:** fixed
- **Found by:** an independent check of guest traffic.
- **Symptom:** When a disabled or unbound peer returned, or the port changed its address, it could open no connection for 24 hours.
- **Cause:** A dropped reset was not tracked, and the entries of a former address counted.
- **Fix:** The initiator's switch tracks its dropped resets, with the usual sequence checks, and the end of its dropped data, within 64 KiB
  of the last. The entries of a former address are exempt. A guest that sends no reset looks idle or half closed, and its entries resume:
  see disabled-port-resets-connection-limit.
- **Cost:** Three lookups for each TCP segment without a path. Once the entry has expired, the peer's segments get no second reset, so it times out.
- **Test:** `TestDroppedResetOfInitiatorClosesConnection` (the entry stayed open), `TestConnectionFromFormerAddressIsNotCounted` (refused).
