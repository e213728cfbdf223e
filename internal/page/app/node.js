// Calls the node's routes, which are those that the commands use.

import { altered, digestOf } from "./digest.js";
import { authorize, end, ownGroup, Silence } from "./session.js";

const plainHeader = "Plain-Words";
const groupHeader = "Keyroute-Group";

/** The node's refusal, with a sentence for the member. */
export class Refusal extends Error {
  /** @param {number} status @param {string | null} plain @param {string} text */
  constructor(status, plain, text) {
    super(plain ?? text.trim());
    this.status = status;
    /** The node has plain words for each outage that waiting may end. */
    this.mayPass = status === 503 && plain !== null;
  }
}

/** Whether waiting may mend a failure. @type {(error: unknown) => boolean} */
export const mayPass = (error) => error instanceof Silence || (error instanceof Refusal && error.mayPass);

/** Another file has an upload's name. */
export class Taken extends Error {
  /** @param {string} etag @param {string} text */
  constructor(etag, text) {
    super(text.trim());
    this.etag = etag;
  }
}

/** @type {(url: string, options?: RequestInit) => Promise<Response>} */
export async function send(url, options = {}) {
  const headers = { [groupHeader]: ownGroup, ...options.headers, Authorization: await authorize() };
  const response = await fetch(url, { ...options, headers }).catch(() => {
    throw options.signal?.reason ?? new Silence();
  });
  return checked(response);
}

/** Turns a refusal into an error. @type {(response: Response) => Promise<Response>} */
export async function checked(response) {
  if (response.status === 401) throw end();
  const etag = response.headers.get("Taken-By");
  if (etag) throw new Taken(etag, await response.text());
  if (!response.ok) throw new Refusal(response.status, response.headers.get(plainHeader), await response.text());
  return response;
}

/** Fails, with the node's words, if a link cannot be followed just now. A browser would only say that it has failed.
 * @type {(link: string) => Promise<void>} */
export async function tryLink(link) {
  const response = await send(link);
  await response.body?.cancel();
}

/** @type {(path: string, request: unknown, signal?: AbortSignal) => Promise<Response>} */
const post = (path, request, signal) => send(`/v1/${path}`, { method: "POST", body: JSON.stringify(request), signal });

/**
 * @template {keyof Questions} Q
 * @param {Q} path @param {Questions[Q][0]} request @param {AbortSignal} [signal]
 * @returns {Promise<Questions[Q][1]>}
 */
export async function ask(path, request, signal) {
  return (await post(path, request, signal)).json();
}

/** Asks about a group's buckets, or with no key about the member's own.
 * @template {keyof Questions} Q
 * @param {string} group @param {Q} path @param {Questions[Q][0]} request @returns {Promise<Questions[Q][1]>}
 */
export async function askFor(group, path, request) {
  const options = { method: "POST", body: JSON.stringify(request), headers: { [groupHeader]: group } };
  return (await send(`/v1/${path}`, options)).json();
}

/**
 * @template {keyof (Actions & Jobs)} A
 * @param {A} path @param {(Actions & Jobs)[A][0]} request
 * @returns {Promise<Planned<(Actions & Jobs)[A][1]>>}
 */
export async function plan(path, request) {
  return (await post(`${path}/plan`, request)).json();
}

/**
 * @template {keyof Actions} A
 * @param {A} path @param {Actions[A][0]} request @param {string} digest @param {string} [phrase]
 * @returns {Promise<Done<Actions[A][2]>>}
 */
export async function confirm(path, request, digest, phrase) {
  const done = await (await post(`${path}/confirm`, { request, digest, phrase })).json();
  if (done.failure) throw new Error(`this was done only in part: ${done.failure}`);
  return done;
}

/**
 * @template {keyof Jobs} J
 * @param {J} path @param {Jobs[J][0]} request @param {string} digest
 * @param {(steps: number) => void} progress @param {AbortSignal} signal
 * @returns {Promise<Jobs[J][2]>}
 */
export async function confirmJob(path, request, digest, progress, signal) {
  const response = await post(`${path}/confirm`, { request, digest }, signal);
  for await (const line of linesOf(response)) {
    const { ended, failure, plain, result, steps } = JSON.parse(line);
    progress(steps ?? 0);
    if (failure) throw new Error(`this was not finished: ${plain ?? failure}`);
    if (ended) return result;
  }
  throw new Error("this was interrupted, and may be done only in part. Nothing is lost: do it again for the rest");
}

/** Ends early if the reply breaks off.
 * @param {Response} response @returns {AsyncGenerator<string>} */
export async function* linesOf(response) {
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (;;) {
    const chunk = await reader?.read().catch(() => null);
    if (!chunk || chunk.done) return;
    const lines = (rest + chunk.value).split("\n");
    rest = lines.pop() ?? "";
    yield* lines;
  }
}

/** A small file may go in bundles, and then shows no progress.
 * @typedef {{replace?: boolean, over?: string, progress?: (bytes: number) => void, signal?: AbortSignal,
 *   bundles?: import("./bundles.js").Bundles}} Storing */

/** Has the node store a file that is on its own disk.
 * @type {(path: Path, from: string, how: Storing) => Promise<StoredFile>} */
export async function storeFromDisk(path, from, { replace, over, progress, signal, bundles }) {
  const request = { ...path, from, replace, over };
  const response = await (bundles
    ? bundles.send("/v1/disk/store", new Blob([JSON.stringify(request)]), signal)
    : post("disk/store", request, signal));
  for await (const line of linesOf(response)) {
    const { ended, failure, plain = null, result, steps = 0 } = JSON.parse(line);
    progress?.(steps);
    if (result?.taken_by) throw new Taken(result.taken_by, failure);
    if (failure) throw new Refusal(result.status, plain, failure);
    if (ended) return result.file;
  }
  throw new Silence();
}

/** @type {(path: string) => Promise<Blob>} */
export const readFromDisk = async (path) => (await post("disk/read", path)).blob();

/** Stores a file. fetch cannot tell how far an upload has come.
 * @type {(path: Path, content: Blob, how?: Storing) => Promise<StoredFile>} */
export async function store(path, content, { replace = false, over = "", progress, signal, bundles } = {}) {
  const date = content instanceof File ? String(content.lastModified) : "";
  const query = { ...path, replace: String(replace), over, date, digest: await digestOf(content, signal) };
  const url = `/v1/files/content?${new URLSearchParams(query)}`;
  if (bundles) {
    // Its second reading is done here, or one file that has changed would fail its whole bundle.
    const bytes = await content.arrayBuffer().catch(() => Promise.reject(altered()));
    return (await bundles.send(url, new Blob([bytes]), signal)).json();
  }
  const request = new XMLHttpRequest();
  request.open("PUT", url);
  request.setRequestHeader("Authorization", await authorize());
  request.setRequestHeader(groupHeader, ownGroup);
  request.upload.onprogress = (event) => progress?.(event.loaded);
  signal?.throwIfAborted();
  const abort = () => request.abort();
  signal?.addEventListener("abort", abort);
  await new Promise((resolve) => {
    request.onloadend = resolve;
    request.send(content);
  });
  signal?.removeEventListener("abort", abort);
  if (request.status === 0)
    throw new Error("the upload broke off, or the file has changed or cannot be read. Add it again");
  if (request.status === 401) throw end();
  const etag = request.getResponseHeader("Taken-By");
  if (etag) throw new Taken(etag, request.responseText);
  if (request.status !== 200)
    throw new Refusal(request.status, request.getResponseHeader(plainHeader), request.responseText);
  return JSON.parse(request.responseText);
}

/** @type {(signal: AbortSignal) => Promise<StatusReport>} */
export const statusReport = async (signal) => (await send("/v1/status", { signal })).json();
