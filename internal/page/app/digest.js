// Reads a file once before it is sent. The node stores it only if the bytes that come have the same digest.

import { hex } from "./words.js";

/** This must equal digestChunk in the node's package files. */
const chunkSize = 4 << 20;

/** @type {() => Error} */
export const altered = () => new Error("the file has changed or cannot be read. Add it again");

/** @type {(bytes: BufferSource) => Promise<Uint8Array<ArrayBuffer>>} */
const sha256 = async (bytes) => new Uint8Array(await crypto.subtle.digest("SHA-256", bytes));

/** Firefox keeps the size that a file had when it was chosen, and would send only so much of one that has grown. Only
 * a stream of the whole file shows its present length.
 * @type {(content: Blob, signal?: AbortSignal) => Promise<string>} */
export async function digestOf(content, signal) {
  const reader = content.stream().getReader();
  const chunk = new Uint8Array(Math.min(chunkSize, content.size));
  const sums = [];
  let read = 0;
  try {
    for (;;) {
      signal?.throwIfAborted();
      const { done, value } = await reader.read().catch(() => Promise.reject(altered()));
      if (done) break;
      if (read + value.length > content.size) throw altered();
      for (let rest = value; rest.length > 0; ) {
        const at = read % chunkSize;
        const part = rest.subarray(0, chunkSize - at);
        chunk.set(part, at);
        rest = rest.subarray(part.length);
        read += part.length;
        if (read % chunkSize === 0 || read === content.size)
          sums.push(await sha256(chunk.subarray(0, at + part.length)));
      }
    }
  } finally {
    reader.cancel().catch(() => null); // which fails as the reading has
  }
  if (read !== content.size) throw altered();
  return hex(await sha256(await new Blob(sums).arrayBuffer()));
}
