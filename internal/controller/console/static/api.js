// Calls to the HTTPS API.

import { getToken } from "./session.js";

const TIMEOUT_MS = 15000;

/** An error response of the API. */
export class ApiError extends Error {
  /** @param {{status: number, detail: string}} problem */
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
  }
}

/**
 * Replaces the browser's text for a request without an answer.
 * @param {unknown} error
 * @returns {never}
 */
function explainFailure(error) {
  const isTimeout = error instanceof DOMException && error.name === "TimeoutError";
  throw new Error(`The replica at ${location.host} ${isTimeout ? `did not answer within ${TIMEOUT_MS / 1000} s` : "cannot be reached"}. `
    + "The console keeps trying, or open that of another replica.");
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
  }).catch(explainFailure);
  const result = await response.json().catch((error) => {
    if (error instanceof SyntaxError) {
      throw new Error(`${location.host} answered with status ${response.status} and no JSON. A proxy may not reach the replica.`);
    }
    return explainFailure(error);
  });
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
 * @param {Record<string, string>} [query]
 * @returns {Promise<Item[]>}
 */
export async function listItems(path, query) {
  /** @type {{items: Item[], next?: string}} */
  let page = await listPage(path, query);
  let { items } = page;
  while (page.next) {
    page = await listPage(path, { ...query, after: page.next });
    items = items.concat(page.items);
  }
  return items;
}
