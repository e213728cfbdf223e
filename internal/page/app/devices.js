// The member's computers and laptops.

import { act, dialog } from "./dialogs.js";
import {
  button,
  copyable,
  field,
  fill,
  h,
  heading,
  hint,
  later,
  named,
  notify,
  p,
  row,
  rows,
  secretBox,
  section,
  sentence,
} from "./dom.js";
import { confirmGuestsOf } from "./guests.js";
import { keysSection } from "./keys.js";
import { showInvitation } from "./members.js";
import { ask, send } from "./node.js";
import { paperSection } from "./paper.js";
import { phonesSection } from "./phones.js";
import { follow, refresh } from "./places.js";
import { startsByItself } from "./running.js";
import { end } from "./session.js";
import { upgradeSection } from "./upgrade.js";
import { size, titleOf, when } from "./words.js";

/** @type {(place: Place, signal: AbortSignal) => HTMLElement} */
export function devicesScreen(_, signal) {
  const list = later(async () => {
    const fetchHeard = async () => (await ask("roster/heard", {}, signal)) ?? [];
    const devices = (await ask("devices", {}, signal)) ?? [];
    const shown = h("div", "");
    /** @type {Need[]} */
    let needs = [];
    /** @type {Record<string, Sighting>} */
    let seen = {};
    let heard = await fetchHeard();
    const draw = (now = heard) => {
      heard = now;
      const drawn = devices.map((device) => deviceRow(device, heard.includes(device.key), needs, seen[device.key]));
      fill(shown, rows(drawn, ""));
    };
    draw();
    const showNeeds = async () => {
      needs = (await ask("needs", {}, signal)).list; // which waits for laptops that do not answer
      if (devices.some((device) => needsOf(device, needs).length > 0)) draw();
    };
    showNeeds().catch(() => null);
    const showSeen = async () => {
      seen = await ask("devices/seen", {}, signal); // which waits for computers that are off
      if (Object.keys(seen).length > 0) draw();
    };
    showSeen().catch(() => null);
    const isPending = devices.some(({ standing, key }) => standing === "revoked" && !heard.includes(key));
    if (isPending) follow(heard, fetchHeard, draw, signal, 1);
    return shown;
  });
  const tools = h("div", "tools", button("Add a computer", addComputer), button("Add donated laptops", addLaptops));
  const own = h("div", "tools", button("Change my keys", rekey), button("Stop Keyroute", stop));
  const sections = [
    section("Your computers", list, tools),
    phonesSection(signal),
    paperSection(),
    keysSection(signal),
    upgradeSection(signal),
    section("On this computer", startsByItself("So do backups and notices.", signal), own),
  ];
  return h("div", "screen", heading("Devices"), sections);
}

/** @type {(device: Device, needs: Need[]) => Need[]} */
const needsOf = ({ key }, needs) => needs.filter(({ subjects }) => subjects?.includes(key));

/** A revocation that no laptop has heard of has no effect.
 * @type {(device: ListedDevice, isHeard: boolean, needs: Need[], seen?: Sighting) => HTMLElement} */
function deviceRow(device, isHeard, needs, seen) {
  const role = device.laptop ? `Donated, with ${size(device.capacity ?? 0)}` : "Opens all your files";
  const keeper = device.keeper && [" · kept by ", named(device.keeper.label)];
  const revoked = device.standing === "revoked";
  const standing = device.standing !== "admitted" && ` · ${device.standing}`;
  const revocation = isHeard ? "Revoked" : "Its revocation is pending, until a laptop confirms it";
  const tool = device.this ? hint("This computer") : !revoked && button("Revoke", () => revoke(device));
  const mayOrder = device.laptop && (device.standing === "admitted" || device.ordered);
  const order = mayOrder && button(device.ordered ? "Keep it" : "Retire", () => retire(device));
  const answer = seen?.answered ? `last answered ${when(seen.answered)}` : "has not answered since";
  const dates = seen && h("span", "own-line", `Known here since ${when(seen.known)} · ${answer}`);
  const troubles = needsOf(device, needs).map(({ level, text }) => h("span", `own-line says-${level}`, sentence(text)));
  return row(
    "laptop",
    named(device.name),
    [revoked ? revocation : [role, keeper, standing], ` · ${device.key.slice(0, 8)}`, dates, troubles],
    [order, tool],
  );
}

/** @type {() => Promise<void>} */
function addComputer() {
  const then = " there, and choose “Get my files on this computer”. It asks for this invitation, and for your phrase.";
  return showInvitation("Add a computer", ["Run ", h("code", "", "keyroute open"), then]);
}

/** @type {() => Promise<void>} */
async function addLaptops() {
  const codes = secretBox();
  const [{ code }, { members, threshold }] = await Promise.all([ask("ticket", {}), ask("members", {})]);
  const isFirst = members.some(({ you, keeps_home }) => you && !keeps_home);
  const byInvitation = [
    p(
      "On the laptop, run ",
      h("code", "", "keyroute open"),
      " and choose “Donate this laptop”. Paste its offer above.",
    ),
    copyable("The invitation", code),
  ];
  const body = [
    isFirst && p(`First ask ${threshold} members to choose “Let them keep laptops” beside your name, under Members.`),
    p("Switch each laptop on, and put it on the same network as this computer. It then shows a code."),
    field("The laptops' codes", codes, "One on each line, like 7K2M-X9QD-4TWB."),
    h("details", "", h("summary", "", "A laptop shows no code"), h("div", "stack", byInvitation)),
  ];
  const add = () => act("device/add", { text: codes.value }, describeLaptops);
  const question = { title: "Add donated laptops", body, yes: "Continue" };
  if (!(await dialog(question, add))) return;
  refresh();
  notify("That has been added to your home.");
}

/** @type {(plan: LaptopsPlan) => import("./dialogs.js").Question} */
function describeLaptops({ laptops, already }) {
  const found = [...(laptops ?? []), ...(already ?? [])];
  const listed = found.map(({ name, capacity }) => row("laptop", named(name), `It gives ${size(capacity ?? 0)}`));
  return {
    title: found.length === 1 ? "Add this laptop to your home?" : `Add these ${found.length} laptops to your home?`,
    body: [rows(listed, ""), p("Keep each plugged in, and on your home's network.")],
    yes: "Add",
  };
}

/** It calls off a retirement that has been ordered.
 * @type {(device: ListedDevice) => Promise<void>} */
async function retire({ key, ordered }) {
  const effect = "It hands on all that it holds, and must go on running until you are told that it is safe to unplug.";
  const done = await act("device/retire", { name: key, off: Boolean(ordered) }, ({ laptop, retire }) =>
    retire
      ? { title: ["Retire ", named(laptop.name), "?"], body: p(effect), yes: "Retire it" }
      : { title: ["Keep ", named(laptop.name), "?"], body: p("It takes files again."), yes: "Keep it" },
  );
  if (done) refresh();
}

/** @type {(device: Device) => Promise<void>} */
async function revoke({ key }) {
  let laptop = false;
  const done = await act("device/revoke", { name: key }, ({ device }) => {
    laptop = device.laptop;
    const effect = laptop
      ? "If it still works, leave it running for a few days, so that the other laptops can copy from it."
      : "Your keys change, so it cannot read what you store from now on. Your phrase stays the same.";
    const title = ["Shut ", named(device.name), ` (${key.slice(0, 8)}) out for ever?`];
    return { title, body: p(effect), yes: "Shut it out", grave: true };
  });
  if (!done) return;
  refresh();
  if (done.result.exposed) notify(`${done.result.exposed}.`, true);
  else if (!done.unheard) notify("It has been shut out.");
  if (laptop) return;
  await afterNewKeys(done.result);
  for (const bucket of (await ask("guests/exposed", {})) ?? [])
    notify(["That computer has the code of ", named(titleOf(bucket)), ". Ask its owner for a new code."], true);
}

/** @type {() => Promise<void>} */
async function rekey() {
  const effect = p(
    "All your computers that are not revoked get new keys. Your files and your phrase stay as they are.",
  );
  const done = await act("device/rekey", {}, () => ({ title: "Change your keys?", body: effect, yes: "Change them" }));
  if (!done) return;
  notify("Your keys have changed.");
  await afterNewKeys(done.result);
}

/** @type {(keys: NewKeys) => Promise<void>} */
async function afterNewKeys({ ended, ended_releases, groups }) {
  if (ended ?? ended_releases)
    notify("Some of your recent votes no longer count. Under Members, give again those you meant.", true);
  await confirmGuestsOf();
  for (const group of groups ?? []) await confirmGuestsOf(group);
}

/** @type {() => Promise<void>} */
export async function stop() {
  const body = (await ask("autostart", {}))
    ? p("It may start again by itself. To end that, run ", h("code", "", "keyroute service uninstall"), ".")
    : p("It does nothing on this computer until you run ", h("code", "", "keyroute open"), " again.");
  if (await dialog({ title: "Stop Keyroute?", body, yes: "Stop it" }, () => send("/v1/stop", { method: "POST" })))
    end();
}
