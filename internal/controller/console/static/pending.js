// Parts of a page that wait for switches or for other replicas. They appear when they arrive, and their failure leaves the rest usable.

import { createElement, createNote } from "./dom.js";
import { formatError } from "./format.js";

/** A page waits this long for a part, which avoids a flicker. */
const PAGE_WAIT_MS = 300;
/** An answer whose request is older is no longer shown. */
const MAX_ANSWER_AGE_MS = 5000;

/**
 * Starts a request unless the previous one for key is running. A later call with another key gets none of its results.
 * @template Result
 * @param {ViewState} view
 * @param {string} key
 * @param {() => Promise<Result>} sendRequest
 * @returns {Promise<(render: (result: Result) => Content) => Content>} Renders the latest answer, or why there is none.
 */
export async function loadPart(view, key, sendRequest) {
  const part = view.parts[key] ??= { isRunning: false, requestTime: 0 };
  if (!part.isRunning) {
    const requestTime = Date.now();
    part.isRunning = true;
    const answered = sendRequest().then((result) => ({ result }), (error) => ({ error })).then((answer) => {
      // A failure is dated by its arrival, because a timeout is always old.
      Object.assign(part, { isRunning: false, answer, requestTime: "error" in answer ? Date.now() : requestTime });
      view.redraw();
    });
    await Promise.race([answered, new Promise((resolve) => setTimeout(resolve, PAGE_WAIT_MS))]);
  }
  return (render) => {
    if (!part.answer || Date.now() - part.requestTime > MAX_ANSWER_AGE_MS && part.isRunning) {
      return createElement("div", { role: "status" }, createNote("Waiting for an answer…"));
    }
    return "error" in part.answer ? createElement("p", { role: "alert" }, formatError(part.answer.error)) : render(/** @type {Result} */ (part.answer.result));
  };
}
