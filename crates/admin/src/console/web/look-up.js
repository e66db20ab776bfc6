// The search. What is looked up stands after the `#` of the address, so it can be linked to.

import { element, fill, foreign, table } from "./dom.js";
import * as format from "./format.js";

const EXCUSES = {
  nothing: "No such transfer or block is in the log so far, and no such wallet has money or a history.",
  malformed:
    "A transfer's id is 64 hexadecimal digits, an address begins with tw1, a position is a whole number, " +
    "and a block is written as “block 77”.",
};

const dialog = document.querySelector("#finding");
const wanted = () => location.hash.slice(1);
const amount = ({ amount, currency }) => `${format.decimal(amount)} ${currency}`;
const short = (wallet) => link(wallet, `${wallet.slice(0, 12)}…`);
const message = (title, text) => [element("h2", {}, title), element("p", {}, text)];

export const link = (find, label = find, page = {}) =>
  element("a", { href: `#${new URLSearchParams({ find, ...page })}` }, label);

function facts(entries) {
  const pair = ([term, value]) => [element("dt", {}, term), element("dd", {}, ...[value].flat())];
  return element("dl", {}, ...Object.entries(entries).flatMap(pair));
}

/** What a transfer does, as facts. */
function deeds({ legs, action }, party = link) {
  const leg = (it) => [`${amount(it)} from `, party(it.from), " to ", party(it.to)];
  if (action?.kind === "seize") return { Seizure: leg(legs[0]) };
  if (legs.length === 1) return { Payment: leg(legs[0]) };
  if (legs.length) return Object.fromEntries(legs.map((it, index) => [`Leg ${index}`, leg(it)]));
  if (action?.kind === "govern") {
    return { Order: `Governance: ${Object.keys(action.entry)[0].replace("_", " ")}` };
  }
  if (action?.kind === "freeze") {
    return { Order: [`${action.frozen ? "Freeze" : "Thaw"} ${action.currency} of `, party(action.wallet)] };
  }
  if (action?.kind !== "change") return { Order: "Of a kind that this version does not know" };
  const [[name, value]] = Object.entries(action.setting);
  return { Order: [`Set the ${name.replace("_", " ")} of `, party(action.wallet), ` to ${value}`] };
}

function outcome({ rejection }) {
  return element("b", { class: rejection ? "bad" : "good" }, rejection ? `Rejected: ${rejection}` : "Applied");
}

function transfer(line) {
  const file = { href: `console/receipt/${line.id}`, download: `receipt-${line.position}.json` };
  return [
    element("h2", {}, "Transfer"),
    element("output", {}, line.legs.map(amount).join(", ")),
    facts({
      Outcome: outcome(line),
      Id: element("code", {}, line.id),
      ...deeds(line),
      [line.action?.hold ? "Signer's reference" : "Reference"]: element("code", {}, foreign(line.reference)),
      Position: [`${format.count(line.position)}, in `, link(`block ${line.height}`)],
      Time: `${format.dateAndTime(line.timestamp)} UTC`,
      Memo: element("div", { class: "memo" }, line.memo ? foreign(line.memo) : format.NONE),
      Receipt: element("a", file, "Save the receipt"),
    }),
  ];
}

function page(columns, rows, more) {
  const position = ["Position", "position", (row) => link(row.id, format.count(row.position))];
  if (!rows.length) return [element("p", {}, "No transfers.")];
  return [table([position, ...columns], rows), element("nav", {}, more)];
}

function account(wallet, { balance, settings, lines, next }) {
  const { currency, height, frozen } = settings;
  const isOurs = (leg) => leg.currency === currency && [leg.from, leg.to].includes(wallet);
  const rows = lines.flatMap((line) => line.legs.filter(isOurs).map((leg) => ({ ...line, ...leg })));
  const columns = [
    ["Time (UTC)", "date", (row) => format.dateAndTime(row.timestamp)],
    ["Other party", "party", (row) => short(row.from === wallet ? row.to : row.from)],
    ["Memo", "name", (row) => foreign(row.memo)],
    ["Paid", "number", (row) => (row.from === wallet ? format.decimal(row.amount) : "")],
    ["Received", "number", (row) => (row.to === wallet ? format.decimal(row.amount) : "")],
  ];
  const unit = element("small", {}, `${currency}${frozen ? ", frozen" : ""}, after block ${format.count(height)}`);
  const older = next == null ? "" : link(wallet, "Older transfers", { currency, cursor: next });
  return [element("output", {}, `${format.decimal(balance)} `, unit), ...page(columns, rows, older)];
}

function wallet({ id, accounts }) {
  const { signing_key, recovery_key, consent } = accounts[0].settings;
  const control = facts({
    Address: element("code", {}, id),
    "Signing key": element("code", {}, signing_key),
    "Recovery key": element("code", {}, recovery_key ?? format.NONE),
    Consent: consent ? "It must sign the payments that credit it" : "Not required",
  });
  return [element("h2", {}, "Wallet"), control, ...accounts.flatMap((it) => account(id, it))];
}

function block({ results, lines, next }) {
  const deed = (parts) => element("p", {}, ...[parts].flat());
  const columns = [
    ["What it does", "deeds", (line) => Object.values(deeds(line, short)).map(deed)],
    ["Outcome", "date", outcome],
  ];
  const more = next == null ? "" : link(`block ${results.height}`, "More transfers", { cursor: next });
  return [
    element("h2", {}, `Block ${format.count(results.height)}`),
    facts({
      Time: `${format.dateAndTime(results.date ?? results.timestamp)} UTC`,
      Digest: element("code", {}, results.block),
      Transfers: format.count(results.entry_count),
    }),
    ...page(columns, lines, more),
  ];
}

async function find(hash) {
  const search = new URLSearchParams(hash);
  search.set("text", search.get("find") ?? "");
  const response = await fetch(`console/look-up?${search}`);
  if (!response.ok) throw new Error(await response.text());
  const finding = await response.json();
  if (finding.kind === "bad_address") return message("Not an address", `Give it whole: ${finding.why}.`);
  return { transfer, wallet, block }[finding.kind]?.(finding) ?? message("Not found", EXCUSES[finding.kind]);
}

async function show() {
  const hash = wanted();
  if (!hash) return dialog.close();
  const parts = await find(hash).catch((error) => message("No answer", error.message));
  if (hash !== wanted()) return;
  fill("#finding div", ...parts);
  if (!dialog.open) dialog.showModal();
}

export function listenForLookUps() {
  document.querySelector("#search").addEventListener("submit", (event) => {
    event.preventDefault();
    const field = event.target.elements.text;
    location.hash = new URLSearchParams({ find: field.value });
    field.value = "";
    // Or Chromium gives it back the focus without a caret, once a link in the result was followed.
    field.blur();
  });
  // Not on "close", which comes a frame later and could wipe out the next search.
  for (const dismissal of ["submit", "cancel"]) {
    dialog.addEventListener(dismissal, () => history.replaceState(null, "", location.pathname));
  }
  addEventListener("hashchange", show);
  show();
}
