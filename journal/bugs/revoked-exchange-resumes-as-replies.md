# revoked-exchange-resumes-as-replies

After a revocation, the former initiator's datagrams pass as replies to those of the former responder.

- **Status:** limit
- **Remains:** A revoked exchange of another protocol than TCP resumes as replies if the rules allow the opposite direction, and its ports are equal or absent, the allowing rule has a port range, or its entry is gone.
- **Found by:** an independent check of the manual's caveats.
- **Symptom:** Both directions of an exchange between equal UDP ports pass once the responder has sent again.
- **Cause:** The responder's allowed packet opens a connection in the opposite direction.
- **Failed attempts:** Both ran on a connection table, where B sent 100 allowed requests between equal ports, 64 s apart, after the revocation.
  (1) A cut entry is never reversed. The expected failure then passes, but B gets 0 of 100 answers, because its requests keep the entry alive.
  (2) A reversed entry admits one reply per request. A revoked exchange whose ends alternate still passes 100 of 100 datagrams, and an allowed
  one with three datagrams per answer loses 200 of 300.
- **Why it cannot be fixed:** Two promises hold: (a) a revocation stops the initiator, and (b) an allowed connection gets its replies. Let A send
  to B, and let a revocation then leave only B to A allowed. In one history B answers, and A sends its next request, which (a) must drop. In
  another B sends a request between the same ports, and A answers, which (b) must pass. The tables, headers and times are the same in both, and
  the payloads may be encrypted, so any switch gives both the same verdict. A timer does not help: it breaks (b) until it expires, and (a) afterwards.
  Keeping an entry longer does not either, because both histories create the same one. The switch keeps (b), under which A sends only what it
  could send had its rule never existed. It keeps the exchange cut only where B's packet looks like an answer: it has different ports, and no rule
  names its destination port. Denying B to A as well cuts every exchange.
- **Test:** `TestRevokedExchangeWithEqualPortsStaysCut`, an expected failure. `TestMirroredUDPGetsRepliesAfterRevocation` has the second history.
