// Asks for the overview every second, and shows it. Figures that are not live are never shown as if
// they were.

import { element, fill, foreign, table } from "./dom.js";
import * as format from "./format.js";
import { showGovernance } from "./governance.js";
import { link, listenForLookUps } from "./look-up.js";
import { showTraffic } from "./traffic.js";
import { isSound, showValidators } from "./validators.js";

const REFRESH_MS = 1000;
const PATIENCE_MS = 4000;

// By what `/ready` says before its colon.
const STATES = {
  ready: ["good", "Ready"],
  starting: ["warning", "Starting"],
  behind: ["warning", "Behind"],
  refilling: ["warning", "Refilling"],
  following: ["warning", "Not a member"],
  forgot: ["warning", "Rejoining"],
  recovering: ["warning", "Recovering"],
  "left out": ["warning", "Left out"],
  signer: ["bad", "Signer away"],
  clock: ["bad", "Wrong clock"],
  "too old": ["bad", "Needs an upgrade"],
  "disk full": ["bad", "Disk full"],
  stuck: ["bad", "Stuck"],
};

function showState(tone, text) {
  document.querySelector("#state").className = tone;
  fill("#state", text);
}

function showHeader({ network, validators, me, obstacle, now }) {
  // A newcomer that is not yet seated, and a member that has left, have no entry.
  const { name, region } = validators[me] ?? { name: "Guest", region: "no vote" };
  document.title = `${name} · Tidewater`;
  fill("#identity", element("b", {}, foreign(name)), " · ", foreign(region), " · ", foreign(network));
  fill("#clock", `${format.time(now)} UTC`);
  const [tone, text] = STATES[obstacle?.split(":")[0] ?? "ready"] ?? ["bad", obstacle];
  showState(...(validators[me] || tone === "bad" ? [tone, text] : STATES.following));
  document.querySelector("#state").title = obstacle ?? "";
}

function figure(id, label, value, note, tone = "") {
  const parts = [element("h2", {}, label), element("output", { class: tone }, value)];
  return element("div", { id, class: "panel" }, ...parts, element("p", {}, note));
}

function committeeFigure({ validators, quorum }) {
  const sound = validators.filter(isSound).length;
  const [tone, note] =
    sound < quorum ? ["bad", `${quorum - sound} short of a quorum of ${quorum}`]
    : [sound > quorum ? "" : "warning", `${sound - quorum} to spare over a quorum of ${quorum}`];
  return figure("healthy", "Healthy validators", `${sound} / ${validators.length}`, note, tone);
}

function historyFigure({ validators, me, quorum, refill_blocks, coded_cuts, dealt_pieces }) {
  const whole = validators.filter((it) => it.is_whole).length;
  const note =
    !validators[me] ? "of the members"
    : validators[me].is_whole ? "whole here"
    : refill_blocks ? `${format.plural(refill_blocks, "block")} to refill here`
    : "catching up here";
  const coded = coded_cuts ? `; ${format.plural(coded_cuts, "cut")} coded, ${dealt_pieces} of 100 pieces here` : "";
  const tone = whole < quorum ? "bad" : whole === quorum && whole < validators.length ? "warning" : "";
  return figure("whole", "Whole histories", `${whole} / ${validators.length}`, note + coded, tone);
}

function roomFigure({ fullest_room }) {
  if (!fullest_room) return figure("room", "Fullest room", format.NONE, "no currency");
  const { currency, kind, used, limit } = fullest_room;
  const share = limit ? used / limit : 1;
  const note = `${format.compact(used)} of ${format.compact(limit)} ${currency} ${kind}`;
  const tone = share >= 1 ? "bad" : share > 0.8 ? "warning" : "";
  return figure("room", "Fullest room", format.percent(share), note, tone);
}

function showFigures(overview) {
  const { traffic, height, round, now, committed_at, log_length, waiting_transfers } = overview;
  const [p50, p99] = [traffic.latency?.p50_ms, traffic.latency?.p99_ms].map(format.duration);
  const peak = format.count(Math.max(0, ...traffic.seconds.map(([executed]) => executed)));
  const age = height ? `${format.duration(Math.max(0, now - committed_at) / 1000)} old` : "genesis";
  const waiting = `${format.count(waiting_transfers)} waiting here for a receipt`;
  fill(
    "#figures",
    figure("throughput", "Transfers a second", format.rate(traffic.transfers_per_s), `peak ${peak}`),
    figure("median", "Median latency", p50, `p99 ${p99}, last minute`),
    committeeFigure(overview),
    historyFigure(overview),
    figure("height", "Last final block", format.count(height), `${age}, round ${format.count(round)}`),
    figure("log-length", "Transfers in the log", format.count(log_length), waiting),
    roomFigure(overview),
  );
}

function showBlocks({ blocks, validators, governance }) {
  // An index means something only within its epoch.
  const leader = ({ height, proposer }) =>
    (height > governance.began_after && validators[proposer]?.name) || format.NONE;
  const columns = [
    ["Height", "height", (block) => link(`block ${block.height}`, format.count(block.height))],
    ["Time", "time", (block) => format.preciseTime(block.timestamp)],
    ["Leader", "name", (block) => foreign(leader(block))],
    ["Transfers", "number", (block) => format.count(block.transfers)],
    ["Size", "number", (block) => format.bytes(block.size_bytes)],
  ];
  fill("#blocks div", table(columns, blocks, (block) => (block.transfers ? {} : { class: "quiet" })));
}

async function fetchOverview() {
  const response = await fetch("console/overview", { signal: AbortSignal.timeout(PATIENCE_MS) });
  if (!response.ok) throw new Error(response.statusText);
  return response.json();
}

async function refresh() {
  const overview = await fetchOverview().catch(() => null);
  setTimeout(refresh, REFRESH_MS);
  document.body.classList.toggle("stale", !overview);
  if (!overview) return showState("bad", "No answer from the validator");
  for (const show of [showHeader, showFigures, showGovernance, showValidators, showBlocks, showTraffic]) {
    show(overview);
  }
}

listenForLookUps();
refresh();
