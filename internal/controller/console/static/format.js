const countFormat = new Intl.NumberFormat("en");
const roundedFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
/** This locale has the order of ISO 8601. */
const dateTimeFormat = new Intl.DateTimeFormat("sv-SE", { dateStyle: "short", timeStyle: "medium" });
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
  return milliseconds < 1000 ? `${roundedFormat.format(milliseconds)} ms` : `${roundedFormat.format(milliseconds / 1000)} s`;
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1) / 0.9995) / 3), units.length - 1);
  return `${roundedFormat.format(byteCount / 1000 ** exponent)} ${units[exponent]}`;
}

/** @param {Date} time */
export function formatTime(time) {
  return time.toLocaleTimeString("en-GB");
}

/** @param {string} [text] A time of the API. It is shown in the browser's time zone. */
export function formatDateTime(text) {
  return text ? dateTimeFormat.format(new Date(text)) : "";
}
