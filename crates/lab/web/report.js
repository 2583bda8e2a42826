// The map on a report's page.

import { NetworkMap, byId, linkTitle, memberTitle } from "./map.js";

/** @import {Link, Member, Path, Topology} from "./network.js" */
/** @type {{topology: Topology, hit: number[], flows: Record<number, number>, routes: Path[][]}} */
const { topology, hit, flows, routes } = JSON.parse(byId("data").textContent);

const map = new NetworkMap(byId("map"), topology, {
  choose: (it) => (it && "core" in it ? showRoute(pick(it)) : map.show({ chosen: it })),
  describe: (it) => ("core" in it ? memberTitle(it) : `${linkTitle(it)}\n${flows[it.index] ?? 0} flows at the end`),
});
const ends = routes.map(([path]) => map.network.membersOf(path)).map((it) => [it[0], it[it.length - 1]]);
const list = /** @type {HTMLSelectElement} */ (byId("routes"));
ends.forEach(([from, to]) => list.add(new Option(`${from.name} to ${to.name}`)));
list.onchange = () => showRoute(ends[list.selectedIndex]);
map.show({
  load: map.network.links.map((it) => flows[it.index] ?? 0),
  linkTrouble: new Map(hit.map((it) => [it, "cut"])),
});
showRoute(ends[0] ?? []);

/**
 * The members that are picked after a click on one more.
 * @param {Member} member
 */
function pick(member) {
  const [first, second] = map.view.ends;
  return first && !second && first !== member ? [first, member] : [member];
}

/** @param {Member[]} picked */
function showRoute(picked) {
  list.selectedIndex = ends.findIndex(([from, to]) => from === picked[0] && to === picked[1]);
  const paths = routes[list.selectedIndex] ?? [];
  map.show({ ends: picked, used: paths.slice(0, 1), shown: paths.slice(1), chosen: null });
  const words = (/** @type {Path} */ path) => map.network.membersOf(path).map((it) => it.name);
  const lines = paths.map((path, at) => `${at ? "Earlier:   " : "At the end:"} ${words(path).join(" > ")}`);
  const none = picked.length === 1 ? "Now pick the receiver." : "The report has no flow between these two.";
  byId("route").textContent = lines.join("\n") || none;
}
