// How each figure and state is written, and when it is worth a colour.

export const count = (value) => value?.toLocaleString("en") ?? "–";
export const counted = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;
export const percent = (ratio) => (ratio == null ? "–" : `${(ratio * 100).toFixed(1)}%`);
export const ms = (value, decimals = 0) => (value == null ? "–" : `${value.toFixed(decimals)} ms`);
export const timeOfDay = (utc) => utc.slice(11, 19);

/** Puts edge-2 before edge-10. */
export const { compare } = new Intl.Collator("en", { numeric: true });
export const inOrder = (items) => [...items].sort((a, b) => compare(a.region, b.region) || compare(a.name, b.name));

export const WORST_FIRST = ["error", "warning", "good", "idle", "info"];

/** Those in trouble first, so that they are in sight. The rest keep their order. */
export function troubleFirst(items, levelOfItem) {
  const rank = (item) => Math.min(2, WORST_FIRST.indexOf(levelOfItem(item)));
  return items.toSorted((a, b) => rank(a) - rank(b));
}

export const worstOf = (levels) => WORST_FIRST.find((level) => levels.includes(level)) ?? "idle";

/** Frames that nobody has accounted for may have been played, so with them the count is a bound. */
export const missedText = ({ frames_missed, frames_unrecorded, frames_unknown = 0 }) =>
  (frames_unrecorded + frames_unknown > 0 ? `≤ ${count(frames_missed + frames_unrecorded + frames_unknown)}` : count(frames_missed));

export const hasJustLost = ({ recently_missed, recently_unrecorded, recently_unknown }) =>
  recently_missed + recently_unrecorded + recently_unknown > 0;

export function groupBy(items, keyOf) {
  const groups = new Map();
  for (const item of items) {
    const key = keyOf(item);
    if (groups.has(key)) groups.get(key).push(item);
    else groups.set(key, [item]);
  }
  return groups;
}

/** A site or node that the operator has sent away is no fault, and counts in no total. */
export const isExpected = ({ state }) => !["left", "revoked", "no_right"].includes(state);

/** Whether the node's figures are current. */
export const answers = (node) => isExpected(node) && !["silent", "absent", "expected", "stopped"].includes(node.state);

/** Of a node or a site. */
export function stateOf({ state, role = "edge", standing_by }) {
  if (standing_by !== undefined) return `no right, ${standing_by ? "standing by" : "and not answering"}`;
  const live = { source: "leading", relay: "carrying", edge: "playing" };
  return state === "live" ? live[role] : state.replace("_", " ");
}

/** "good", "idle", "warning" or "error", for a node or a site. */
export function levelOf({ state, severity }) {
  if (severity !== "info") return severity;
  return state === "live" || state === "standby" ? "good" : "idle";
}

/** Red is for what viewers can see, so a dead relay whose edges have moved on is only amber. */
export function levelOfFeed({ severity, seen_by_viewers, totals }) {
  if (severity === "info") return totals?.sites_playing > 0 ? "good" : "idle";
  return seen_by_viewers ? "error" : "warning";
}

/** Empty while no site plays. */
export function alignmentOf({ alignment }) {
  if (alignment?.within_ms == null) return "";
  const within = ms(Math.max(1, Math.ceil(alignment.within_ms)));
  if (!alignment.in_step) return `May be ${within} apart`;
  return alignment.assumes_even_paths ? `Within ${within} if paths are even` : `In step, within ${within}`;
}

/**
 * `key` is the reading's name in the JSON. `limits` are where a warning and then an error begin; where the source has an
 * alarm, they are its limit. A `falling` reading is worse when lower.
 */
export const readings = {
  roundTrip: {
    label: "Round trip", short: "RTT", text: ms, of: (node) => node.parent?.round_trip_ms,
    limits: (status) => [status.latency_ms / 3, status.latency_ms / 2],
  },
  loss: {
    label: "Loss before repair", short: "Loss", key: "loss", text: percent, of: (node) => node.parent?.loss,
    limits: () => [0.1, 0.3],
  },
  spare: {
    label: "Time to spare", short: "Spare", key: "time_to_spare_ms", text: ms, of: (node) => node.time_to_spare_ms,
    limits: () => [50, 10], falling: true,
  },
  lowest: {
    label: "Lowest latency", short: "Lowest", key: "lowest_latency_ms", text: ms, of: (node) => node.lowest_latency_ms,
    limits: (status) => [status.latency_ms],
  },
  clock: {
    label: "Clock error", short: "Clock", key: "clock_error_ms", text: (value) => ms(value, 1),
    of: (node) => (node.clock_locked ? node.clock_error_ms : null),
    limits: (status) => [status.alignment.clock_error_limit_ms],
  },
  missed: {
    label: "Frames missed", short: "Missed", key: "frames_missed", text: count, of: (node) => node.frames_missed,
    limits: () => [0],
  },
};

export const valueOf = (reading, node) => (answers(node) ? reading.of(node) ?? null : null);

export function grade(reading, value, status) {
  if (value === null) return "idle";
  const passed = reading.limits(status).filter((at) => (reading.falling ? value < at : value > at));
  return ["good", "warning", "error"][passed.length];
}

/** The nodes that have this reading, the worst first. */
export function ranked(reading, nodes) {
  const sign = reading.falling ? 1 : -1;
  return nodes
    .filter((node) => valueOf(reading, node) !== null)
    .sort((a, b) => sign * (reading.of(a) - reading.of(b)));
}
