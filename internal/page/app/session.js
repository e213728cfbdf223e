// Gets the page its token, and makes sure that it is still the node which answers.

import { hex } from "./words.js";

/** @typedef {{token: string, proof_key: string}} Session */

/** @type {Session | null} */
let session = null;

/** Only a phone is served with TLS. @type {() => boolean} */
export const isPhone = () => location.protocol === "https:";

/** Unlike a cookie, these are kept from the machine's other ports. A phone closes its tabs unasked. */
const storage = isPhone() ? localStorage : sessionStorage;

/** The key of the group for which the page acts, or empty. A key says nothing to whoever reads the browser's history. */
export const ownGroup = new URLSearchParams(location.search).get("group") ?? "";

const over = new AbortController();

/** Is aborted once the node has gone. Its port may then be anybody's, so the page never speaks to it again. */
export const ended = over.signal;

/** Swaps the link's pass for a session, or takes up this tab's. It reports whether there is one.
 * @type {() => Promise<boolean>} */
export async function enter() {
  const pass = new URLSearchParams(location.hash.slice(1)).get("pass");
  if (pass) {
    history.replaceState(null, "", location.pathname);
    const response = await fetch("/v1/page/enter", { method: "POST", body: JSON.stringify(pass) });
    if (response.ok) storage.setItem("session", await response.text());
  }
  session = JSON.parse(storage.getItem("session") ?? "null");
  return session !== null;
}

/** @type {() => Error} */
export function end() {
  storage.clear();
  over.abort(new Error("Keyroute has stopped"));
  return ended.reason;
}

/** @type {(key: string, message: string) => Promise<string>} */
async function sign(key, message) {
  const text = new TextEncoder();
  const hmac = { name: "HMAC", hash: "SHA-256" };
  const imported = await crypto.subtle.importKey("raw", text.encode(key), hmac, false, ["sign"]);
  return hex(new Uint8Array(await crypto.subtle.sign(hmac, imported, text.encode(message))));
}

/** Has the node prove itself, and only then returns the header for one request. So no phrase, file or name is sent to
 * another user who has taken the port.
 * @type {() => Promise<string>} */
export async function authorize() {
  if (!session || ended.aborted) throw end();
  const nonce = hex(crypto.getRandomValues(new Uint8Array(16)));
  const body = JSON.stringify({ asker: "page", nonce });
  const response = await fetch("/v1/prove", { method: "POST", body, redirect: "error" }).catch(() => null);
  if (!response) throw new Silence();
  if ((await response.json().catch(() => "")) !== (await sign(session.proof_key, nonce))) throw end();
  return `Bearer ${session.token}`;
}

/** Nothing has answered. A browser also says that when the computer changes its network. */
export class Silence extends Error {
  constructor() {
    super(
      `Keyroute does not answer. ${isPhone() ? "Its computer must be on, and this phone listed there" : "Try again"}`,
    );
  }
}
