// The two charts, and the stages of a transfer's wait.

import { bar, element, fill, shape } from "./dom.js";
import * as format from "./format.js";

const MARGIN = { top: 10, right: 6, bottom: 24, left: 58 };
const MAX_GRID_STEPS = 4;

/** The least of 1, 2, 5, 10, 20, ... with which the grid reaches `highest`. */
function gridStep(highest) {
  const least = Math.max(highest / MAX_GRID_STEPS, 1);
  const power = 10 ** Math.floor(Math.log10(least));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => step >= least);
}

/** A second without a value breaks the line. A value between two such seconds is a dash. */
function trace(values, x, y) {
  const step = (value, at) => {
    if (value == null) return "";
    const point = `${x(values.length - 1 - at)},${y(value)}`;
    return values[at - 1] == null ? `M${point}h-2h4h-2` : `L${point}`;
  };
  return values.map(step).join("");
}

/** Each of `series` is a class, and a value for each second up to now. */
function chart(selector, series, spanSeconds, label) {
  const { clientWidth: width, clientHeight: height } = document.querySelector(selector);
  const [left, right, bottom] = [MARGIN.left, width - MARGIN.right, height - MARGIN.bottom];
  const highest = Math.max(1, ...series.flatMap(([, values]) => values.map((it) => it ?? 0)));
  const step = gridStep(highest);
  const top = Math.ceil(highest / step) * step;
  const x = (secondsAgo) => right - (secondsAgo / spanSeconds) * (right - left);
  const y = (value) => bottom - (value / top) * (bottom - MARGIN.top);

  const parts = [];
  for (let value = 0; value <= top; value += step) {
    parts.push(shape("path", { class: "grid", d: `M${left},${y(value)}H${right}` }));
    parts.push(shape("text", { x: left - 8, y: y(value) + 4 }, label(value)));
  }
  for (let ago = 0; ago <= spanSeconds; ago += 60) {
    const style = { textAnchor: ago ? "middle" : "end" };
    parts.push(shape("text", { x: x(ago), y: height - 4, style }, ago ? `−${ago / 60} min` : "now"));
  }
  for (const [kind, values] of series) {
    const line = trace(values, x, y);
    const floor = line && kind === "area" ? `V${bottom}H${x(values.length - 1)}Z` : "";
    parts.push(shape("path", { class: `series ${kind}`, d: line + floor }));
  }
  fill(selector, shape("svg", { width, height }, ...parts));
}

function showStages({ stages, latency }) {
  const longest = Math.max(...stages.map(([, ms]) => ms)) || 1;
  const row = ([name, ms]) =>
    element("li", {}, name, bar(ms / longest), element("b", {}, format.duration(latency && ms)));
  fill("#stages ol", ...stages.map(row));
}

export function showTraffic({ traffic }) {
  const { seconds } = traffic;
  const span = Math.max(1, Math.ceil(seconds.length / 60)) * 60;
  const rates = seconds.map(([executed]) => executed);
  chart("#rate .chart", [["area", rates], ["rate", rates]], span, format.compact);
  if (seconds.some(([, latency]) => latency)) {
    const series = (kind) => [kind, seconds.map(([, latency]) => latency?.[`${kind}_ms`])];
    chart("#latency .chart", ["p99", "p50"].map(series), span, format.duration);
  } else {
    fill("#latency .chart", element("p", {}, "No client has paid through this validator lately."));
  }
  showStages(traffic);
}
