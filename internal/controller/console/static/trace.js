// The trace page. The form's values are in the page's address, so a trace can be shared as a link.

import { callApi } from "./api.js";
import { createBadge, createElement, createField, createForm, createLink, createResourceLink, createSection } from "./dom.js";
import { formatNumber } from "./format.js";
import { loadPart } from "./pending.js";
import { claimHistoryEntry } from "./session.js";
import { createTable } from "./table.js";

const MAX_PORT = 65535;
const PROTOCOLS_WITH_PORTS = ["tcp", "udp", "sctp"];
const PROTOCOLS = [...PROTOCOLS_WITH_PORTS, "icmp", "gre", "esp", "vrrp"];

/** @type {Record<string, Severity | undefined>} */
const SEVERITY_BY_VERDICT = { deliver: "ok", drop: "error" };

/** @type {PageLoader} */
export async function loadTrace({ identity, query, view }) {
  /** @type {Record<string, string>} */
  const values = { tenant: identity.tenant ?? "", protocol: "tcp", destination_port: "443", ...Object.fromEntries(query) };
  const renderVerdict = values.destination_ip ? await loadPart(view, String(query), () => runTrace(values)) : undefined;
  /**
   * @param {string} name
   * @param {Record<string, string | number>} attributes
   */
  const createInput = (name, attributes = { required: "" }) => createElement("input", { name, value: values[name] ?? "", ...attributes });
  /**
   * @param {string} name
   * @param {string[][]} options Each is a value and its label.
   */
  const createSelect = (name, options) => createElement("select", { name }, ...options.map(([value, label]) =>
    createElement("option", { value, ...value === values[name] && { selected: "" } }, label)));
  return () => [
    createElement("h1", {}, "Trace"),
    createSection("First packet of a connection", createForm("Trace", [
      createField("Tenant", createInput("tenant")),
      createField("Sending port", createInput("port")),
      createField("Source IP", createInput("source_ip", { placeholder: "the port's own", title: "For a packet from the outside: the public address that receives it" })),
      createField("Destination IP", createInput("destination_ip")),
      createField("Direction", createSelect("direction", [["", "port to IP"], ["inbound", "outside IP to port"]])),
      createField("Protocol", createSelect("protocol", PROTOCOLS.map((name) => [name, name]))),
      createField("Destination port", createInput("destination_port", { type: "number", min: 0, max: MAX_PORT })),
    ], (submitted) => {
      claimHistoryEntry(`#/trace?${new URLSearchParams(submitted)}`);
      Object.values(view.parts).forEach((part) => part.answer = undefined);
      view.parts = {};
      view.redraw();
      view.refresh();
    })),
    createElement("div", { id: "trace-result" }, renderVerdict?.(({ title, trace }) => createVerdictSection(title, values, trace)) ?? ""),
  ];
}

/**
 * @param {Record<string, string>} values
 * @returns {Promise<{title: string, trace: Trace}>}
 */
async function runTrace(values) {
  const destinationPort = PROTOCOLS_WITH_PORTS.includes(values.protocol) ? parsePort(values.destination_port) : undefined;
  const isInbound = values.direction === "inbound";
  const ends = [`${values.tenant}/${values.port}${values.source_ip ? ` as ${values.source_ip}` : ""}`, values.destination_ip];
  const addresses = [values.source_ip || undefined, values.destination_ip];
  if (isInbound) {
    ends.reverse();
    addresses.reverse();
  }
  const trace = await callApi(["tenants", values.tenant, "trace"], {
    port: values.port, source_ip: addresses[0], destination_ip: addresses[1], inbound: isInbound || undefined,
    protocol: values.protocol, destination_port: destinationPort,
  });
  return { title: `Verdict for ${ends.join(" to ")}, ${values.protocol}${destinationPort === undefined ? "" : ` port ${destinationPort}`}`, trace };
}

/** @param {string} text */
function parsePort(text) {
  if (!/^\d+$/.test(text) || Number(text) > MAX_PORT) {
    throw new Error(`Invalid destination port "${text}": expected 0 to ${MAX_PORT}.`);
  }
  return Number(text);
}

/**
 * @param {string} title
 * @param {Record<string, string>} values
 * @param {Trace} trace
 */
function createVerdictSection(title, values, trace) {
  const rows = Object.entries({ "Desired state": trace.desired, "Sending switch": trace.source, "Receiving switch": trace.destination })
    .flatMap(([table, result]) => result ? [{ table, ...result }] : [])
    .concat((trace.gateways ?? []).map((result) => ({ table: `Gateway for ${trace.public_address}`, ...result })));
  return createSection(title, createTable(rows, {
    Table: (row) => row.table,
    Host: (row) => row.host ? createLink("hosts", row.host) : "",
    Version: (row) => formatNumber(row.version),
    Verdict: (row) => createBadge(SEVERITY_BY_VERDICT[row.verdict] ?? "warning", row.verdict),
    Reason: (row) => row.reason ?? "",
    Destination: (row) => [row.destination_port, row.route && `(route ${row.route})`].filter(Boolean).join(" "),
    Egress: (row) => describeDecision(row.egress),
    Ingress: (row) => describeDecision(row.ingress),
  }), createElement("p", { class: "note" }, "A trace ignores limits. Those and the recent drops are on the page of port ",
    createResourceLink({ kind: "port", tenant: values.tenant, name: values.port }), "."));
}

/** @param {TraceRule} [decision] */
function describeDecision(decision) {
  if (!decision) {
    return "";
  }
  if (decision.hidden) {
    return `${decision.action} by the peer's policy`;
  }
  return decision.rule ? `${decision.action} by ${decision.rule} (priority ${decision.priority})` : `${decision.action} by default`;
}
