// Lets the member choose a folder of this computer. The node lists them, as a browser tells the page no path.

import { dialog } from "./dialogs.js";
import { button, field, fill, h, named } from "./dom.js";
import { icon } from "./icons.js";
import { ask } from "./node.js";

/** Resolves to what work returns for the chosen path, or to undefined if the member has not agreed.
 * @template T
 * @param {{yes: string, why?: Child, start?: string}} question @param {(path: string) => Promise<T>} work
 * @returns {Promise<T | undefined>} */
export async function chooseFolder({ yes, why, start }, work) {
  const path = h("input", { required: true, spellcheck: false });
  const inside = h("div", "card chooser");
  const browse = async (/** @type {string} */ to) => {
    const folder = await ask("backup/browse", to);
    const step = (/** @type {string} */ inner) =>
      button([icon("folder"), named(inner.slice(folder.path.length).replace(/^[/\\]/, ""))], () => browse(inner));
    const up = folder.parent !== folder.path && button([icon("back"), "The folder above"], () => browse(folder.parent));
    path.value = folder.path;
    fill(inside, up, folder.folders.map(step));
    path.focus();
  };
  await browse("");
  const home = path.value;
  if (start) await browse(start);
  const body = [why, field("Folder", path, "Open it below, or type its path."), inside];
  return dialog({ title: "Choose a folder", body, yes }, () => work(path.value.replace(/^~(?=$|[/\\])/, () => home)));
}
