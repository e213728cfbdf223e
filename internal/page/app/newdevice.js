// A computer that has been set up from the phrase, or is a new manager's, and cannot tell whether it has missed a restore.

import { act } from "./dialogs.js";
import { button, h, p } from "./dom.js";

/** @type {() => HTMLElement} */
export function newDeviceQuestion() {
  const text = p("One question is left before this computer opens all your files.");
  return h("div", "card padded question", text, h("div", "tools", button("Answer it", proceed, "primary")));
}

/** @type {() => Promise<void>} */
async function proceed() {
  const done = await act("rescue/proceed", {}, ({ restores }) => {
    const known = restores === 0 ? "never" : restores === 1 ? "only once" : `only ${restores} times`;
    const body = [
      p("If the cooperative loses most of its laptops, each member runs “keyroute rescue restore”. That is very rare."),
      p(`Go on if you have ${known} done that. If you manage a group, count its rescues too: ask its other managers.`),
      p("Otherwise this computer may show old files. Use an invitation from the laptops on which you restored."),
    ];
    return { title: "Have you had to rescue your files?", body, yes: "Go on" };
  });
  if (done) location.reload();
}
