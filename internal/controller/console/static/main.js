// Sign-in, navigation and periodic refresh. A page's address is #/COLLECTION/NAME/PART/NAME?QUERY.

import { ApiError, callApi } from "./api.js";
import { createElement, createField, createForm, createNote, createSection, getAddress } from "./dom.js";
import { formatError, formatTime } from "./format.js";
import { loadHistory, loadVersion } from "./history.js";
import { loadHost, loadHosts } from "./hosts.js";
import { loadOutside } from "./outside.js";
import { loadOverview } from "./overview.js";
import { patchChildren } from "./patch.js";
import { loadPolicy } from "./policy.js";
import { loadPort } from "./ports.js";
import { loadNetwork } from "./rules.js";
import { loadSearch } from "./search.js";
import { claimHistoryEntry, eraseForeignHistoryEntry, getToken, setToken } from "./session.js";
import { loadTenants } from "./tenants.js";
import { loadTrace } from "./trace.js";
import { loadAllUsage, loadTenantUsage } from "./usage.js";

const REFRESH_INTERVAL_MS = 2000;
/** Content that no refresh has confirmed for this long is marked as outdated. */
const MAX_CONTENT_AGE_MS = 5000;

/** @type {Map<string, PageLoader>} */
const PAGES = new Map([
  ["overview", loadOverview],
  ["hosts", loadHosts],
  ["hosts/NAME", loadHost],
  ["tenants", loadTenants],
  ["tenants/NAME", loadPolicy],
  ["tenants/NAME/networks/NAME", loadNetwork],
  ["tenants/NAME/ports/NAME", loadPort],
  ["tenants/NAME/usage", loadTenantUsage],
  ["policy", (request) => loadPolicy({ ...request, name: request.identity.tenant ?? "" })],
  ["outside", loadOutside],
  ["usage", (request) => request.identity.tenant ? loadTenantUsage({ ...request, name: request.identity.tenant }) : loadAllUsage(request)],
  ["history", loadHistory],
  ["history/NAME", loadVersion],
  ["search", loadSearch],
  ["trace", loadTrace],
]);

const [navigation, search, session, alert, main] =
  ["navigation", "search", "session", "alert", "page"].map((id) => /** @type {HTMLElement} */ (document.getElementById(id)));

/** Identifies the latest call of showPage. The results of earlier calls are discarded. */
let latestRenderId = 0;
let refreshTimer = 0;
let expiryTimer = 0;
/**
 * When the content of main was requested. It is undefined if main has no content of the current address.
 * @type {Date | undefined}
 */
let contentTime;
/**
 * The view of the current address, and the function that returns its content from the last answers.
 * @type {{view?: ViewState, render?: PageRenderer}}
 */
let current = {};

/** @param {string} token */
function changeToken(token) {
  setToken(token);
  for (const element of [navigation, search, session]) {
    element.replaceChildren();
  }
  openPage();
}

function openPage() {
  eraseForeignHistoryEntry();
  clearTimeout(expiryTimer);
  contentTime = undefined;
  alert.textContent = "";
  main.classList.remove("outdated");
  main.replaceChildren(createElement("p", { role: "status", class: "note" }, "Loading…"));
  /** @type {ViewState} */
  const view = {
    tables: {},
    parts: {},
    redraw: () => current.view === view && current.render && patchChildren(main, current.render()),
    refresh: () => showPage(view),
  };
  current = { view };
  showPage(view);
}

/** @param {string} errorMessage */
function showSignIn(errorMessage) {
  const input = createElement("input", { name: "token", type: "password", required: "", pattern: "[ -~]+" });
  const section = createSection("Sign in",
    createForm("Sign in", [createField("API token", input)], (values) => changeToken(values.token)),
    createNote("Use an administrator, read-only or tenant token. It stays in this browser tab."));
  section.id = "sign-in";
  for (const element of [navigation, search, session]) {
    element.replaceChildren();
  }
  alert.textContent = errorMessage;
  clearTimeout(expiryTimer);
  current.render = undefined;
  main.classList.remove("outdated");
  main.replaceChildren(section);
  input.focus();
}

/**
 * Shows the navigation for identity, and returns the collection that is selected in it.
 * @param {Identity} identity
 * @param {string} requestedCollection
 */
function showHeader(identity, requestedCollection) {
  const collections = [...identity.tenant ? ["policy"] : ["overview", "hosts", "tenants", "outside"], "usage", "history", "trace"];
  const selected = requestedCollection || collections[0];
  patchChildren(navigation, collections.map((collection) =>
    createElement("a", { href: `#/${collection}`, "aria-current": collection === selected ? "page" : "false" }, collection)));
  const input = createElement("input", { name: "query", required: "", "aria-label": "Search", placeholder: "Name, IP, MAC, device or label" });
  patchChildren(search, [createForm("Search", [input], (values) => location.hash = getAddress(["search"], values))]);
  const signOutButton = createElement("button", {}, "Sign out");
  signOutButton.onclick = () => changeToken("");
  patchChildren(session, [`${identity.name} (${identity.role})`, signOutButton]);
  return selected;
}

/** @param {Date} requestTime */
function markCurrent(requestTime) {
  contentTime = requestTime;
  alert.textContent = "";
  main.classList.remove("outdated");
  clearTimeout(expiryTimer);
  expiryTimer = setTimeout(() => markOutdated("The page has not been refreshed."), MAX_CONTENT_AGE_MS);
}

/** @param {string} cause */
function markOutdated(cause) {
  clearTimeout(expiryTimer);
  main.classList.add("outdated");
  alert.textContent = contentTime ? `This page is from ${formatTime(contentTime)} and may be outdated. ${cause}` : cause;
  if (!contentTime) {
    main.replaceChildren();
  }
}

/** @param {ViewState} view */
async function showPage(view) {
  const renderId = ++latestRenderId;
  clearTimeout(refreshTimer);
  if (!getToken()) {
    showSignIn("");
    return;
  }
  try {
    const requestTime = new Date();
    const [path, query] = location.hash.split("?");
    const [, collection = "", name = "", part = "", partName = ""] = path.split("/").map(decodeURIComponent);
    /** @type {Identity} */
    const identity = await callApi(["identity"]);
    if (renderId !== latestRenderId) {
      return;
    }
    claimHistoryEntry();
    const loadPage = PAGES.get([showHeader(identity, collection), name && "NAME", part, partName && "NAME"].filter(Boolean).join("/"));
    if (!loadPage) {
      throw new Error(`There is no page ${path}.`);
    }
    const render = await loadPage({ identity, name, partName, query: new URLSearchParams(query), view });
    if (renderId === latestRenderId) {
      current.render = render;
      view.redraw();
      markCurrent(requestTime);
    }
  } catch (error) {
    if (renderId === latestRenderId) {
      showError(error);
    }
  }
  if (renderId === latestRenderId && getToken()) {
    // A hidden tab gets no animation frames, so it stops polling.
    refreshTimer = setTimeout(() => requestAnimationFrame(() => renderId === latestRenderId && showPage(view)), REFRESH_INTERVAL_MS);
  }
}

/** @param {unknown} error */
function showError(error) {
  const isSigningIn = !session.hasChildNodes();
  if (error instanceof ApiError && (error.status === 401 || error.status === 403 && isSigningIn)) {
    setToken("");
    eraseForeignHistoryEntry(); // A mistyped token has claimed none, and so keeps a shared link.
    showSignIn(formatError(error));
    return;
  }
  if (isSigningIn && !(error instanceof URIError)) {
    // Without a quorum, an unknown token gets 503. The token is retried, and the user can replace it meanwhile.
    const message = `The token could not be verified: ${formatError(error)}`;
    if (document.getElementById("sign-in")) {
      alert.textContent = message; // A new form would discard the input.
    } else {
      showSignIn(message);
    }
    return;
  }
  markOutdated(formatError(error));
}

addEventListener("hashchange", () => {
  if (getToken() && session.hasChildNodes() && !history.state) {
    claimHistoryEntry(); // The user may leave before the page has loaded.
  }
  openPage();
});
// The browser may restore a whole page that an earlier user left.
addEventListener("pageshow", (event) => event.persisted && location.reload());
openPage();
