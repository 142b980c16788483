// Everything about one site with its hosts, or about one relay or source.

import { element, lamp, table } from "./dom.js";
import { answers, count, levelOf, missedText, ms, percent, readings, stateOf, valueOf } from "./readings.js";
import { levelOfLine, remarkOn } from "./sites.js";
import { withTitle } from "./titles.js";
import { levelOfLeg } from "./tree.js";

const megabytes = (bytes) => `${count(Math.round(bytes / 1e6))} MB`;
const named = (level, name) => element("span", lamp(level), name);

const factList = (facts) =>
  element("dl", facts.filter(Boolean).flatMap(([term, value]) => [element("dt", term), element("dd", value)]));

/** A taker runs no node: it is the outputs of an edge that name its site. */
function takerFacts(node) {
  const way = answers(node) && node.last_mile;
  return factList([
    ["Role", `taker at ${node.name.split("@")[1]}`],
    ["Frames", `${count(node.frames_output)} sent, ${missedText(node)} missed`],
    way && ["Round trip", ms(way.round_trip_ms, 1)],
    way && ["Reported loss", percent(node.parent?.loss)],
    way && ["Packets", `${count(way.packets_sent)} sent, ${count(way.packets_reported_lost)} reported lost, ${count(way.packets_resent)} resent`],
  ]);
}

function facts(node) {
  if (node.name.includes("@")) return takerFacts(node);
  const edge = node.role === "edge";
  const fed = node.role !== "source";
  const now = answers(node);
  const heardAgo = node.checked_in_ms_ago ?? (node.key_expires === null ? null : node.heard_ms_ago);
  return factList([
    ["Role", node.region ? `${node.role} in ${node.region}` : node.role],
    node.version && ["Version", node.version],
    ["Last heard", heardAgo === null ? "never" : `${(heardAgo / 1000).toFixed(0)} s ago`],
    fed && now && ["If a supplier dies", node.survives_parent_death ? "no frame is lost" : "frames may be lost"],
    now && node.hot != null && ["As a standby", node.hot ? "hot: a takeover loses no frame" : `cold: ${node.why_cold}`],
    !edge && now && ["Children", count(node.children)],
    now && node.spare_children !== null && ["Room for more", count(node.spare_children)],
    edge && ["Frames", `${count(node.frames_output)} played, ${missedText(node)} missed`],
    ["Outages", count(node.outages)],
    fed && ["Failovers", count(node.failovers)],
    edge && ["Time to spare", ms(valueOf(readings.spare, node))],
    edge && ["Lowest latency", ms(valueOf(readings.lowest, node))],
    now && node.channel != null && ["Channel", node.channel ? `carries ${node.channel}` : "silent"],
    edge && now && ["Viewers", count(node.viewers)],
    now && ["Clock error", node.clock_locked
      ? `about ${ms(node.clock_error_ms, 1)}, at most ${ms(node.clock_bound_ms, 1)}` : "not locked"],
    now && node.trusted_clock && ["Trusted clock", "in force"],
    node.key_expires !== null && ["Key expires", node.key_expires.slice(0, 10)],
  ]);
}

const supplierTable = (node) => table(["Supplier", "Line", "RTT", "Loss", "Sends"],
  node.suppliers.map(({ name, line, round_trip_ms, loss, share, mbps }) =>
    [name, line, ms(round_trip_ms), percent(loss), share > 0 ? `${mbps.toFixed(1)} Mbps` : "if asked"]));

const lineTable = (node) => table(["Line", "State", "In", "Out"], node.lines.map((line) =>
  [named(levelOfLine(line, node), line.costly ? `${line.name} (costly)` : line.name), answers(node) ? line.state : "unknown",
    megabytes(line.bytes_received), megabytes(line.bytes_sent)]));

function legTable(node) {
  const row = (heading, of) => [heading, ...node.legs.map(of)];
  return table(row("Input leg", (leg) => named(levelOfLeg(leg, node), leg.name)), [
    row("State", (leg) => (answers(node) ? leg.trouble ?? node.input_faults ?? (leg.receiving ? "receiving" : "silent") : "unknown")),
    row("Datagrams", (leg) => count(leg.datagrams)),
    row("Lost", (leg) => count(leg.lost_datagrams)),
    ...Object.keys(node.legs[0].errors).map((error) => row(`TR 101 290 ${error}`, (leg) => count(leg.errors[error]))),
  ]);
}

const title = (tag, subject, state) => element(`${tag}.title`, withTitle(subject.name), element(`span.${levelOf(subject)}`, state));

const hostPanel = (node, hasTitle) => element("div",
  hasTitle && title("h3", node, stateOf(node)), facts(node),
  answers(node) && node.suppliers.length > 0 && supplierTable(node),
  node.lines.length > 0 && lineTable(node), node.legs.length > 0 && legTable(node));

/** A host's name opens its whole site. Empty if there is nothing of that name. */
export function detail(name, status) {
  const site = status.sites.find((one) => one.name === name || one.hosts.includes(name));
  const hosts = status.nodes.filter((node) => (site ? node.site === site.name : node.name === name));
  if (hosts.length === 0) return [];
  const isShared = hosts.length > 1 || (site && site.name !== hosts[0].name);
  const alarms = status.alarms.filter((alarm) => hosts.some((host) => alarm.nodes.includes(host.name)));
  return [
    isShared ? title("h2", site, remarkOn(site, hosts) || stateOf(site)) : title("h2", hosts[0], stateOf(hosts[0])),
    element("ul.alarms", alarms.map((alarm) => element(`li.${alarm.severity}`, alarm.text))),
    site && factList([["The site delivered", `${count(site.frames_played)} frames, and missed ${missedText(site)}`],
      site.no_input_seconds > 0 && ["With no input", `${site.no_input_seconds.toFixed(1)} s, or ${count(site.no_input_frames)} frames`],
      site.unrecorded_seconds > 0 && ["Down or unheard", `${site.unrecorded_seconds.toFixed(1)} s`],
      site.unknown_seconds > 0 && ["Not seen played or missed", `${site.unknown_seconds.toFixed(1)} s`],
      isShared && ["Times dark", count(site.outages)]]),
    element("div.hosts", hosts.map((host) => hostPanel(host, isShared))),
  ];
}

/** Whom a server feeds, or fed before it went, and where each gets the feed now. */
export function fedTable({ nodes: [server] }) {
  return server.fed.length > 0 && table(["It fed", "State", "Now fed by"],
    server.fed.map((node) => [node.name, stateOf(node), node.now_from ?? "–"]));
}

/** A site's own record and those of its hosts, as one list. A lone host's is its site's. */
export function wholeHistory({ site, nodes }) {
  const own = nodes.length > 1 ? site.timeline.map((incident) => ({ ...incident, text: `The site ${incident.text}` })) : [];
  return [...own, ...nodes.flatMap((node) => node.timeline)].sort((a, b) => b.from.localeCompare(a.from));
}
