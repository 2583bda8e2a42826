// The delay of the last minute.

/**
 * A step's time in seconds, its longest delay in milliseconds, and how many of its messages failed.
 * @typedef {[number, number | null, number]} Step
 */

const SPAN_S = 60;
const INSET = { left: 62, right: 16, top: 10, bottom: 22 };

/**
 * @param {HTMLElement} element
 * @param {number} now
 * @param {Step[]} steps
 * @param {{from: number, until: number | null}[]} faults
 */
export function drawDelays(element, now, steps, faults) {
  const [right, bottom] = [element.clientWidth - INSET.right, element.clientHeight - INSET.bottom];
  // It spans less while there is little to show.
  const span = Math.min(SPAN_S, Math.max(15, now - (steps[0]?.[0] ?? now)));
  const x = d3.scaleLinear([-span, 0], [INSET.left, right]).clamp(true);
  const y = d3.scaleLinear([0, 1.15 * (d3.max(steps, (it) => it[1]) ?? 10)], [bottom, INSET.top]).nice(4);
  const svg = d3.select(element).selectAll("svg").data([0]).join("svg");
  /** @type {(name: string) => d3.Selection<SVGGElement, number, d3.BaseType, unknown>} */
  const layer = (name) => /** @type {any} */ (svg.selectAll(`g.${name}`).data([0]).join("g").attr("class", name));

  const delays = d3
    .axisLeft(y)
    .ticks(4)
    .tickSize(INSET.left - right);
  layer("y")
    .attr("transform", `translate(${INSET.left},0)`)
    .call(delays.tickPadding(8).tickFormat((it) => `${it} ms`));
  const times = d3.axisBottom(x).ticks(6).tickSize(0).tickPadding(8);
  layer("x")
    .attr("transform", `translate(0,${bottom})`)
    .call(times.tickFormat((it) => (it ? `${-it} s ago` : "now")));

  /** @type {(name: string, spans: number[][], top: number) => void} */
  const bands = (name, spans, top) =>
    layer(name)
      .selectAll("rect")
      .data(spans)
      .join("rect")
      .attr("x", ([from]) => x(from - now))
      .attr("width", ([from, until]) => x(until - now) - x(from - now))
      .attr("y", top)
      .attr("height", bottom - top);
  const during = faults.map((it) => [it.from, it.until ?? now]);
  const failed = steps.filter((it) => it[2]).map(([at]) => [at, at + 0.12]);
  bands("faults", during, INSET.top);
  bands(
    "onsets",
    faults.map(({ from }) => [from, from + span / 500]),
    INSET.top,
  );
  bands("failed", failed, bottom - 8);

  /** @type {d3.Area<Step>} */
  const area = d3.area(
    (it) => x(it[0] - now),
    bottom,
    (it) => y(it[1] ?? 0),
  );
  area.defined((it) => it[1] !== null);
  layer("delay")
    .selectAll("path")
    .data([area(steps), area.lineY1()(steps)])
    .join("path")
    .attr("class", (_, at) => (at ? "line" : "area"))
    .attr("d", (it) => it);
}
