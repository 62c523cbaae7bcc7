// Sign-in, navigation and periodic refresh. A page's address is #/COLLECTION/NAME?QUERY.

import { ApiError, callApi, getToken, setToken } from "./api.js";
import { createElement, createField, createForm, createNote, createSection } from "./dom.js";
import { formatError } from "./format.js";
import { renderHost, renderHosts } from "./hosts.js";
import { renderOverview } from "./overview.js";
import { renderTenant, renderTenants } from "./tenants.js";
import { renderTrace } from "./trace.js";

const REFRESH_INTERVAL_MS = 2000;

/** @type {Map<string, ConsolePage>} */
const PAGES = new Map([
  ["overview", { render: renderOverview, refreshes: true }],
  ["hosts", { render: renderHosts, refreshes: true }],
  ["hosts/NAME", { render: renderHost }],
  ["tenants", { render: renderTenants }],
  ["tenants/NAME", { render: renderTenant }],
  ["policy", { render: (request) => renderTenant({ ...request, name: request.identity.tenant ?? "" }) }],
  ["trace", { render: renderTrace }],
]);

const [navigation, session, alert, main] =
  ["navigation", "session", "alert", "page"].map((id) => /** @type {HTMLElement} */ (document.getElementById(id)));

/** Identifies the latest call of showPage. The results of earlier calls are discarded. */
let latestRenderId = 0;
let refreshTimer = 0;

/** @param {string} token */
function changeToken(token) {
  setToken(token);
  showPage();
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
  main.replaceChildren(section);
  delete main.dataset.location;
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

async function showPage() {
  const renderId = ++latestRenderId;
  clearTimeout(refreshTimer);
  if (!getToken()) {
    showSignIn("");
    return;
  }
  const address = location.hash;
  let page;
  try {
    const [path, query] = address.split("?");
    const [, collection = "", name = ""] = path.split("/").map(decodeURIComponent);
    /** @type {Identity} */
    const identity = await callApi(["identity"]);
    if (renderId !== latestRenderId) {
      return;
    }
    page = PAGES.get(showHeader(identity, collection) + (name ? "/NAME" : ""));
    if (!page) {
      throw new Error(`There is no page ${path}.`);
    }
    const content = await page.render({ identity, name, query: new URLSearchParams(query) });
    if (renderId === latestRenderId) {
      alert.textContent = "";
      main.replaceChildren(...content);
      main.dataset.location = address;
    }
  } catch (error) {
    if (renderId === latestRenderId) {
      showError(error, address);
    }
  }
  if (renderId === latestRenderId && getToken() && (page?.refreshes || alert.textContent)) {
    // A hidden tab gets no animation frames, so it stops polling.
    refreshTimer = setTimeout(() => requestAnimationFrame(() => renderId === latestRenderId && showPage()), REFRESH_INTERVAL_MS);
  }
}

/**
 * @param {unknown} error
 * @param {string} address The page that failed. If it is displayed, its last content stays.
 */
function showError(error, address) {
  const isSigningIn = !session.hasChildNodes();
  if (error instanceof ApiError && (error.status === 401 || error.status === 403 && isSigningIn)) {
    setToken("");
    showSignIn(formatError(error));
    return;
  }
  alert.textContent = formatError(error);
  if (main.dataset.location !== address) {
    main.replaceChildren();
    main.dataset.location = address;
  }
}

addEventListener("hashchange", showPage);
showPage();
