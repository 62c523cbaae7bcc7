const countFormat = new Intl.NumberFormat("en");
const durationFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const nameCollator = new Intl.Collator("en", { numeric: true });

/**
 * Orders names so that port-2 precedes port-10. Only identical names are equal.
 * @param {string} a
 * @param {string} b
 */
export function compareNames(a, b) {
  return nameCollator.compare(a, b) || Number(a > b) - Number(a < b);
}

/** @param {Port} port */
export function formatAddresses(port) {
  return [port.ip, ...port.additional_ips ?? []].join(", ");
}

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
