// Keeps Keyroute running: after a restart, and on a donated laptop with its lid shut.

import { actAtOnce, dialog } from "./dialogs.js";
import { button, h, hint, later, p, sentence } from "./dom.js";
import { ask } from "./node.js";
import { refresh } from "./places.js";

/** @type {(on: boolean, title: string, text: Child, tool: Child) => HTMLElement} */
function setting(on, title, text, tool) {
  const light = h("span", `light is-${on ? "good" : "notice"}`);
  return h("div", "card row", light, h("div", "about", p(title), hint(text)), h("div", "tools", tool));
}

/** @type {(title: string, note: string) => Promise<void>} */
async function changed(title, note) {
  refresh();
  if (note) await dialog({ title, body: p(sentence(note)) });
}

/** cost says what stops at a restart.
 * @type {(cost: string, signal: AbortSignal) => HTMLElement} */
export function startsByItself(cost, signal) {
  const done = "Keyroute starts by itself";
  const enable = async () => changed(done, await ask("autostart/enable", {}));
  return later(async () => {
    if (await ask("autostart", {}, signal)) return setting(true, done, "Leave its program where it is.", null);
    const text = `${cost} This also puts Keyroute among your programs, so that you can open this page from there.`;
    return setting(false, "Keyroute stops when you restart", text, button("Start it by itself", enable, "primary"));
  });
}

/** @type {(stay_awake: boolean) => Promise<void>} */
async function setAwake(stay_awake) {
  await actAtOnce("host", { stay_awake });
  await changed("One step is left", stay_awake ? await ask("awake/allow", {}) : "");
}

/** @type {() => HTMLElement} */
export function staysAwake() {
  return later(async () => {
    const { stay_awake } = await actAtOnce("host", {});
    const tool = button(stay_awake ? "Let it sleep" : "Keep it awake", () => setAwake(!stay_awake));
    if (stay_awake) return setting(true, "It is set to stay awake while plugged in", "Keep its vents free.", tool);
    const why = "At night, members can reach their files only if enough laptops stay awake. It may ask your password.";
    return setting(false, "It sleeps when its lid is shut", why, tool);
  });
}
