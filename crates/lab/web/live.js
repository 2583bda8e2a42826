// The live page: it asks the lab how things stand, and plays the faults that are chosen.

import { drawDelays } from "./chart.js";
import { NetworkMap, byId, linkTitle, memberTitle } from "./map.js";

/** @import {Link, Member, Path} from "./network.js" */
/** @import {Step} from "./chart.js" */
/**
 * @typedef {object} Flow
 * @property {[number, number]} ends
 * @property {Path[]} paths
 * @property {Path[]} used
 * @property {Step[]} steps
 * @property {string | null} problem
 *
 * @typedef {object} State
 * @property {number} now In seconds.
 * @property {number} sweep It changes when `load` does.
 * @property {number[]} load By link, in bytes a second.
 * @property {Record<number, string>} played By link: "cut" or "degraded".
 * @property {Record<number, string>} noticed By link: what its routers say is wrong.
 * @property {Record<number, string>} ailing By member.
 * @property {Flow | null} flow
 */

const POLL_MS = 200;
const MAX_LOG = 40;
// The address's fragment goes to no server, so other sites cannot learn it.
const headers = { Authorization: `Bearer ${location.hash.slice(1)}` };

/** @type {State} */
let state = { now: 0, sweep: -1, load: [], played: {}, noticed: {}, ailing: {}, flow: null };
/** @type {{from: number, until: number | null}[]} */
const faults = [];
/** @type {NetworkMap} */
let map;
const pickers = ["from", "to"].map((id) => /** @type {HTMLSelectElement} */ (byId(id)));

class Gone extends Error {}

/**
 * @param {string} path
 * @param {string} [body]
 */
async function ask(path, body) {
  const reply = await fetch(path, { method: body ? "POST" : "GET", headers, body }).catch(() => {
    throw new Gone("the lab does not answer");
  });
  if (!reply.ok) throw new Error(await reply.text());
  return reply.json();
}

/** @param {string} text */
function log(text, kind = "") {
  const line = d3.select("#log").insert("li", "li").attr("class", kind);
  line.append("time").text(new Date().toLocaleTimeString("en-GB"));
  // No name is broken at its hyphen.
  line
    .append("span")
    .selectAll("b")
    .data(text.split(/( )/))
    .join("b")
    .style("white-space", (it) => (it === " " ? null : "nowrap"))
    .text(String);
  d3.selectAll(`#log li:nth-child(n + ${MAX_LOG})`).remove();
}

/**
 * @param {string} path
 * @param {unknown} what
 */
function order(path, what) {
  ask(path, JSON.stringify(what)).catch((error) => log(error.message, "bad"));
}

/** @param {object} event As in a scenario. */
function play(event) {
  order("/fault", { ...event, for_s: Number(/** @type {HTMLSelectElement} */ (byId("lasts")).value) });
}

/** @param {Member[]} ends */
function showEnds(ends) {
  pickers.forEach((picker, at) => (picker.selectedIndex = ends[at].index));
  map.show({ ends, paths: [], used: [], shown: [] });
}

/** @param {Member[]} ends */
function follow(ends) {
  showEnds(ends);
  order("/flow", [ends[0].index, ends[1].index]);
}

/**
 * Makes a member the sender (0) or the receiver (1). If it is the other now, the two change places.
 * @param {number} side
 * @param {Member} member
 */
function changeEnd(side, member) {
  const { ends } = map.view;
  if (ends[side] !== member) follow(ends.includes(member) ? ends.toReversed() : ends.with(side, member));
}

/** @param {number} bytes A second. */
function rate(bytes) {
  return bytes
    ? `${d3
        .format(".3~s")(8 * bytes)
        .replace(/(\D*)$/, " $1")}bit/s`
    : "idle";
}

/** @param {Link | Member} it */
function describe(it) {
  const facts =
    "core" in it
      ? [memberTitle(it), rate(d3.sum(it.links, (link) => state.load[link.index])), state.ailing[it.index]]
      : [linkTitle(it), rate(state.load[it.index]), state.played[it.index], state.noticed[it.index]];
  return facts.filter(Boolean).join("\n");
}

/** @param {Link | Member | null} it */
function choose(it) {
  map.show({ chosen: it });
  const fault = (/** @type {object} */ event) => () => play(event);
  /** @type {Record<string, () => void>} */
  const choices = !it
    ? {}
    : "core" in it
      ? {
          "Send from here": () => changeEnd(0, it),
          "Send to here": () => changeEnd(1, it),
          "Kill its routers": fault({ do: "kill", nodes: `${it.name}/router-*` }),
          "Kill its replicas": fault({ do: "kill", nodes: `${it.name}/control-*` }),
        }
      : {
          Cut: fault({ do: "cut", link: it.ends[0] }),
          "Lose 20%": fault({ do: "degrade", link: it.ends[0], loss: 0.2 }),
          "Add 50 ms": fault({ do: "degrade", link: it.ends[0], delay_ms: 50 }),
        };
  d3.select("#actions")
    .selectAll("button")
    .data(Object.entries(choices))
    .join("button")
    .classed("harmless", ([label]) => label.startsWith("Send"))
    .text(([label]) => label)
    .on("click", (_, [, action]) => action());
  byId("chosen").hidden = !it;
  byId("facts").textContent = it && describe(it);
}

/** @param {Path} path */
function latency(path) {
  return `${d3.sum(map.network.steps(path), (it) => it.link.latency).toFixed(1)} ms`;
}

/** @param {Path} path */
function via(path) {
  const between = map.network.membersOf(path).slice(1, -1);
  return between.map((it) => it.name).join(" › ") || "direct";
}

/** @param {Flow | null} flow */
function showFlow(flow) {
  const [paths, used] = [flow?.paths ?? [], flow?.used ?? []];
  const isUsed = (/** @type {Path} */ path) => used.some((it) => `${it}` === `${path}`);
  const isBroken = (/** @type {Path} */ path) => path.some((end) => map.view.linkTrouble.get(end >> 1) === "cut");
  byId("problem").textContent = flow?.problem ?? (used.length ? "" : "Looking for paths…");
  byId("count").textContent = paths.length ? `${paths.length}` : "";

  const hops = d3
    .select("#hops")
    .selectAll("li")
    .data(map.network.steps(used[0] ?? []), (it) => `${/** @type {{link: Link}} */ (it).link.index}`)
    .join((entering) => {
      const row = entering.append("li");
      row.append("span");
      row.append("small");
      row.append("button").text("Cut");
      return row;
    });
  hops.select("span").text((it) => `${it.from.name} › ${it.to.name}`);
  hops.select("small").text((it) => `${it.link.latency} ms`);
  hops.select("button").on("click", (_, it) => play({ do: "cut", link: it.link.ends[0] }));

  const rows = d3
    .select("#paths")
    .selectAll("li")
    .data(paths, String)
    .join((entering) => {
      const row = entering.append("li").attr("tabindex", 0);
      row.append("span").text(via).attr("title", via);
      row.append("small").text(latency);
      return row;
    });
  rows.classed("used", isUsed).classed("broken", isBroken);
  rows.on("pointerenter focus", (_, path) => map.show({ shown: [path] }));
  rows.on("pointerleave blur", () => map.show({ shown: [] }));

  const delays = (flow?.steps ?? []).flatMap(([, delay]) => delay ?? []);
  const ms = (/** @type {number | undefined} */ it) => (it === undefined ? "–" : `${it.toFixed(it < 100 ? 1 : 0)} ms`);
  byId("latest").textContent = ms(delays.at(-1));
  byId("longest").textContent = ms(d3.max(delays));
  byId("failed").textContent = `${d3.sum(flow?.steps ?? [], (it) => it[2])}`;
  drawDelays(byId("chart"), state.now, flow?.steps ?? [], faults);
  return { paths, used };
}

/** @param {State} old */
function logChanges(old) {
  const { links, members } = map.network;
  const link = (/** @type {number} */ at) => links[at].ends.join(" – ");
  /** @type {(key: "played" | "noticed" | "ailing", name: (at: number) => string, well: string) => void} */
  const compare = (key, name, well) => {
    const keys = new Set([...Object.keys(old[key]), ...Object.keys(state[key])].map(Number));
    const changed = [...keys].filter((at) => !old[key][at] !== !state[key][at]);
    const [at, more] = [changed[0], changed.length > 1 ? ` (and ${changed.length - 1} more)` : ""];
    if (changed.length) log(`${name(at)}: ${state[key][at] ?? well}${more}`, state[key][at] ? "bad" : "good");
  };
  compare("played", link, "mended");
  compare("ailing", (at) => members[at].name, "well again");
  compare("noticed", link, "routers say it is up");

  const [before, now] = [old.flow, state.flow].map((it) => it?.used[0]);
  if (before && now && `${before}` !== `${now}` && `${old.flow?.ends}` === `${state.flow?.ends}`) {
    log(`Traffic moved to ${via(now)} (${latency(now)})`, "moved");
  }
  const [were, are] = [old, state].map((it) => Object.keys(it.played).length + Object.keys(it.ailing).length);
  const last = faults.at(-1);
  if (last?.until === null && (!are || are > were)) last.until = old.now;
  if (are > were) faults.push({ from: old.now || state.now, until: null });
}

/** @param {State} news */
function update(news) {
  const old = state;
  state = news;
  const entries = (/** @type {Record<number, string>} */ all) =>
    Object.entries(all).map(([at, words]) => /** @type {[number, string]} */ ([Number(at), words]));
  const kind = (/** @type {number} */ at) =>
    state.played[at] === "cut" || state.noticed[at]?.endsWith("down") ? "cut" : "poor";
  const linkTrouble = new Map(entries({ ...state.played, ...state.noticed }).map(([at]) => [at, kind(at)]));
  const memberTrouble = new Map(entries(state.ailing));
  map.view.linkTrouble = linkTrouble;
  logChanges(old);
  // Another window may have picked other members.
  if (state.flow && `${state.flow.ends}` !== `${old.flow?.ends}`) {
    showEnds(state.flow.ends.map((at) => map.network.members[at]));
  }
  const isPicked = `${state.flow?.ends}` === `${map.view.ends.map((it) => it.index)}`;
  const load = state.sweep === old.sweep ? {} : { load: state.load };
  map.show({ memberTrouble, ...load, ...showFlow(isPicked ? state.flow : null) });
  byId("facts").textContent = map.view.chosen && describe(map.view.chosen);
  byId("load").textContent = rate(d3.sum(state.load));
  byId("trouble").textContent = `${linkTrouble.size + memberTrouble.size}`;
  byId("trouble").className = linkTrouble.size + memberTrouble.size ? "bad" : "";
}

async function watch() {
  map = new NetworkMap(byId("map"), await ask("/topology"), { choose, describe });
  const { domains, links, members } = map.network;
  Object.entries({ domains, members, links }).forEach(([id, all]) => {
    byId(id).textContent = all.length.toLocaleString("en");
  });
  pickers.forEach((picker, side) => {
    members.forEach((it) => picker.add(new Option(it.name)));
    picker.onchange = () => changeEnd(side, members[picker.selectedIndex]);
  });
  update(await ask("/state"));
  // At first it follows two that lie far apart.
  const leaves = members.filter((it) => !it.core);
  const [near, ...others] = leaves.length > 1 ? leaves : members;
  const far = others.findLast((it) => it.domain === domains[domains.length >> 1].name) ?? others.at(-1);
  if (!state.flow && far) follow([near, far]);
  byId("standing").textContent = "Live";
  for (;;) {
    await new Promise((done) => setTimeout(done, POLL_MS));
    update(await ask("/state"));
  }
}

addEventListener("hashchange", () => location.reload());
watch().catch((error) => {
  const hasEnded = error instanceof Gone || error.message === "the lab was stopped";
  byId("standing").textContent = hasEnded ? "The lab has ended" : error.message;
  document.body.classList.add("ended");
});
