// The charts of enforcement latency, with a logarithmic axis, and of usage.

import { createElement, createLegend, createNote, fillElement } from "./dom.js";
import { formatBytes, formatDateTime, formatDuration, formatTime } from "./format.js";

const WIDTH = 1200;
const HEIGHT = 230;
const PLOT = { left: 60, right: WIDTH - 30, top: 10, bottom: HEIGHT - 26 };
const TIME_TICK_COUNT = 6;
const MIN_TIME_RANGE_MS = 30000;
const MIN_LATENCY_MS = 0.1;
/** Samples further apart than this are not joined by a line. */
const MAX_GAP_MS = 1500;

/** @type {{field: "p50_ms" | "p99_ms", label: string, severity: Severity}[]} */
const SERIES = [
  { field: "p99_ms", label: "p99", severity: "warning" },
  { field: "p50_ms", label: "p50", severity: "info" },
];

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} children
 */
function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** @param {string} label */
function createChart(label) {
  return createShape("svg", { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": label });
}

/**
 * @param {number} y
 * @param {string} label
 */
function createGridLine(y, label) {
  return [createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }), createShape("text", { x: PLOT.left - 8, y: y + 4, "text-anchor": "end" }, label)];
}

/**
 * @param {number} x
 * @param {string} label
 */
function createTimeLabel(x, label) {
  return createShape("text", { x, y: HEIGHT - 6, "text-anchor": "middle" }, label);
}

/** @param {number} milliseconds */
function getExponent(milliseconds) {
  return Math.log10(Math.max(milliseconds, MIN_LATENCY_MS));
}

/** @param {LatencySample[]} samples Oldest first, each with at least one change. */
export function createLatencyChart(samples) {
  if (samples.length === 0) {
    return createNote("This replica has no sample. It keeps those of the last 10 minutes, and none from before its start.");
  }
  const times = samples.map((sample) => Date.parse(sample.time));
  const endTime = Math.max(...times);
  const startTime = Math.min(times[0], endTime - MIN_TIME_RANGE_MS);
  const minExponent = Math.floor(Math.min(0, ...samples.map((sample) => getExponent(sample.p50_ms))));
  const maxExponent = Math.ceil(Math.max(2, ...samples.map((sample) => getExponent(sample.p99_ms))));
  /** @param {number} time */
  const getX = (time) => PLOT.left + (PLOT.right - PLOT.left) * (time - startTime) / (endTime - startTime);
  /** @param {number} exponent */
  const getY = (exponent) => PLOT.bottom - (PLOT.bottom - PLOT.top) * (exponent - minExponent) / (maxExponent - minExponent);

  const chart = createChart("Enforcement latency over time");
  for (let exponent = minExponent; exponent <= maxExponent; exponent++) {
    chart.append(...createGridLine(getY(exponent), formatDuration(10 ** exponent)));
  }
  for (let index = 0; index <= TIME_TICK_COUNT; index++) {
    const time = startTime + (endTime - startTime) * index / TIME_TICK_COUNT;
    chart.append(createTimeLabel(getX(time), formatTime(new Date(time))));
  }
  for (const { field, severity } of SERIES) {
    const commands = samples.map((sample, index) => {
      const point = `${getX(times[index])} ${getY(getExponent(sample[field]))}`;
      return index > 0 && times[index] - times[index - 1] <= MAX_GAP_MS ? `L${point}` : `M${point}h1`;
    });
    chart.append(createShape("path", { class: severity, d: commands.join("") }));
  }
  return createElement("div", {}, createLegend(SERIES.map(({ label, severity }) => [severity, label])), chart);
}

/**
 * Stacks the series of each interval in one bar.
 * @param {UsageSample[]} samples Consecutive intervals, the oldest first.
 * @param {UsageSeries[]} series
 */
export function createUsageChart(samples, series) {
  const maxTotal = Math.max(...samples.map((sample) => series.reduce((total, { field }) => total + sample[field], 0)));
  if (maxTotal <= 0) {
    return createNote("No traffic was collected in this range.");
  }
  const magnitude = 10 ** Math.floor(Math.log10(maxTotal));
  const gridStep = magnitude * ([0.5, 1].find((factor) => maxTotal <= 5 * factor * magnitude * factor) ?? 2);
  const axisEnd = gridStep * Math.ceil(maxTotal / gridStep);
  /** @param {number} byteCount */
  const getY = (byteCount) => PLOT.bottom - (PLOT.bottom - PLOT.top) * byteCount / axisEnd;
  const chart = createChart("Bytes by interval");
  for (let byteCount = 0; byteCount <= axisEnd; byteCount += gridStep) {
    chart.append(...createGridLine(getY(byteCount), formatBytes(byteCount)));
  }
  const width = (PLOT.right - PLOT.left) / samples.length;
  samples.forEach((sample, index) => {
    const [x, time] = [PLOT.left + index * width, formatDateTime(sample.start_time).slice(0, -":00".length)];
    if ((samples.length - 1 - index) % Math.ceil(samples.length / TIME_TICK_COUNT) === 2) {
      chart.append(createTimeLabel(x + width / 2, time));
    }
    let total = 0;
    for (const { field, label, severity } of series.filter(({ field }) => sample[field] > 0)) {
      const bottom = getY(total);
      total += sample[field];
      chart.append(createShape("rect", { class: severity, x: x + 1, width: width - 2, y: getY(total), height: bottom - getY(total) },
        createShape("title", {}, `${time}: ${label} ${formatBytes(sample[field])}`)));
    }
  });
  return createElement("div", {}, createLegend(series.map(({ label, severity }) => [severity, label])), chart);
}
