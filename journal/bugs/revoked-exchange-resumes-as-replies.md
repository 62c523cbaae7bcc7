# revoked-exchange-resumes-as-replies

After a revocation, the former initiator's datagrams pass as replies to those of the former responder.

- **Status:** open
- **Remains:** A revoked exchange of another protocol than TCP resumes as replies if the rules allow the opposite direction, and its ports are equal or absent, the allowing rule has a port range, or its entry is gone.
- **Found by:** an independent check of the manual's caveats.
- **Symptom:** Both directions of an exchange between equal UDP ports pass once the responder has sent again.
- **Cause:** The responder's allowed packet opens a connection in the opposite direction.
- **Why it cannot be fixed:** Let the rules allow only B to A. In one history B answers a request that A sent before the revocation, and A
  sends its next request. In another B sends a request, and A answers. The headers and tables are the same in both, and the second must pass.
  The switch keeps the exchange cut only where B's packet looks like an answer: it has different ports, and no rule names its destination port.
- **Test:** `TestRevokedExchangeWithEqualPortsStaysCut`, an expected failure. `TestMirroredUDPGetsRepliesAfterRevocation` has the second history.
