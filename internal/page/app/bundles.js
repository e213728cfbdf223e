// Sends many small requests as one, which the node serves side by side. Those that wait for a connection go together.

import { checked, linesOf, send } from "./node.js";
import { Silence } from "./session.js";

/** These must stay within the node's, in its bundle.go. */
const most = { requests: 48, bytes: 4 << 20 };

/** @typedef {{url: string, body: Blob, signal?: AbortSignal, answer: (reply: Response) => void, fail: (why: unknown) => void}} Part */

export class Bundles {
  /** @type {Part[]} */
  #waiting = [];
  #wantsConnection = false;
  #connections;

  /** @param {import("./gate.js").Gate} connections */
  constructor(connections) {
    this.#connections = connections;
  }

  /** Is as the function of that name. Requests that go together must have the same signal.
   * @param {string} url @param {Blob} body @param {AbortSignal} [signal] @returns {Promise<Response>} */
  async send(url, body, signal) {
    /** @type {Promise<Response>} */
    const reply = new Promise((answer, fail) => this.#waiting.push({ url, body, signal, answer, fail }));
    this.#connect();
    return checked(await reply);
  }

  /** @returns {void} */
  #connect() {
    if (this.#wantsConnection || this.#waiting.length === 0) return;
    this.#wantsConnection = true;
    this.#connections.pass(() => {
      const parts = this.#take();
      this.#wantsConnection = false;
      this.#connect();
      return sendAll(parts);
    });
  }

  /** @returns {Part[]} */
  #take() {
    const signal = this.#waiting[0]?.signal;
    let bytes = 0;
    const fits = (/** @type {Part} */ part, /** @type {number} */ i) => {
      bytes += part.body.size + part.url.length;
      return i === 0 || (i < most.requests && bytes <= most.bytes && part.signal === signal);
    };
    const first = this.#waiting.findIndex((part, i) => !fits(part, i));
    return this.#waiting.splice(0, first < 0 ? this.#waiting.length : first);
  }
}

/** Settles every part, whatever happens.
 * @type {(parts: Part[]) => Promise<void>} */
async function sendAll(parts) {
  const form = new FormData();
  for (const { url, body } of parts) form.append(url, body);
  try {
    const response = await send("/v1/files/bundle", { method: "POST", body: form, signal: parts[0]?.signal });
    for await (const line of linesOf(response)) {
      const { part, status, headers, body } = JSON.parse(line);
      parts[part]?.answer(new Response(body, { status, headers }));
    }
    throw new Silence(); // for those that the reply has broken off before
  } catch (error) {
    for (const { fail } of parts) fail(error);
  }
}
