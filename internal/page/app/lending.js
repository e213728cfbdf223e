// Lends some of this computer's disk to the cooperative.

import { attempt, choice, field, h, hint, later, p, section } from "./dom.js";
import { ask } from "./node.js";
import { size } from "./words.js";

const offers = [0, 5e9, 20e9, 50e9, 200e9];

const rests = {
  metered: "this line is set as metered",
  battery: "this computer is running on its battery",
  shared_line: "a donated laptop uses the same line already",
};

/** @type {(signal: AbortSignal) => HTMLElement} */
export function lendingSection(signal) {
  const card = later(async () => lendingCard(await ask("lending", {}, signal)));
  return section("Help on busy evenings", card);
}

/** @type {(state: Lending) => HTMLElement} */
function lendingCard({ offered_bytes, held_bytes, served_bytes, rest }) {
  const all = [...new Set([...offers, offered_bytes])].sort((a, b) => a - b);
  const offer = choice(all.map((bytes) => [String(bytes), bytes ? `Up to ${size(bytes)}` : "Off"]));
  offer.value = String(offered_bytes);
  const help =
    "It then keeps encrypted copies of members' small files, and helps to send them. " +
    "It rests on battery, and gives way to your own uploads. You can stop at any time, and nobody loses anything.";
  const on = offered_bytes > 0;
  const card = h(
    "div",
    "card padded stack",
    field("Lend some of this computer's disk", offer, help),
    on && p(`It keeps ${size(held_bytes)}, and has sent ${size(served_bytes)} since Keyroute started.`),
    on && rest && hint(`It is resting, as ${rests[rest]}.`),
  );
  const change = async () => {
    try {
      card.replaceWith(lendingCard(await ask("lending/change", Number(offer.value))));
    } finally {
      offer.value = String(offered_bytes); // which is seen only after a failure
    }
  };
  offer.addEventListener("change", () => attempt(change));
  return card;
}
