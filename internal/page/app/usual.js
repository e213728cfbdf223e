// Offers a computer that backs nothing up the folders that most people want.

import { form, submit } from "./dialogs.js";
import { button, fill, h, hint, named } from "./dom.js";
import { ask } from "./node.js";
import { go } from "./places.js";

/** It stays empty if there is nothing to offer, or the node cannot say.
 * @type {(signal: AbortSignal) => HTMLElement} */
export function usualFolders(signal) {
  const element = h("div", "");
  const offer = (/** @type {string[]} */ folders) => folders.length > 0 && fill(element, offerOf(folders));
  ask("backup/usual", {}, signal).then(offer, () => null);
  return element;
}

/** @type {(folders: string[]) => HTMLElement} */
function offerOf(folders) {
  const boxes = folders.map((value) => h("input", { type: "checkbox", checked: true, value }));
  const begin = async () => {
    const add = boxes.filter((box) => box.checked).map((box) => box.value);
    if (add.length === 0) throw new Error("tick a folder first");
    await ask("backup/change", { add });
    go({ screen: "backup" });
  };
  const body = [
    h("h2", "", "Back up this computer?"),
    boxes.map((box) => h("label", "option", box, named(box.value))),
    hint("That happens every day, and is encrypted. If this computer replaces another, go to Backup first."),
  ];
  const others = button("Choose others", () => go({ screen: "backup" }));
  return h("div", "card padded", form(body, [others, submit("Back these up")], begin));
}
