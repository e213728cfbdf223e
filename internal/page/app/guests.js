// A thief or a former manager may have added a guest. So after a change of keys, the guests are shown before any gets the new ones.

import { dialog } from "./dialogs.js";
import { button, h, named, notify, p, row, rows } from "./dom.js";
import { askFor } from "./node.js";
import { guestOf, rightsOf } from "./sharing.js";

/** With no group, it is about the member's own buckets.
 * @type {(group?: Person) => Promise<void>} */
export async function confirmGuestsOf(group) {
  const unfinished = group
    ? [
        "The shared buckets of ",
        named(group.name),
        " take no new files yet. Check who has access, and choose Renew keys.",
      ]
    : "Buckets that you share take no new files yet. Check who has access, and choose Change my keys.";
  const found = await askFor(group?.key ?? "", "guests/plan", {}).catch(() => undefined);
  const confirmed = !found?.buckets || (await confirmGuests(found.buckets, group));
  if (!found || found.failure || !confirmed) notify(unfinished, true);
}

/** @type {(shared: SharedBucket, guest: Access, group?: Person) => HTMLElement} */
function guestRow(shared, guest, group) {
  const flags = `${guest.write ? " --write" : ""}${group ? ` --group ${group.key.slice(0, 8)}` : ""}`;
  const code = guest.all && [
    ", but needs the new code from ",
    h("code", "", `keyroute bucket share ${shared.bucket} --all${flags}`),
  ];
  const drop = button(group ? "Not our guest" : "Not my guest", async () => {
    await askFor(group?.key ?? "", "bucket/unshare", {
      bucket: shared.bucket,
      member: guest.member?.key,
      all: guest.all,
    });
    shared.access = shared.access?.filter((other) => other !== guest) ?? null;
    element.remove();
  });
  const element = row("person", guestOf(guest), [named(shared.bucket), `: may ${rightsOf(guest)}`, code], drop);
  return element;
}

/** @type {(buckets: SharedBucket[], group?: Person) => Promise<unknown>} */
function confirmGuests(buckets, group) {
  const guests = buckets.flatMap((shared) => (shared.access ?? []).map((guest) => guestRow(shared, guest, group)));
  const advice = group
    ? "Those who are named are about to get the group's new keys. Check that each of them should have access."
    : "Those who are named are about to get your new keys. Check that you gave each of them access.";
  const title = group ? ["Are these the guests of ", named(group.name), "?"] : "Are these your guests?";
  const question = { title, body: [p(advice), rows(guests, "Nobody.")], yes: "Yes, they are" };
  return dialog(question, () => askFor(group?.key ?? "", "guests/confirm", buckets));
}
