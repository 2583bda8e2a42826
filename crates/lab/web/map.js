// The drawing of a network. The many plain links are on a canvas, and all that stands out is in an SVG above it.

import { Network } from "./network.js";

/** @import {Link, Member, Path, Topology} from "./network.js" */
/**
 * @typedef {object} View
 * @property {number[]} load By link, in any unit.
 * @property {Map<number, string>} linkTrouble By link: "cut" or "poor".
 * @property {Map<number, string>} memberTrouble By member, in words.
 * @property {Member[]} ends The two members that were picked, or the first of them.
 * @property {Path[]} paths Between those.
 * @property {Path[]} used
 * @property {Path[]} shown Those that the pointer is on.
 * @property {Link | Member | null} chosen
 */

const MARGIN = 30;
/** In pixels: how near the pointer must be to a link. */
const REACH = 7;
/** With more links than these, peering links are drawn only while they carry something. */
const FEW_LINKS = 600;
/** Below this share of the busiest link's load, a link counts as idle. Control traffic alone stays under it. */
const IDLE = 0.005;

export class NetworkMap {
  /**
   * @param {HTMLElement} element
   * @param {Topology} topology
   * @param {{choose(it: Link | Member | null): void, describe(it: Link | Member): string}} page
   */
  constructor(element, topology, page) {
    this.element = element;
    this.network = new Network(topology, element.clientWidth / element.clientHeight);
    /** @type {View} */
    this.view = {
      load: [],
      linkTrouble: new Map(),
      memberTrouble: new Map(),
      ends: [],
      paths: [],
      used: [],
      shown: [],
      chosen: null,
    };
    this.most = 1;
    this.fit = this.zoom = d3.zoomIdentity;
    const root = d3.select(element).classed("map", true);
    this.domains = root.append("svg");
    this.canvas = /** @type {HTMLCanvasElement} */ (root.append("canvas").node());
    const svg = root.append("svg").attr("role", "img").attr("aria-label", "The members and their links");
    this.lines = svg.append("g");
    this.dots = svg.append("g");
    this.labels = svg.append("g");
    const tip = root.append("div").attr("class", "tip").attr("hidden", "");

    /** @type {d3.ZoomBehavior<SVGSVGElement, unknown>} */
    const zoom = d3.zoom();
    svg.call(zoom.scaleExtent([0.7, 30]).on("zoom", ({ transform }) => this.zoomTo(transform)));
    svg.on("dblclick.zoom", null).on("dblclick", () => svg.call(zoom.transform, d3.zoomIdentity));
    svg.on("click", (event) => page.choose(this.at(d3.pointer(event))));
    svg.on("pointerleave", () => tip.attr("hidden", ""));
    svg.on("pointermove", (event) => {
      const [x, y] = d3.pointer(event);
      const found = event.buttons ? null : this.at([x, y]);
      svg.style("cursor", found ? "pointer" : "");
      tip.attr("hidden", found ? null : "").text(found ? page.describe(found) : "");
      const shift = x > element.clientWidth / 2 ? "calc(-100% - 14px)" : "14px";
      tip.style("left", `${x}px`).style("top", `${y}px`).style("translate", `${shift} -50%`);
    });
    new ResizeObserver(() => this.resize()).observe(element);
    matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => this.paint());
    this.resize();
  }

  /** @param {Partial<View>} changes */
  show(changes) {
    Object.assign(this.view, changes);
    if (changes.load || changes.ends) this.paint();
    this.draw();
  }

  resize() {
    const [width, height, domains] = [this.element.clientWidth, this.element.clientHeight, this.network.domains];
    const span = (/** @type {"x" | "y"} */ axis) => {
      const edges = domains.flatMap((it) => [it[axis] - it.radius, it[axis] + it.radius]);
      return [Math.min(...edges), Math.max(...edges)];
    };
    const [[left, right], [top, bottom]] = [span("x"), span("y")];
    const scale = Math.max(1, Math.min((width - 2 * MARGIN) / (right - left), (height - 2 * MARGIN) / (bottom - top)));
    const centred = d3.zoomIdentity.translate(width / 2, height / 2).scale(scale);
    this.fit = centred.translate(-(left + right) / 2, -(top + bottom) / 2);
    [this.canvas.width, this.canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
    this.zoomTo(this.zoom);
  }

  /** @param {d3.ZoomTransform} zoom */
  zoomTo(zoom) {
    this.zoom = zoom;
    this.paint();
    this.draw();
  }

  /** @param {{x: number, y: number}} place */
  pixel({ x, y }) {
    return this.zoom.apply(this.fit.apply([x, y]));
  }

  /**
   * The first end of a link's curve, its control point and its second end.
   * @param {Link} link
   */
  curve({ a, b, bend }) {
    const [[x, y], [u, v]] = [this.pixel(a), this.pixel(b)];
    return [
      [x, y],
      [(x + u) / 2 - (v - y) * bend, (y + v) / 2 + (u - x) * bend],
      [u, v],
    ];
  }

  /**
   * The point at that share of a link.
   * @param {Link} link
   * @param {number} t
   */
  along(link, t) {
    const [a, c, b] = this.curve(link);
    return [0, 1].map((axis) => (1 - t) ** 2 * a[axis] + 2 * t * (1 - t) * c[axis] + t ** 2 * b[axis]);
  }

  /** @param {Path} path */
  outline(path) {
    const parts = path.map((end) => {
      const curve = this.curve(this.network.links[end >> 1]);
      return end & 1 ? curve.reverse() : curve;
    });
    return parts.map(([a, c, b], at) => `${at ? "" : `M${a}`}Q${c} ${b}`).join("");
  }

  /**
   * From 0 for an idle link to 1 for the busiest.
   * @param {Link} link
   */
  shade(link) {
    const share = (this.view.load[link.index] ?? 0) / this.most;
    return share < IDLE ? 0 : Math.sqrt(share);
  }

  /** @param {Link} link */
  isDrawn(link) {
    return link.kind !== "peer" || this.network.links.length <= FEW_LINKS || this.shade(link) > 0;
  }

  /** @param {Member} member */
  radius(member) {
    return Math.min(7, 2 + this.fit.k * this.zoom.k * 0.1) * (member.core ? 1.55 : 1);
  }

  /**
   * The member or link at a point. Links that stand out go before the others.
   * @param {number[]} point
   */
  at([x, y]) {
    const from = (/** @type {number[]} */ [u, v]) => Math.hypot(u - x, v - y);
    const member = d3.least(this.network.members, (it) => from(this.pixel(it)));
    if (member && from(this.pixel(member)) < this.radius(member) + 4) return member;
    const distance = (/** @type {Link} */ link) => {
      const [[ax, ay], , [bx, by]] = this.curve(link);
      const t = ((x - ax) * (bx - ax) + (y - ay) * (by - ay)) / ((bx - ax) ** 2 + (by - ay) ** 2);
      return t >= 0 && t <= 1 ? from(this.along(link, t)) : Infinity;
    };
    const { links } = this.network;
    const marked = [...this.view.used.flat().map((end) => end >> 1), ...this.view.linkTrouble.keys()];
    for (const among of [marked.map((it) => links[it]), links.filter((it) => this.isDrawn(it))]) {
      const link = d3.least(among, distance);
      if (link && distance(link) < REACH) return link;
    }
    return null;
  }

  /** Draws every link, the wider and stronger the more it carries. */
  paint() {
    const pen = /** @type {CanvasRenderingContext2D} */ (this.canvas.getContext("2d"));
    const [{ load, ends }, { links }] = [this.view, this.network];
    this.most = d3.max(load) || 1;
    // Among many links each must be fainter, or they would hide each other.
    const thinning = Math.min(1, Math.sqrt((150 * this.zoom.k) / links.length));
    const { color: loaded, caretColor: idle } = getComputedStyle(this.canvas);
    pen.reset();
    pen.scale(devicePixelRatio, devicePixelRatio);
    const drawn = links.filter((it) => this.isDrawn(it));
    for (const link of d3.sort(drawn, (it) => this.shade(it))) {
      const [level, isCore] = [this.shade(link), link.kind === "core"];
      const strength = level ? 0.35 + 0.5 * level : 0.5;
      const share = thinning ** ((isCore ? 0.25 : 0.75) * (1 - level));
      pen.globalAlpha = strength * share * (ends.length > 1 ? 0.7 : 1);
      pen.lineWidth = (isCore ? 1.1 : 0.8) + 3 * level ** 2;
      pen.strokeStyle = level ? loaded : idle;
      pen.setLineDash(link.kind === "peer" && links.length <= FEW_LINKS ? [3, 3] : []);
      const [a, c, b] = this.curve(link);
      pen.beginPath();
      pen.moveTo(a[0], a[1]);
      pen.quadraticCurveTo(c[0], c[1], b[0], b[1]);
      pen.stroke();
    }
  }

  draw() {
    const { domains, links, members } = this.network;
    const { linkTrouble, memberTrouble, ends, paths, used, shown, chosen } = this.view;
    const scale = this.fit.k * this.zoom.k;
    const translate = (/** @type {{x: number, y: number}} */ it) => `translate(${this.pixel(it)})`;
    this.domains
      .selectAll("circle")
      .data(domains)
      .join("circle")
      .attr("transform", translate)
      .attr("r", (it) => it.radius * scale);
    this.domains
      .selectAll("text")
      .data(domains)
      .join("text")
      .attr("transform", translate)
      .attr("y", (it) => (it.y > 0.01 ? it.radius * scale + 16 : -it.radius * scale - 6))
      .text((it) => `Domain ${it.name}`);

    /** @type {(kind: string, all: Path[]) => {kind: string, d: string}[]} */
    const lines = (kind, all) => all.map((path) => ({ kind, d: this.outline(path) }));
    const alone = (/** @type {Iterable<number>} */ indices) => Array.from(indices, (it) => [2 * it]);
    const near = chosen && "links" in chosen ? chosen.links : chosen ? [chosen] : [];
    this.lines
      .selectAll("path")
      .data([
        ...lines("used", used),
        ...lines("flow", used),
        ...lines("spare", alone(new Set(paths.flat().map((end) => end >> 1)))),
        ...lines(near.length > 1 ? "near" : "chosen", alone(near.map((it) => it.index))),
        ...lines("shown", shown),
        ...[...linkTrouble].flatMap(([index, kind]) => lines(kind, alone([index]))),
      ])
      .join("path")
      .attr("class", (it) => it.kind)
      .attr("d", (it) => it.d);
    this.lines
      .selectAll("text")
      .data([...linkTrouble].filter(([, kind]) => kind === "cut").slice(0, 20))
      .join("text")
      .attr("transform", ([index]) => `translate(${this.along(links[index], 0.5)})`)
      .text("×");

    const onPath = new Set([...ends, ...[...used, ...shown].flatMap((path) => this.network.membersOf(path))]);
    this.dots
      .selectAll("circle")
      .data(members)
      .join("circle")
      .attr("class", "member")
      .attr("data-name", (it) => it.name)
      .attr("transform", translate)
      .attr("r", (it) => this.radius(it) + (ends.includes(it) ? 3 : 0))
      .classed("core", (it) => it.core)
      .classed("on-path", (it) => onPath.has(it))
      .classed("end", (it) => ends.includes(it))
      .classed("ailing", (it) => memberTrouble.has(it.index))
      .classed("chosen", (it) => it === chosen);

    // Those that matter most are named first, and no name covers another.
    /** @type {Member[]} */
    const named = [];
    for (const member of new Set([...onPath, ...(scale > 45 ? members : [])])) {
      const [x, y] = this.pixel(member);
      const covers = (/** @type {Member} */ other) => {
        const [u, v] = this.pixel(other);
        const hidesEnd = ends.includes(other) && Math.abs(u - x) < 42 && v > y && v - y < 32;
        return hidesEnd || (Math.abs(u - x) < 74 && Math.abs(v - y) < 15);
      };
      const isSeen = x > 0 && y > 0 && x < this.element.clientWidth && y < this.element.clientHeight;
      if (isSeen && !named.some(covers)) named.push(member);
    }
    this.labels
      .selectAll("text")
      .data(named)
      .join("text")
      .attr("class", (it) => (onPath.has(it) ? "label strong" : "label"))
      .attr("transform", translate)
      .attr("y", (it) => this.radius(it) + 16)
      .text((it) => it.name);
  }
}

/** @param {Link} link */
export function linkTitle(link) {
  const kind = { core: "Core link", child: "Parent to child", peer: "Peering link" }[link.kind];
  return `${link.ends.join(" – ")}\n${kind}, ${link.latency} ms`;
}

/** @param {Member} member */
export function memberTitle(member) {
  return `${member.name}\n${member.core ? "Core" : "Member"} with ${member.links.length} links`;
}

/** @param {string} id */
export function byId(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}
