// Sign-in, navigation and periodic refresh. A page's address is #/COLLECTION/NAME?QUERY.

import { ApiError, callApi, getToken, setToken } from "./api.js";
import { createElement, createField, createForm, createNote, createSection } from "./dom.js";
import { formatError } from "./format.js";
import { renderHost, renderHosts } from "./hosts.js";
import { renderOverview } from "./overview.js";
import { renderTenant, renderTenants } from "./tenants.js";
import { renderTrace } from "./trace.js";

const REFRESH_INTERVAL_MS = 2000;
/** Content that no refresh has confirmed for this long is marked as outdated. */
const MAX_CONTENT_AGE_MS = 5000;

/** @type {Map<string, ConsolePage>} */
const PAGES = new Map([
  ["overview", { render: renderOverview }],
  ["hosts", { render: renderHosts }],
  ["hosts/NAME", { render: renderHost }],
  ["tenants", { render: renderTenants }],
  ["tenants/NAME", { render: renderTenant }],
  ["policy", { render: (request) => renderTenant({ ...request, name: request.identity.tenant ?? "" }) }],
  ["trace", { render: renderTrace, isStatic: true }],
]);

const [navigation, session, alert, main] =
  ["navigation", "session", "alert", "page"].map((id) => /** @type {HTMLElement} */ (document.getElementById(id)));

/** Identifies the latest call of showPage. The results of earlier calls are discarded. */
let latestRenderId = 0;
let refreshTimer = 0;
let expiryTimer = 0;
/**
 * When the replica last confirmed the content of main. It is undefined if main has no content of the current address.
 * @type {Date | undefined}
 */
let confirmationTime;
/** The token is from the sign-in form and has not been accepted yet. */
let isTokenUnconfirmed = false;

/** @param {string} token */
function changeToken(token) {
  setToken(token);
  isTokenUnconfirmed = true;
  openPage();
}

function openPage() {
  clearTimeout(expiryTimer);
  confirmationTime = undefined;
  main.replaceChildren();
  showPage({ tables: {} });
}

/** @param {string} errorMessage */
function showSignIn(errorMessage) {
  const input = createElement("input", { name: "token", type: "password", required: "", pattern: "[ -~]+", autocomplete: "off" });
  const section = createSection("Sign in",
    createForm("Sign in", [createField("API token", input)], (values) => changeToken(values.token)),
    createNote("Use an administrator, read-only or tenant token. It stays in this browser tab."));
  section.id = "sign-in";
  navigation.replaceChildren();
  session.replaceChildren();
  alert.textContent = errorMessage;
  clearTimeout(expiryTimer);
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
  const collections = identity.tenant ? ["policy", "trace"] : ["overview", "hosts", "tenants", "trace"];
  const selected = requestedCollection || collections[0];
  navigation.replaceChildren(...collections.map((collection) =>
    createElement("a", { href: `#/${collection}`, "aria-current": collection === selected ? "page" : "false" }, collection)));
  const signOutButton = createElement("button", {}, "Sign out");
  signOutButton.addEventListener("click", () => {
    history.replaceState(null, "", "#/");
    changeToken("");
  });
  session.replaceChildren(`${identity.name} (${identity.role})`, signOutButton);
  return selected;
}

/**
 * Replaces the content of main, and keeps the focus, the caret and the scroll positions of its tables.
 * @param {Content[]} content
 */
function replaceContent(content) {
  const focused = document.activeElement;
  const scrollPositions = [...main.querySelectorAll(".table")].map((table) => ({ left: table.scrollLeft, top: table.scrollTop }));
  main.replaceChildren(...content);
  main.querySelectorAll(".table").forEach((table, index) => table.scrollTo(scrollPositions[index]));
  if (focused instanceof HTMLInputElement) {
    const input = [...main.querySelectorAll("input")].find((candidate) => candidate.ariaLabel === focused.ariaLabel);
    input?.focus({ preventScroll: true });
    input?.setSelectionRange(focused.selectionStart, focused.selectionEnd);
  }
}

function markCurrent() {
  confirmationTime = new Date();
  alert.textContent = "";
  main.classList.remove("outdated");
  clearTimeout(expiryTimer);
  expiryTimer = setTimeout(() => markOutdated("The page has not been refreshed."), MAX_CONTENT_AGE_MS);
}

/** @param {string} cause */
function markOutdated(cause) {
  clearTimeout(expiryTimer);
  main.classList.add("outdated");
  const time = confirmationTime?.toLocaleTimeString("en-GB");
  alert.textContent = time ? `This page is from ${time} and may be outdated. ${cause}` : cause;
}

/** Reports whether the user has selected text in main, which a refresh would deselect. */
function hasSelectedText() {
  const selection = getSelection();
  return selection !== null && !selection.isCollapsed && main.contains(selection.anchorNode);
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
    const [path, query] = location.hash.split("?");
    const [, collection = "", name = ""] = path.split("/").map(decodeURIComponent);
    /** @type {Identity} */
    const identity = await callApi(["identity"]);
    if (renderId !== latestRenderId) {
      return;
    }
    isTokenUnconfirmed = false;
    const page = PAGES.get(showHeader(identity, collection) + (name ? "/NAME" : ""));
    if (!page) {
      throw new Error(`There is no page ${path}.`);
    }
    if (page.isStatic && confirmationTime) {
      markCurrent();
    } else if (!hasSelectedText()) {
      const content = await page.render({ identity, name, query: new URLSearchParams(query), view });
      if (renderId === latestRenderId) {
        replaceContent(content);
        markCurrent();
      }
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
    if (!isTokenUnconfirmed) {
      // The address holds names that the next user may not be allowed to read. A mistyped token keeps a shared link.
      history.replaceState(null, "", "#/");
    }
    setToken("");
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

addEventListener("hashchange", openPage);
openPage();
