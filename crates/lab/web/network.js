// Members and links, and where each is drawn.

/**
 * What the lab sends: each member's name and whether it is a core; each link's two members and interfaces, its kind
 * and its latency.
 * @typedef {{members: [string, boolean][], links: [number, number, number, number, string, number][]}} Topology
 * @typedef {{index: number, name: string, core: boolean, domain: string, links: Link[], x: number, y: number}} Member
 * @typedef {{index: number, a: Member, b: Member, ends: string[], kind: string, latency: number, bend: number}} Link
 * @typedef {{name: string, members: Member[], radius: number, x: number, y: number}} Domain
 * A path is the link ends that it leaves by: twice the link's index, plus one for its second end.
 * @typedef {number[]} Path
 */

const TURN = 2 * Math.PI;
// In the unit of the least distance between two members of a ring.
const RING_GAP = 1.35;
const CORE_GAP = 1.9;
const DOMAIN_GAP = 1.6;

export class Network {
  /**
   * @param {Topology} topology
   * @param {number} aspect The picture's width over its height.
   */
  constructor(topology, aspect) {
    /** @type {Member[]} */
    this.members = topology.members.map(([name, core], index) => {
      return { index, name, core, domain: name.split("-")[0], links: [], x: 0, y: 0 };
    });
    /** @type {Link[]} */
    this.links = topology.links.map(([first, firstId, second, secondId, kind, latency], index) => {
      const [a, b] = [this.members[first], this.members[second]];
      const twins = a.links.filter((it) => it.a === b || it.b === b).length;
      const bend = (first < second ? 1 : -1) * (0.06 + 0.12 * Math.ceil(twins / 2) * (twins % 2 ? -1 : 1));
      const link = { index, a, b, ends: [`${a.name}#${firstId}`, `${b.name}#${secondId}`], kind, latency, bend };
      a.links.push(link);
      b.links.push(link);
      return link;
    });
    /** @type {Domain[]} */
    this.domains = d3
      .groups(this.members, (it) => it.domain)
      .sort(([a], [b]) => Number(a) - Number(b))
      .map(([name, members]) => ({ name, members, radius: placeMembers(members), x: 0, y: 0 }));
    placeDomains(this.domains, aspect);
  }

  /**
   * Each link of a path, with the members that it leads from and to.
   * @param {Path} path
   */
  steps(path) {
    return path.map((end) => {
      const link = this.links[end >> 1];
      return end & 1 ? { link, from: link.b, to: link.a } : { link, from: link.a, to: link.b };
    });
  }

  /** @param {Path} path */
  membersOf(path) {
    return this.steps(path).flatMap(({ from, to }, at) => (at ? [to] : [from, to]));
  }
}

/**
 * Puts the cores in the middle and each generation of children around them, near their parents. Returns the radius.
 * @param {Member[]} members
 */
function placeMembers(members) {
  /** @type {Map<Member, number>} */
  const angles = new Map();
  const parents = (/** @type {Member} */ child) =>
    child.links.filter((it) => it.kind === "child" && it.b === child && angles.has(it.a)).map((it) => it.a);
  /** @type {(ring: Member[], radius: number, start: number) => void} */
  const place = (ring, radius, start) =>
    ring.forEach((member, at) => {
      const angle = start + (TURN * at) / ring.length;
      angles.set(member, angle);
      [member.x, member.y] = [radius * Math.cos(angle), radius * Math.sin(angle)];
    });

  const cores = members.filter((it) => it.core);
  let radius = cores.length > 1 ? Math.max(0.9, (cores.length * CORE_GAP) / TURN) : 0;
  place(cores, radius, -TURN / 4);
  for (;;) {
    const children = members.filter((it) => !angles.has(it) && parents(it).length);
    if (!children.length) return radius + 0.8;
    const wanted = (/** @type {Member} */ child) => {
      const above = parents(child).map((it) => angles.get(it) ?? 0);
      return Math.atan2(d3.sum(above, Math.sin), d3.sum(above, Math.cos));
    };
    const sorted = d3.sort(children, wanted);
    // The turn of the whole ring that brings its members nearest to where they want to be.
    const misses = sorted.map((it, at) => wanted(it) - (TURN * at) / sorted.length);
    const start = Math.atan2(d3.sum(misses, Math.sin), d3.sum(misses, Math.cos)) + 0.9 / (sorted.length + 1);
    const rings = Math.ceil(sorted.length / (TURN * (radius + 2 * RING_GAP)));
    for (let ring = 0; ring < rings; ring++) {
      radius += RING_GAP;
      const share = sorted.filter((_, at) => at % rings === ring);
      place(share, radius, start + (TURN * ring) / sorted.length);
    }
  }
}

/**
 * Puts the domains on the smallest ellipse on which they do not touch.
 * @param {Domain[]} domains
 * @param {number} aspect
 */
function placeDomains(domains, aspect) {
  const start = domains.length % 2 ? -TURN / 4 : TURN / 2;
  const spots = domains.map((_, at) => {
    const angle = start + (TURN * at) / domains.length;
    return [Math.cos(angle) * Math.max(1, aspect) ** 1.3, Math.sin(angle)];
  });
  const needs = d3.cross(d3.range(domains.length), d3.range(domains.length), (a, b) => {
    const apart = Math.hypot(spots[a][0] - spots[b][0], spots[a][1] - spots[b][1]);
    return a < b ? (domains[a].radius + domains[b].radius + DOMAIN_GAP) / apart : 0;
  });
  const scale = d3.max(needs) ?? 0;
  domains.forEach((domain, at) => {
    [domain.x, domain.y] = spots[at].map((it) => it * scale);
    domain.members.forEach((it) => ([it.x, it.y] = [it.x + domain.x, it.y + domain.y]));
  });
}
