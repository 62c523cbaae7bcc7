# unknown-network-filter-lists-nothing

`rule list --network TYPO` printed an empty list.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** Exit code 0, whereas the API answers 404.
- **Cause:** The command filters on the client.
- **Fix:** If nothing matches, it reads the network, and fails if that does not exist. The same holds for ports and groups.
- **Cost:** One more request for an empty list.
- **Test:** `TestFilterByUnknownNetworkFails`: no error.
