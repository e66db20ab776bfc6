// The search. What is looked up stands after the `#` of the address, so it can be linked to.

import { element, fill, foreign, table } from "./dom.js";
import * as format from "./format.js";

const EXCUSES = {
  nothing: "No such transfer is in the log so far, and no such wallet has money or a history.",
  malformed: "An id is 64 hexadecimal digits, and a position is a whole number.",
};

const dialog = document.querySelector("#finding");
const wanted = () => new URLSearchParams(location.hash.slice(1)).get("find");
const link = (text, label = text) => element("a", { href: `#find=${text}` }, label);
const amount = (digits) => format.count(BigInt(digits));
const message = (title, text) => [element("h2", {}, title), element("p", {}, text)];

function facts(entries) {
  const pair = ([term, value]) => [element("dt", {}, term), element("dd", {}, value)];
  return element("dl", {}, ...Object.entries(entries).flatMap(pair));
}

function transfer(line) {
  const [tone, outcome] = line.rejection ? ["bad", `Rejected: ${line.rejection}`] : ["good", "Applied"];
  return [
    element("h2", {}, "Transfer"),
    element("output", {}, `${amount(line.amount)} `, element("small", {}, `${line.currency} minor units`)),
    facts({
      Outcome: element("b", { class: tone }, outcome),
      Id: element("code", {}, line.id),
      From: link(line.sender),
      To: link(line.payee),
      Reference: element("code", {}, line.reference),
      Position: `${format.count(line.position)}, in block ${format.count(line.height)}`,
      Time: `${format.dateAndTime(line.timestamp)} UTC`,
      Memo: element("div", { class: "memo" }, line.memo ? foreign(line.memo) : format.NONE),
    }),
  ];
}

function account(wallet, { currency, balance, height, lines }) {
  const other = (line) => (line.sender === wallet ? line.payee : line.sender);
  const columns = [
    ["Position", "position", (line) => link(line.id, format.count(line.position))],
    ["Time (UTC)", "date", (line) => format.dateAndTime(line.timestamp)],
    ["Other party", "party", (line) => link(other(line), `${other(line).slice(0, 12)}…`)],
    ["Memo", "name", (line) => foreign(line.memo)],
    ["Paid", "number", (line) => (line.sender === wallet ? amount(line.amount) : "")],
    ["Received", "number", (line) => (line.payee === wallet ? amount(line.amount) : "")],
  ];
  const unit = element("small", {}, `${currency} minor units, after block ${format.count(height)}`);
  const statement = lines.length ? table(columns, lines) : element("p", {}, "No transfers yet.");
  return [element("output", {}, `${amount(balance)} `, unit), statement];
}

function wallet({ id, accounts }) {
  const heading = [element("h2", {}, "Wallet"), element("code", {}, id)];
  return [...heading, ...accounts.flatMap((it) => account(id, it))];
}

async function find(text) {
  const response = await fetch(`console/look-up?${new URLSearchParams({ text })}`);
  if (!response.ok) throw new Error(await response.text());
  const finding = await response.json();
  return { transfer, wallet }[finding.kind]?.(finding) ?? message("Not found", EXCUSES[finding.kind]);
}

async function show() {
  const text = wanted();
  if (!text) return dialog.close();
  const parts = await find(text).catch((error) => message("No answer", error.message));
  if (text !== wanted()) return;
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
