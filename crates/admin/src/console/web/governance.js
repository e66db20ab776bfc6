// The epoch, what is pending, and who is not ready for it.

import { element, fill, foreign } from "./dom.js";

function item({ title, changes, not_ready, obstacle }) {
  const waiting = not_ready.length
    ? ["Not ready: ", foreign(not_ready.join(", "))]
    : [`Waiting, because ${obstacle ?? "its last block is not final yet"}.`];
  return element(
    "li",
    {},
    element("p", {}, element("b", {}, `${title}. `), element("span", { class: "warning" }, ...waiting)),
    element("p", {}, foreign(changes.join(" "))),
  );
}

export function showGovernance({ governance: { epoch, version, pending } }) {
  fill("#governance h2", `Epoch ${epoch} `, element("small", {}, `protocol version ${version}`));
  const nothing = element("li", { class: "quiet" }, "No change is pending.");
  fill("#governance ul", ...(pending.length ? pending.map(item) : [nothing]));
}
