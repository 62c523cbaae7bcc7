// The user's token, and the entries of the browser's history that belong to it. Session storage ends with the tab.

const TOKEN_KEY = "fabric-token";
const SESSION_KEY = "fabric-session";

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? "";
}

/** @param {string} token An empty token signs out. */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
  sessionStorage.setItem(SESSION_KEY, String(Math.random()));
}

/**
 * Marks the current entry as one of the signed-in user, and gives it address.
 * @param {string} address
 */
export function claimHistoryEntry(address = location.hash) {
  const session = sessionStorage.getItem(SESSION_KEY);
  if (history.state?.session !== session || address !== location.hash) {
    history.replaceState({ session }, "", address);
  }
}

/** Erases an address of an earlier user, which holds names that the next one may not be allowed to read. A shared link is no user's. */
export function eraseForeignHistoryEntry() {
  if (history.state?.session && history.state.session !== sessionStorage.getItem(SESSION_KEY)) {
    history.replaceState(null, "", "#/");
  }
}
