// Who feeds whom: the sources, then each region's relays, each with the edges whose main supplier it is.

import { element, lamp, linkTo, titled } from "./dom.js";
import { thumbnail } from "./monitors.js";
import {
  answers, count, counted, grade, groupBy, hasJustLost, levelOf, missedText, ms, percent, readings, stateOf, troubleFirst, valueOf, worstOf,
} from "./readings.js";
import { titleOf } from "./titles.js";
import { lineBars } from "./sites.js";

const COLUMNS = [readings.roundTrip, readings.loss, readings.spare, readings.lowest, readings.clock];

const pathText = (path) => `${ms(path.round_trip_ms)} · ${percent(path.loss)}`;

function readingCell(reading, node, status) {
  const value = valueOf(reading, node);
  return element(`td.${grade(reading, value, status)}`, reading.text(value).replace(" ms", ""));
}

export function edgeTable(edges, status, { withParent = false } = {}) {
  const cells = (edge) =>
    edge.state === "live"
      ? COLUMNS.map((reading) => readingCell(reading, edge, status))
      : [Object.assign(element(`td.state.${levelOf(edge)}`, stateOf(edge)), { colSpan: COLUMNS.length })];
  const missed = (edge) => element(`td.${hasJustLost(edge) ? "warning" : ""}`, missedText(edge));
  const row = (edge) =>
    linkTo(edge.name, element("tr",
      element("td.name", lamp(levelOf(edge)), titleOf(edge.name), " ", lineBars(edge)),
      withParent && element("td.name", edge.parent?.name ?? "–"),
      cells(edge), missed(edge)));
  return element("table",
    element("tr", element("th.name", "Times in ms"), withParent && element("th.name", "Main supplier"),
      [...COLUMNS.map(({ short }) => short), "Missed"].map((words) => element("th", words))),
    edges.map(row));
}

function edgeTiles(edges, status, view) {
  const tile = (edge) => {
    const level = view.shade ? grade(view.shade, valueOf(view.shade, edge), status) : levelOf(edge);
    const made = element(`i.tile.${level}.${view.matches(edge) ? "" : "faded"}`);
    return linkTo(edge.name, titled(`${edge.name}: ${stateOf(edge)}`, made));
  };
  return element("div.tiles", edges.map(tile));
}

function edgeList(edges, status, view) {
  const shown = troubleFirst(view.dense ? edges : edges.filter(view.matches), levelOf);
  return shown.length > 0 && (view.dense ? edgeTiles : edgeTable)(shown, status, view);
}

export const levelOfLeg = (leg, source) =>
  (answers(source) && (leg.trouble || source.input_faults ? "warning" : leg.receiving && "good")) || "idle";

function legRow(leg, source) {
  const errors = Object.values(leg.errors).reduce((total, more) => total + more, 0);
  const level = levelOfLeg(leg, source);
  return linkTo(source.name, element("div.head.leg", lamp(level), element("div", leg.name),
    element(`span.${level}`, leg.trouble ?? source.input_faults ?? counted(errors, "stream error"))));
}

function serverCard(server, edges, status, view) {
  const level = levelOf(server);
  const carrying = server.role === "relay" && server.state === "live" && server.parent;
  const link = carrying && `${view.dense ? "" : `from ${server.parent.name} · `}${pathText(server.parent)}`;
  const feeder = status.nodes.find((node) => node.name === server.parent?.name);
  const fedFromAfar = view.dense && feeder?.role === "relay" && feeder.region !== server.region;
  const room = !view.dense && answers(server) && server.spare_children !== null;
  return element(`div.card.${level}`,
    linkTo(server.name, element("div.head", lamp(level), element("strong", server.name), lineBars(server),
      element(`span.${carrying ? "" : level}`, link || stateOf(server)))),
    server.legs.map((leg) => legRow(leg, server)),
    edgeList(edges, status, view),
    fedFromAfar && element("div.foot", `from ${feeder.name}`),
    room && element("div.foot", `${server.children} fed, room for ${server.spare_children} more`));
}

const streamNote = ({ pid, codec, language, kbps }) =>
  element("span", `PID ${pid} `, element("b", codec, language && ` ${language}`), ` ${count(kbps)} kbps`);

function sourceRow(sources, cardOf, status) {
  const faults = sources.find((source) => source.name === status.node)?.input_faults;
  const [level, words] = !status.input?.receiving ? [status.state === "off_air" ? "idle" : "error", "no input"]
    : status.input.slate ? ["warning", "the slate is up"] : faults ? ["warning", faults] : ["good", status.input.format];
  const input = status.input && element(`div.card.input.${level}`, thumbnail(status),
    element("div.head", lamp(level), element("strong", "Encoder"), element("span", words)),
    status.input.receiving && !status.input.slate && status.input.streams.length > 0
      && element("div.foot.streams", status.input.streams.map(streamNote)));
  return element("div.sources", input, sources.map(cardOf));
}

export function tree(status, view) {
  const byRole = groupBy(status.nodes, (node) => node.role);
  const [sources, relays, edges] = ["source", "relay", "edge"].map((role) => byRole.get(role) ?? []);
  // An edge stands in its own region if that has no relay, or if it has no supplier.
  const servers = new Set([...sources, ...relays].map((server) => server.name));
  const relayRegions = new Set(relays.map((relay) => relay.region));
  const standsApart = (edge) => !servers.has(edge.parent?.name) || (relays.length > 0 && edge.region !== "" && !relayRegions.has(edge.region));
  const edgesOf = groupBy(edges.filter((edge) => !standsApart(edge)), (edge) => edge.parent.name);
  const cardOf = (server) => serverCard(server, edgesOf.get(server.name) ?? [], status, view);

  // A relay that is fed from its own region hangs below its parent, even if they form a loop.
  const regionColumn = (members) => {
    const { region } = members[0];
    const left = new Set(members);
    const branch = (relay) => left.delete(relay) && element("li", cardOf(relay),
      element("ul", members.filter((other) => other.parent?.name === relay.name).map(branch)));
    const isTop = (relay) => !members.some((other) => other.name === relay.parent?.name);
    return element("div.region", element("h3", region),
      element("ul", [...members.filter(isTop), ...members].map(branch)));
  };
  // With a single region, its first tier spreads over the columns instead.
  const regions = groupBy(relays, (relay) => relay.region);
  const topOf = (relay, hops = 0) => {
    const parent = relays.find((other) => other.name === relay.parent?.name);
    return parent && hops < relays.length ? topOf(parent, hops + 1) : relay;
  };
  const columns = regions.size > 1 ? regions : groupBy(relays, topOf);
  const suppliersOf = (members) => [...new Set(members.map((edge) => edge.parent?.name).filter((name) => servers.has(name)))];
  const apartBlock = ([region, members]) => {
    const suppliers = suppliersOf(members);
    const heading = suppliers.length > 0 ? `${region} (no relay)` : `${region} without a supplier`;
    return element("div.region.strays", element("h3", status.role === "source" ? heading : "this node"),
      element("div.card.idle", edgeList(members, status, view),
        suppliers.length > 0 && element("div.foot", `from ${suppliers.join(", ")}`)));
  };
  const withEdges = (members) => members.flatMap((node) => [node, ...(edgesOf.get(node.name) ?? [])]);
  const levelOfAll = (members) => worstOf(withEdges(members).map(levelOf));
  const all = [...columns.values()].map((members) => ({ members, column: regionColumn(members) }));
  // Such a region goes below one that feeds it, where its edges would have taken the same room.
  for (const group of groupBy(edges.filter(standsApart), (edge) => edge.region)) {
    const [supplier] = suppliersOf(group[1]);
    const above = !view.dense && all.find(({ members }) => members.some((node) => node.name === supplier));
    if (!above) all.push({ members: group[1], column: apartBlock(group) });
    else Object.assign(above, { members: [...above.members, ...group[1]] }).column.append(apartBlock(group));
  }
  // A region with more nodes gets more width, so that it does not run off the screen before the others.
  for (const { members, column } of all) column.style.flexGrow = withEdges(members).length;

  return [
    sources.length > 0 && sourceRow(sources, cardOf, status),
    element(`div.regions.${view.dense ? "dense" : ""}`,
      troubleFirst(all, ({ members }) => (levelOfAll(members) === "error" ? "error" : "good")).map(({ column }) => column)),
  ];
}
