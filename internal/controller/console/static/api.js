// Calls to the HTTPS API. The token is kept in session storage, which ends with the browser tab.

const TOKEN_KEY = "fabric-token";
const TIMEOUT_MS = 15000;

/** An error response of the API. */
export class ApiError extends Error {
  /** @param {{status: number, detail: string}} problem */
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? "";
}

/** @param {string} token An empty token signs out. */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/**
 * Sends a GET request, or a POST request if there is a body.
 * @template Result
 * @param {string[]} path The components after /v1/.
 * @param {object} [body]
 * @param {Record<string, string>} [query]
 * @returns {Promise<Result>}
 */
export async function callApi(path, body, query) {
  const response = await fetch(`/v1/${path.map(encodeURIComponent).join("/")}${query ? `?${new URLSearchParams(query)}` : ""}`, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${getToken()}` },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  const result = await response.json();
  if (!response.ok) {
    throw new ApiError(result);
  }
  return result;
}

/**
 * Returns one page of a list.
 * @template Item
 * @param {string[]} path
 * @param {Record<string, string>} [query]
 * @returns {Promise<{items: Item[], next?: string}>}
 */
export function listPage(path, query) {
  return callApi(path, undefined, query);
}

/**
 * Returns all pages of a list.
 * @template Item
 * @param {string[]} path
 * @returns {Promise<Item[]>}
 */
export async function listItems(path) {
  /** @type {{items: Item[], next?: string}} */
  let page = await listPage(path);
  let { items } = page;
  while (page.next) {
    page = await listPage(path, { after: page.next });
    items = items.concat(page.items);
  }
  return items;
}
