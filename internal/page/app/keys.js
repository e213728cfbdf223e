// Keys with which applications on this computer reach the member's buckets.

import { act, actAtOnce, dialog } from "./dialogs.js";
import { button, choice, copyable, field, h, hint, later, named, notify, p, row, rows, section } from "./dom.js";
import { ask } from "./node.js";
import { refresh } from "./places.js";
import { isKeyroutes } from "./words.js";

/** @type {(signal: AbortSignal) => HTMLElement} */
export function keysSection(signal) {
  const what = hint("A program on this computer that speaks S3, such as rclone, can use your buckets with a key.");
  const list = later(async () => rows(((await ask("keys", {}, signal)) ?? []).map(keyRow), "There is no key."));
  return section("Keys for applications", what, list, p(button("Make a key", makeKey)));
}

/** @type {(key: KeyTerms & {id: string}) => HTMLElement} */
function keyRow({ id, label, bucket, read_only, group }) {
  const remove = async () => {
    const body = p("An application that uses it stops working at once. Its files stay.");
    const question = { title: ["Remove the key ", named(label), "?"], body, yes: "Remove it", grave: true };
    const done = await act("key/remove", { name: id }, () => question);
    if (done?.result.unconfirmed) {
      notify(
        "It is refused here, but the laptops have yet to record that. Until then a disk image could undo it.",
        true,
      );
    }
    if (done) refresh();
  };
  const reach = group ? `${bucket ?? "all buckets"} of the group ${group.slice(0, 8)}` : (bucket ?? "all your buckets");
  const opens = `${read_only ? "Reads" : "Reads and changes"} ${reach}`;
  return row("key", named(label), opens, [button("Show", () => showKey(id, label)), button("Remove", remove)]);
}

/** @type {(id: string, label: string) => Promise<void>} */
async function showKey(id, label) {
  const { endpoint, key, certificate, plain } = await ask("gateway", { name: id });
  const body = [
    copyable("Endpoint", endpoint),
    copyable("Access key ID", key.id),
    copyable("Secret key", key.secret),
    hint("The region is keyroute."),
    certificate && hint("It must also trust the certificate that ", h("code", "", "keyroute settings"), " names."),
    plain && copyable("Endpoint for an application that cannot", plain),
  ];
  await dialog({ title: ["The key ", named(label)], body });
}

/** @type {() => Promise<void>} */
async function makeKey() {
  const buckets = (await ask("files/buckets", {})).filter((bucket) => !isKeyroutes(bucket.name));
  const label = h("input", { required: true });
  const bucket = choice([...buckets.map(({ name }) => [name, name]), ["", "All my buckets"]]);
  const rights = choice([
    ["", "Read and change"],
    ["read", "Only read"],
  ]);
  const body = [field("Name of the application", label), field("It opens", bucket), field("It may", rights)];
  const make = () =>
    actAtOnce("key/add", { label: label.value.trim(), bucket: bucket.value, read_only: rights.value === "read" });
  const made = await dialog({ title: "Make a key", body, yes: "Make it" }, make);
  if (!made) return;
  refresh();
  await showKey(made.id, label.value.trim());
}
