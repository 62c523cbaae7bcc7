const countFormat = new Intl.NumberFormat("en");
const durationFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

/** Orders names so that port-2 precedes port-10. */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** @param {number | null | undefined} value */
export function formatNumber(value) {
  return typeof value === "number" ? countFormat.format(value) : "unknown";
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  return milliseconds < 1000 ? `${durationFormat.format(milliseconds)} ms` : `${durationFormat.format(milliseconds / 1000)} s`;
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}
