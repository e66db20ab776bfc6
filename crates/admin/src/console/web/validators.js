// The committee: a line for each member, and a list of those that need attention.

import { bar, element, fill, foreign, table } from "./dom.js";
import * as format from "./format.js";

/** A committee larger than this is set in several narrow tables. */
const MAX_IN_ONE_TABLE = 12;
const MAX_TABLES = 3;
const HIGH_QUOTA = 0.8;

// Each has a sign of its own, for those who cannot tell the colours apart.
const CONDITIONS = {
  lied: { tone: "bad", sign: "◆", word: "Lied" },
  duplicate: { tone: "bad", sign: "■", word: "Ran twice" },
  unreachable: { tone: "bad", sign: "✕", word: "Unreachable" },
  lagging: { tone: "warning", sign: "▲", word: "Lagging" },
  slow: { tone: "warning", sign: "▼", word: "Slow" },
  healthy: { tone: "good", sign: "●", word: "Healthy" },
};

const LIES = {
  "double-vote": "voted for two blocks at once",
  "wrong-results": "signed false results",
};

const conditionOf = ({ lies, has_run_twice, health }) =>
  lies.length ? "lied" : has_run_twice ? "duplicate" : health;

export const isSound = (validator) => conditionOf(validator) === "healthy";

function sign(validator) {
  const { tone, sign, word } = CONDITIONS[conditionOf(validator)];
  return element("span", { class: tone, role: "img", "aria-label": word }, sign);
}

function columns({ validators, me, leader }, isWide) {
  const roles = ({ index }) => [index === leader && "leader", index === me && "here"].filter(Boolean);
  const tag = (role) => element("span", { class: `tag ${role}` }, role);
  // A narrow table has no room for words, so there the number itself is the tag.
  const tags = (it) => (isWide ? roles(it).map(tag) : []);
  const marks = (it) => (isWide ? "" : roles(it).map((role) => `tag ${role}`).join(" "));
  // An even share fills half the bar, unless somebody has more than twice that.
  const fullShare = Math.max(2 / validators.length, ...validators.map((it) => it.share));
  const wide = (...column) => (isWide ? [column] : []);
  return [
    ["", "sign", sign],
    ["#", "index", (it) => element("span", { class: marks(it) }, it.index)],
    ["Name", "name", (it) => element("div", {}, foreign(it.name), ...tags(it))],
    ...wide("Region", "region", (it) => foreign(it.region)),
    ...wide("Health", "health", (it) => CONDITIONS[conditionOf(it)].word),
    ...wide("History", "history", (it) => (it.is_whole ? "Whole" : "Not whole")),
    ...wide("Release", "release", (it) => it.release ?? format.NONE),
    ...wide("Round trip", "number trip", (it) => format.duration(it.round_trip_ms)),
    ["Lag", "number lag", (it) => (it.lag_blocks == null ? format.NONE : format.compact(it.lag_blocks))],
    ["Votes", "number votes", (it) => (it.votes_in_time == null ? format.NONE : `${it.votes_in_time}%`)],
    [isWide ? "Share of data" : "Data", "meter share", (it) =>
      element("div", {}, bar(it.share / fullShare), format.percent(it.share, 1))],
    ["Junk", "number junk", (it) => format.percent(it.junk)],
    [isWide ? "Quota in use" : "Quota", "meter quota", (it) =>
      element("div", {}, bar(it.quota, it.quota < HIGH_QUOTA ? "" : "warning"), format.percent(it.quota))],
  ];
}

function showTables(overview) {
  const { validators } = overview;
  const count = Math.min(Math.ceil(validators.length / MAX_IN_ONE_TABLE), MAX_TABLES);
  const length = Math.ceil(validators.length / count);
  const shown = columns(overview, count === 1);
  const attributes = (it) => ({ class: conditionOf(it), title: [it.name, it.region, it.release ?? []].flat().join(", ") });
  const part = (_, at) => table(shown, validators.slice(at * length, (at + 1) * length), attributes);
  document.querySelector("#validators div").className = count === 1 ? "wide" : "narrow";
  fill("#validators div", ...Array.from({ length: count }, part));
}

function complaint({ lies, has_run_twice, health, lag_blocks, votes_in_time }) {
  if (lies.length) {
    const proof = element("a", { href: "evidence", download: "evidence.json" }, "proof");
    return [`${lies.map((lie) => LIES[lie] ?? lie).join(" and ")}: `, proof];
  }
  if (has_run_twice) return ["two processes have used its key"];
  if (health === "unreachable") return ["cannot be reached"];
  if (health === "slow") return [`votes in time for ${votes_in_time}% of the blocks`];
  return [lag_blocks ? `is ${format.plural(lag_blocks, "block")} behind` : "is not keeping up"];
}

function showAttention({ validators }) {
  const severity = (validator) => Object.keys(CONDITIONS).indexOf(conditionOf(validator));
  const faulty = validators.filter((it) => !isSound(it)).sort((a, b) => severity(a) - severity(b));
  const item = (it) =>
    element("li", {}, sign(it), foreign(it.name), element("span", {}, ...complaint(it)));
  const calm = element("li", { class: "quiet" }, "All keep up, and none has been caught lying.");
  fill("#attention ul", ...(faulty.length ? faulty.map(item) : [calm]));
}

export function showValidators(overview) {
  showTables(overview);
  showAttention(overview);
}
