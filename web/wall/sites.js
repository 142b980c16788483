// What each site delivers, whichever of its hosts and lines does the work.

import { element, lamp, linkTo, titled } from "./dom.js";
import { answers, count, groupBy, inOrder, levelOf, missedText, stateOf, troubleFirst } from "./readings.js";
import { titleOf } from "./titles.js";

export const levelOfLine = (line, node) =>
  (answers(node) && { alive: "good", dead: "warning" }[line.state]) || "idle";

/** A bar for each of a node's lines, if it has several. */
export const lineBars = (node) => node.lines.map((line) =>
  titled(`${line.name}: ${answers(node) ? line.state : "unknown"}`, element(`i.bar.${levelOfLine(line, node)}`)));

/** The most pressing thing to say of a site, in a word or two. */
export function remarkOn(site, hosts) {
  if (site.state !== "live") return site.severity === "error" ? "dark" : stateOf(site);
  if (site.hosts_delivering < hosts.length) return `${site.hosts_delivering} of ${hosts.length} hosts`;
  return hosts.some((host) => host.lines.some((line) => line.state === "dead")) ? "line dead" : "";
}

/** A table for each region, with the same headings after the region's name. Trouble comes first. */
export function byRegion(sites, headings, rowOf, levelOfSite = levelOf) {
  return [...groupBy(troubleFirst(inOrder(sites), levelOfSite), (site) => site.region)].map(([region, members]) =>
    element("table", element("tr", element("th.name", element("h3", region)), headings()), members.map(rowOf)));
}

export function siteTables(sites, status) {
  const hostsOf = groupBy(status.nodes, (node) => node.site);
  const hostMark = (host) => titled(`${host.name}: ${stateOf(host)}`,
    element("span.host", lamp(host.state === "live" ? "good" : levelOf(host)), lineBars(host)));
  const row = (site) => {
    const hosts = hostsOf.get(site.name);
    const remark = remarkOn(site, hosts);
    return linkTo(site.name, element(`tr.${levelOf(site)}`,
      element("td.name", titleOf(site.name), remark && element("small", remark)),
      element("td", hosts.map(hostMark)), element("td", `${count(site.outages)}×`), element("td", missedText(site))));
  };
  return byRegion(sites, () => ["Hosts", "Dark", "Missed"].map((words) => element("th", words)), row);
}
