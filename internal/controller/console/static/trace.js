// The trace page. The form's values are in the page's address, so a trace can be shared as a link.

import { callApi } from "./api.js";
import { createBadge, createElement, createField, createForm, createLink, createSection } from "./dom.js";
import { formatError, formatNumber } from "./format.js";
import { createTable } from "./table.js";

const MAX_PORT = 65535;
const PROTOCOLS_WITH_PORTS = ["tcp", "udp", "sctp"];
const PROTOCOLS = [...PROTOCOLS_WITH_PORTS, "icmp", "gre", "esp", "vrrp"];

/** @type {Record<string, Severity | undefined>} */
const SEVERITY_BY_VERDICT = { deliver: "ok", drop: "error" };

/** @param {Record<string, string>} values */
export function getTraceLocation(values) {
  return `#/trace?${new URLSearchParams(values)}`;
}

/** @param {PageRequest} request */
export async function renderTrace({ identity, query }) {
  /** @type {Record<string, string>} */
  const initial = { tenant: identity.tenant ?? "", protocol: "tcp", destination_port: "443", ...Object.fromEntries(query) };
  /**
   * @param {string} name
   * @param {Record<string, string | number>} attributes
   */
  const createInput = (name, attributes = { required: "" }) => createElement("input", { name, value: initial[name] ?? "", ...attributes });
  const protocol = createElement("select", { name: "protocol" }, ...PROTOCOLS.map((name) => createElement("option", {}, name)));
  protocol.value = initial.protocol;
  const direction = createElement("select", { name: "direction" },
    createElement("option", { value: "" }, "port to IP"), createElement("option", { value: "inbound" }, "outside IP to port"));
  direction.value = initial.direction ?? "";

  const output = createElement("div", { id: "trace-result" }, initial.destination_ip ? await runTrace(initial) : "");
  let latestTraceId = 0;
  const form = createForm("Trace", [
    createField("Tenant", createInput("tenant")),
    createField("Sending port", createInput("port")),
    createField("Destination IP", createInput("destination_ip")),
    createField("Direction", direction),
    createField("Protocol", protocol),
    createField("Destination port", createInput("destination_port", { type: "number", min: 0, max: MAX_PORT })),
  ], async (values) => {
    history.replaceState(null, "", getTraceLocation(values));
    output.replaceChildren();
    const traceId = ++latestTraceId;
    const result = await runTrace(values);
    if (traceId === latestTraceId) {
      output.replaceChildren(result);
    }
  });
  return [createElement("h1", {}, "Trace"), createSection("First packet of a connection", form), output];
}

/** @param {Record<string, string>} values */
async function runTrace(values) {
  try {
    const destinationPort = PROTOCOLS_WITH_PORTS.includes(values.protocol) ? parsePort(values.destination_port) : undefined;
    const isInbound = values.direction === "inbound";
    const ends = [`${values.tenant}/${values.port}`, values.destination_ip];
    const packet = `${(isInbound ? ends.reverse() : ends).join(" to ")}, ${values.protocol}`;
    const title = destinationPort === undefined ? `Verdict for ${packet}` : `Verdict for ${packet} port ${destinationPort}`;
    return createVerdictSection(title, await callApi(["tenants", values.tenant, "trace"], {
      port: values.port,
      ...isInbound ? { source_ip: values.destination_ip, inbound: true } : { destination_ip: values.destination_ip },
      protocol: values.protocol,
      destination_port: destinationPort,
    }));
  } catch (error) {
    return createElement("p", { role: "alert" }, formatError(error));
  }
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
 * @param {Trace} trace
 */
function createVerdictSection(title, trace) {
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
  }));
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
