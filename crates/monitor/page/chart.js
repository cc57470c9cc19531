// Draws series: lists of `[unix_ms, value]`.

import { clock, el, withTip } from "./format.js";

/** One field of each point that has it. */
export const levels = (points, field) =>
  points.filter((point) => point[field] != null).map((point) => [point.unix_ms, point[field]]);

/** How fast a count grew, per second. */
export const rates = (points, field) =>
  points.slice(1).map((point, i) => {
    const seconds = Math.max(1, point.unix_ms - points[i].unix_ms) / 1000;
    return [point.unix_ms, (point[field] - points[i][field]) / seconds];
  });

export const last = (series) => series.at(-1)?.[1];

/** A plot with axes. `marks` are times to point out. */
export function chart(series, hue, format, marks) {
  if (series.length < 2) return el("p.quiet", "Too few samples to draw.");
  const [top, from, to] = [ceiling(series), series[0][0], series.at(-1)[0]];
  const labels = (values, text) => values.map((value) => el("span", text(value)));
  const drawing = plot(series, hue, format, marks);
  drawing.firstChild.prepend(path("grid", "M0,0H100M0,50H100M0,100H100"));
  return el(
    "div.chart",
    el("div.y", labels([top, top / 2, 0], format)),
    drawing,
    el("div.x", labels([from, (from + to) / 2, to], clock)),
  );
}

/** A bare plot, which starts at zero and stretches to any size. */
export function plot(series, hue, format, marks = []) {
  if (series.length < 2) return el("div.plot");
  const [top, from, to] = [ceiling(series), series[0][0], series.at(-1)[0]];
  const x = (time) => (100 * (time - from)) / Math.max(1, to - from);
  const line = series.map(([time, value]) => `${x(time)},${100 - (100 * value) / top}`).join("L");
  const ticks = marks.filter((time) => from <= time && time <= to).map((time) => `M${x(time)},100v-6`);

  const svg = document.createElementNS(SVG, "svg");
  svg.setAttribute("viewBox", "0 0 100 100");
  svg.setAttribute("preserveAspectRatio", "none");
  svg.append(path("area", `M0,100L${line}V100Z`), path("line", `M${line}`), path("marks", ticks.join("")));
  return withTip(el(`div.plot.${hue}`, svg), (pointer) => {
    const box = svg.getBoundingClientRect();
    const distance = ([time]) => Math.abs(x(time) - (100 * (pointer.clientX - box.left)) / box.width);
    const [time, value] = series.reduce((a, b) => (distance(a) < distance(b) ? a : b));
    return `${format(value)} at ${clock(time)}`;
  });
}

const SVG = "http://www.w3.org/2000/svg";

function path(name, steps) {
  const path = document.createElementNS(SVG, "path");
  path.setAttribute("class", name);
  path.setAttribute("d", steps);
  return path;
}

/** A round number above every value. */
function ceiling(series) {
  const most = Math.max(1, ...series.map(([, value]) => value));
  const power = 10 ** Math.floor(Math.log10(most));
  return power * [1.2, 1.6, 2, 3, 4, 5, 6, 8, 10].find((step) => step * power >= Math.max(2, most));
}
