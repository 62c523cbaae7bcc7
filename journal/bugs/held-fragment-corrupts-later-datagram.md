# held-fragment-corrupts-later-datagram

A held fragment was spliced into a later datagram with the same IP id.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** A guest received the head of one datagram with the tail of another.
- **Cause:** A fragment whose first was lost waited for 30 s, and was released directly after the next first fragment with its id.
- **Fix:** It is dropped once 64 fragments of later datagrams between the same addresses have passed, as Linux does.
- **Cost:** A first fragment that is delayed further loses its datagram.
- **Test:** `TestFragmentWithoutItsFirstDoesNotJoinLaterDatagram` (the fragment was released).
