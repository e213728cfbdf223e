// The screen of a device that waits to be let in.

import { dialog } from "./dialogs.js";
import { button, copyable, fill, h, hint, p, problem } from "./dom.js";
import { ask, send } from "./node.js";
import { follow } from "./places.js";
import { end } from "./session.js";
import { sheet, unprovenPhrase } from "./setup.js";

/** @type {(now: Progress) => Child} */
function standing(now) {
  if (!now.trouble) return headway(now);
  const canBeVotedIn = now.code && now.needed; // as after an invitation that somebody else has used
  return [problem(now.trouble), Boolean(canBeVotedIn) && headway(now)];
}

/** @type {(now: Progress) => Child} */
function headway({ online, donated, votes = 0, needed }) {
  if (!online) return [p("Looking for the cooperative…"), hint("If this lasts, check that this computer is online.")];
  if (donated) return p("Waiting to be added…");
  if (!needed) return p("Asking for the votes…");
  return [
    p(h("strong", "", `${votes} of ${needed} votes`)),
    h("progress", { max: needed, value: votes, ariaLabel: "Votes" }),
    votes >= needed && hint("One more is needed, from a member who has been there for longer."),
  ];
}

/** A running node cannot be given another phrase.
 * @type {() => Promise<void>} */
async function startAgain() {
  const body = p("Keyroute must stop first. Then open it as you did before, and it offers to take the phrase again.");
  const stop = () => send("/v1/stop", { method: "POST" });
  if (await dialog({ title: "Type the phrase again?", body, yes: "Stop Keyroute" }, stop)) end();
}

/** @type {(first: Progress, signal: AbortSignal) => HTMLElement} */
export function waitingScreen(first, signal) {
  const votes = h("div", { className: "card padded stack", role: "status" }, standing(first));
  const redraw = (/** @type {Progress} */ now) => fill(votes, standing(now));
  follow(first, () => ask("stage", {}), redraw, signal, 1);
  const next = first.donated
    ? "Send this offer to the member who gave you the invitation. They add it on their page, under Devices."
    : "Send this request to a member who knows you. Once they have added it on their page, the others can vote too.";
  return sheet(
    first.donated ? "Thank you. One step is left" : "Waiting to be let in",
    first.code && [p(next), copyable(first.donated ? "This laptop's offer" : "Your request", first.code)],
    votes,
    first.unproven && [p(unprovenPhrase), p(button("Type the phrase again", startAgain))],
    hint("This page moves on by itself. You can also close it, and run ", h("code", "", "keyroute open"), " later."),
  );
}
