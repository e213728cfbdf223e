// The cooperative's laptops: the homes that need a visit, and every home.

import { act, dialog } from "./dialogs.js";
import { button, field, h, hint, later, named, notify, p, problem, row, section } from "./dom.js";
import { longList, searchable } from "./lists.js";
import { ask } from "./node.js";
import { refresh } from "./places.js";
import { count, size, when } from "./words.js";

/** @type {(report: StatusReport) => Child} */
export function fleetOf({ visits, homes }) {
  const all = (homes ?? []).flatMap((home) => home.laptops.map((laptop) => ({ home: home.name, laptop })));
  all.sort((a, b) => Number(a.laptop.awake) - Number(b.laptop.awake));
  const draw = (/** @type {(typeof all)[number]} */ { home, laptop }) => laptopRow(home, laptop);
  const list = searchable(all, ({ home, laptop }) => `${home} ${laptop.name} ${stateOf(laptop)}`, draw, "");
  return [
    section("Homes that need a visit", longList(visits, visitRow, "None that is known.")),
    section(count(all.length, "laptop"), list),
  ];
}

/** @type {(visit: Visit) => HTMLElement} */
function visitRow({ keeper, deputy, level, reasons }) {
  const who = p(named(keeper), deputy && [", or their deputy ", named(deputy)]);
  const why = reasons.map((reason) => hint(named(reason)));
  return h("li", "row", h("span", `light is-${level}`), h("div", "about", who, why));
}

/** @type {(laptop: ReportedLaptop) => string} */
function stateOf({ gone, doubted, disk_fault, other_protocol, awake }) {
  if (gone) return "judged lost";
  if (doubted || disk_fault) return "failing disk";
  if (other_protocol) return "other version";
  return awake ? "awake" : "asleep or off";
}

/** @type {(home: string, laptop: ReportedLaptop) => HTMLElement} */
function laptopRow(home, laptop) {
  const { name, awake, last_seen, used_bytes, offered_bytes } = laptop;
  const space = awake ? `holds ${size(used_bytes)} of ${size(offered_bytes)}` : `offers ${size(offered_bytes)}`;
  const facts = [stateOf(laptop), last_seen && `last seen ${when(last_seen)}`, space].filter(Boolean);
  return row("laptop", named(name), ["Kept by ", named(home), ` · ${facts.join(" · ")}`]);
}

/** It is empty for a member who keeps no home.
 * @type {(signal: AbortSignal) => HTMLElement} */
export function deputySection(signal) {
  return later(async () => {
    const you = (await ask("members", {}, signal)).members.find((member) => member.you);
    if (!you?.keeps_home) return null;
    const end = you.deputy && button("End that", () => nameDeputy(""));
    const text = you.deputy
      ? [named(you.deputy.label), " hears when a laptop of yours needs something, and may retire or revoke it."]
      : "A deputy hears when a laptop of yours needs something, and may retire or revoke it. They cannot read your files.";
    return section("Your deputy", p(text), h("div", "tools", button("Name a deputy", chooseDeputy), end));
  });
}

/** @type {() => Promise<unknown>} */
function chooseDeputy() {
  const name = h("input", { required: true });
  const body = field("Member", name, "Their name, as it is under Members. Ask them first.");
  return dialog({ title: "Name a deputy", body, yes: "Continue" }, () => nameDeputy(name.value));
}

/** @type {(name: string) => Promise<void>} */
async function nameDeputy(name) {
  const done = await act("home/deputy", { name }, ({ deputy, returning }) => ({
    title: deputy ? ["Make ", named(deputy.label), " your deputy?"] : "Do without a deputy?",
    body: (returning ?? []).map(({ name }) => problem(`${name}, which your deputy has just revoked, then returns`)),
    yes: "Do that",
  }));
  if (!done) return;
  refresh();
  notify("That has been noted.");
}
