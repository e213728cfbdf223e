// Lets a phone on the same network use the member's files.

import { dialog } from "./dialogs.js";
import { button, choice, copyable, field, fill, h, hint, later, named, p, row, rows, section } from "./dom.js";
import { ask } from "./node.js";
import { follow, refresh } from "./places.js";

/** @type {(signal: AbortSignal) => HTMLElement} */
export function phonesSection(signal) {
  const list = later(async () => {
    const fetchAll = async () => (await ask("phones", {}, signal)).added ?? [];
    const draw = (/** @type {Phone[]} */ all) => rows(all.map(phoneRow), "No phone can reach this computer.");
    const first = await fetchAll();
    const shown = h("div", "", draw(first));
    follow(first, fetchAll, (now) => fill(shown, draw(now)), signal);
    return shown;
  });
  return section("Phones", list, p(button("Add a phone", addPhone)));
}

/** @type {(phone: Phone) => HTMLElement} */
function phoneRow({ name, url, used, served }) {
  const revoke = button("Revoke", () => ask("phones/revoke", url).then(refresh));
  const standing = used ? "Can use your files" : "Has not scanned its code yet";
  const elsewhere = "This computer has another address now. If it is at home, add the phone again.";
  return row("phone", named(name), served ? standing : elsewhere, revoke);
}

/** @type {() => Promise<void>} */
async function addPhone() {
  const { addresses } = await ask("phones", {});
  if (!addresses) throw new Error("this computer is on no home network. Connect it to the phone's Wi-Fi first");
  const name = h("input", { required: true, value: "My phone" });
  const address = choice(addresses.map((ip) => [ip, ip]));
  const body = [
    p("On the same Wi-Fi, it can see, add, delete and share your files. It cannot vote, or change devices or keys."),
    field("Its name", name, "It works until you revoke it."),
    addresses.length > 1 && field("This computer's address on that Wi-Fi", address),
  ];
  const add = () => ask("phones/add", { name: name.value.trim(), address: address.value });
  const pass = await dialog({ title: "Add a phone", body, yes: "Show its code" }, add);
  if (!pass) return;
  refresh();
  const picture = new Blob([Uint8Array.from(atob(pass.qr), (byte) => byte.charCodeAt(0))], { type: "image/png" });
  const code = h("img", { className: "qr", alt: "A QR code", src: URL.createObjectURL(picture) });
  const checks = [copyable("The link", pass.link), copyable("The certificate's SHA-256 fingerprint", pass.fingerprint)];
  const advice = [
    code,
    p("The phone will warn that it does not know this computer. On a Wi-Fi that you trust, choose to go on."),
    hint("The code works once, within an hour."),
    h("details", "", h("summary", "", "On any other Wi-Fi, compare the certificate"), h("div", "stack", checks)),
  ];
  await dialog({ title: "Scan this with its camera", body: advice });
  URL.revokeObjectURL(code.src);
}
