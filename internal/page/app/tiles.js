// Fetches the tiles of photos and films. If one has none, this browser makes them, and stores them for everybody.

import { Bundles } from "./bundles.js";
import { timeTaken } from "./decoding.js";
import { fill, h } from "./dom.js";
import { factsOfFilm, thumbnailOfFilm } from "./films.js";
import { Gate } from "./gate.js";
import { ask, mayPass, Refusal, send, tryLink } from "./node.js";
import { imageOf, maxBytes, tilesOfPhoto } from "./pictures.js";
import { pause } from "./places.js";
import { duration, shapeOf } from "./words.js";

/** A browser opens six connections to the node. Uploads take two, and tiles that are being stored take one. */
const fetching = new Gate(3);
const storing = new Bundles(new Gate(1));
/** A small file can unpack to hundreds of megabytes, so only a few of those that are being added are drawn at once. */
const drawing = new Gate(3);
const remembered = 1000;
/** Nothing is fetched for a photo that is scrolled past within this time. */
const glanceSeconds = 0.1;
const retrySeconds = 10;
/** A camera writes the date within this many bytes of a photo's start. */
const headBytes = 128 << 10;

/** By photo, the latest last.
 * @type {Map<string, Promise<Made>>} */
const known = new Map();
/** What this tab has found out itself. A guest who may only read cannot store that.
 * @type {Map<string, Facts>} */
const learnt = new Map();
/** Says "learnt" for each of those. */
export const tileNews = new EventTarget();
/** The buckets that have refused a tile: they are only for reading, or full.
 * @type {Set<string>} */
export const refusing = new Set();

/** @type {(bucket: string, file: StoredFile) => string} */
const idOf = (bucket, { etag }) => `${bucket}/${etag}`;

/** @type {(file: StoredFile) => boolean} */
export const isPictured = (file) => ["photo", "film"].includes(shapeOf(file));

/** @type {(bucket: string, file: StoredFile) => Facts | undefined} */
export const learntOf = (bucket, file) => (learnt.size > 0 ? learnt.get(idOf(bucket, file)) : undefined);

/** A failure is forgotten, so that the next look tries again.
 * @type {(id: string, making: Promise<Made>) => Promise<Made>} */
function remember(id, making) {
  const small = making.then(({ facts, thumbnail }) => ({ facts, thumbnail }));
  known.set(id, small);
  small.catch(() => known.get(id) === small && known.delete(id));
  if (known.size > remembered) known.delete(known.keys().next().value ?? "");
  return making;
}

/** Has this tab forget a bucket's tiles, once they have been removed. @type {() => void} */
export function forgetTiles() {
  known.clear();
  learnt.clear();
}

/** @type {(bucket: string, file: StoredFile, kind: "thumbnail" | "preview", signal?: AbortSignal) => Promise<Made>} */
async function fetchTile(bucket, { etag }, kind, signal) {
  const response = await send(`/v1/files/tile?${new URLSearchParams({ bucket, etag, [kind]: "" })}`, { signal });
  const picture = await response.blob();
  return { facts: JSON.parse(response.headers.get("Facts") ?? "{}"), [kind]: picture.size > 0 ? picture : undefined };
}

/** @type {(picture?: Blob) => Promise<string | undefined>} */
async function inBase64(picture) {
  const bytes = picture && new Uint8Array(await picture.arrayBuffer());
  return bytes && btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
}

/** Tiles that cannot be stored are made again another day.
 * @type {(bucket: string, file: StoredFile, made: Made) => Promise<void>} */
async function keep(bucket, file, { facts, thumbnail, preview }) {
  learnt.set(idOf(bucket, file), facts);
  tileNews.dispatchEvent(new Event("learnt"));
  if (refusing.has(bucket)) return;
  const pictures = { thumbnail: await inBase64(thumbnail), preview: await inBase64(preview) };
  const request = new Blob([JSON.stringify({ bucket, etag: file.etag, ...facts, ...pictures })]);
  await storing.send("/v1/files/tiles/keep", request).catch((error) => {
    if (error instanceof Refusal && [403, 409, 507].includes(error.status)) refusing.add(bucket);
  });
}

/** @type {(bucket: string, file: StoredFile, signal?: AbortSignal) => Promise<string>} */
export const linkTo = (bucket, { key, etag }, signal) => ask("files/link", { bucket, key, etag, save: false }, signal);

/** @type {(source: Blob | string, signal?: AbortSignal) => import("./films.js").Reader} */
const readerOf = (source, signal) => async (offset, length) => {
  if (source instanceof Blob) return source.slice(offset, offset + length);
  return (await send(source, { signal, headers: { Range: `bytes=${offset}-${offset + length - 1}` } })).blob();
};

/** Reads only a little of the file.
 * @type {(file: StoredFile, source: Blob | string, signal?: AbortSignal) => Promise<Facts>} */
async function factsOf(file, source, signal) {
  const read = readerOf(source, signal);
  if (file.size === 0) return { plain: true };
  if (shapeOf(file) === "film") return factsOfFilm(read, file.size);
  return { taken: await timeTaken(await read(0, headBytes)), plain: file.size > maxBytes };
}

/** The source is the file's contents, or a link to them.
 * @type {(file: StoredFile, source: Blob | string, signal?: AbortSignal) => Promise<Made>} */
async function make(file, source, signal) {
  const isBlob = source instanceof Blob;
  if (shapeOf(file) === "photo" && file.size <= maxBytes) {
    return tilesOfPhoto(file, isBlob ? source : await (await send(source, { signal })).blob());
  }
  const facts = await factsOf(file, source, signal);
  if (facts.plain) return { facts };
  const src = isBlob ? URL.createObjectURL(source.slice(0, source.size, file.media)) : source;
  const thumbnail = await thumbnailOfFilm(src).finally(() => isBlob && URL.revokeObjectURL(src));
  if (!thumbnail && !isBlob) await tryLink(src); // a player does not say whether the laptops were at fault
  return { facts: { ...facts, plain: !thumbnail }, thumbnail };
}

/** Makes and stores a file's tiles. With its contents at hand, it need not be fetched.
 * @type {(bucket: string, file: StoredFile, contents?: () => Promise<Blob>, signal?: AbortSignal) => Promise<Made>} */
export async function makeTiles(bucket, file, contents, signal) {
  const making = contents
    ? drawing.pass(async () => make(file, await contents(), signal))
    : linkTo(bucket, file, signal).then((link) => make(file, link, signal));
  const made = await remember(idOf(bucket, file), making);
  await keep(bucket, file, made);
  return made;
}

/** Notes when a file was taken, without making its tiles.
 * @type {(bucket: string, file: StoredFile, signal: AbortSignal) => Promise<void>} */
export async function findFacts(bucket, file, signal) {
  const facts = await factsOf(file, await linkTo(bucket, file, signal), signal);
  if (!learntOf(bucket, file)) await keep(bucket, file, { facts });
}

/** @type {(bucket: string, file: StoredFile, signal: AbortSignal) => Promise<Made>} */
export async function findThumbnail(bucket, file, signal) {
  signal.throwIfAborted();
  const id = idOf(bucket, file);
  const stored = await (known.get(id) ?? fetchTile(bucket, file, "thumbnail", signal));
  if (stored.thumbnail || stored.facts.plain) return remember(id, Promise.resolve(stored));
  return known.get(id) ?? makeTiles(bucket, file, undefined, signal);
}

/** What is at hand, to show while the preview comes.
 * @type {(bucket: string, file: StoredFile) => Promise<Made | undefined>} */
export const knownOf = async (bucket, file) => known.get(idOf(bucket, file))?.catch(() => undefined);

/** @type {(bucket: string, file: StoredFile, signal: AbortSignal) => Promise<Blob>} */
export async function findPreview(bucket, file, signal) {
  const stored = await fetchTile(bucket, file, "preview", signal);
  const { preview, why } = stored.preview ? stored : await makeTiles(bucket, file, undefined, signal);
  if (!preview) throw why;
  return preview;
}

/** Work that nobody is looking at lets all other work go first.
 * @template T
 * @param {() => Promise<T>} work @param {boolean} [unwatched] @returns {Promise<T>} */
export async function inTurn(work, unwatched = false) {
  while (unwatched && fetching.hasQueue()) await pause(0.2, new AbortController().signal);
  return fetching.pass(work);
}

/** Puts a thumbnail in place of a file's icon. It waits an outage out, and meanwhile gives the frame a class that says so.
 * @type {(frame: HTMLElement, bucket: string, file: StoredFile, signal: AbortSignal) => Promise<void>} */
export async function showThumbnail(frame, bucket, file, signal) {
  if (!isPictured(file)) return;
  const isKnown = () => known.has(idOf(bucket, file));
  const find = () => findThumbnail(bucket, file, signal);
  if (!isKnown()) await pause(glanceSeconds, signal);
  while (!signal.aborted) {
    try {
      const { thumbnail, facts } = await (isKnown() ? find() : inTurn(find));
      frame.classList.remove("waiting");
      const length = shapeOf(file) === "film" && h("span", "length", `▶ ${duration(facts.seconds)}`);
      if (thumbnail) fill(frame, await imageOf(thumbnail), length);
      return;
    } catch (error) {
      const wasAnothers = error instanceof DOMException && error.name === "AbortError"; // of the same contents
      if (wasAnothers) continue;
      if (!mayPass(error)) return;
      frame.classList.add("waiting");
      await pause(retrySeconds, signal);
    }
  }
}
