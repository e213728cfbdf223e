// Makes, stores and shows thumbnails. The browser decodes each photo, in its sandbox, and turns it the right way up.

import { fill, h, messageOf } from "./dom.js";
import { ask, Refusal, send } from "./node.js";
import { pause } from "./places.js";

const side = 400;
/** Larger images get no thumbnail. A small file can unpack to gigabytes. */
const maxBytes = 50e6;
const maxPixels = 110e6;
const atOnce = 3;
const remembered = 1000;
/** Nothing is fetched for a photo that is scrolled past within this time. */
const glanceSeconds = 0.1;

/** By address, the latest last. An image that cannot be read has null.
 * @type {Map<string, Promise<Blob | null>>} */
const known = new Map();
/** @type {(() => void)[]} */
const queue = [];
let running = 0;

/** @type {(bucket: string, file: StoredFile) => string} */
const addressOf = (bucket, { etag }) => `/v1/files/thumbnail?${new URLSearchParams({ bucket, etag })}`;

/** @type {(file: StoredFile) => boolean} */
const hasThumbnail = ({ media = "", size }) => media.startsWith("image/") && size <= maxBytes;

/** @type {(address: string, thumbnail: Promise<Blob | null>) => void} */
function remember(address, thumbnail) {
  known.set(address, thumbnail);
  if (known.size > remembered) known.delete(known.keys().next().value ?? "");
}

/** Loads an image, and fails unless it is safe to draw. A browser decodes only its header until it is drawn.
 * @type {(src: string) => Promise<HTMLImageElement>} */
export async function loadImage(src) {
  const image = h("img", { alt: "", draggable: false });
  await new Promise((resolve, reject) => {
    image.onload = resolve;
    image.onerror = () => reject(new Error("this browser cannot show this picture"));
    image.src = src;
  });
  if (image.naturalWidth * image.naturalHeight > maxPixels) throw new Error("this picture is too large to show here");
  return image;
}

/** @type {(blob: Blob) => Promise<HTMLImageElement>} */
function imageOf(blob) {
  const url = URL.createObjectURL(blob);
  return loadImage(url).finally(() => URL.revokeObjectURL(url));
}

/** @type {(photo: Blob) => Promise<Blob>} */
async function shrink(photo) {
  await imageOf(photo);
  const whole = await createImageBitmap(photo);
  const scale = Math.min(1, side / Math.max(whole.width, whole.height));
  const canvas = new OffscreenCanvas(Math.ceil(whole.width * scale), Math.ceil(whole.height * scale));
  const pen = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d"));
  pen.fillStyle = "white";
  pen.imageSmoothingQuality = "medium";
  pen.fillRect(0, 0, canvas.width, canvas.height);
  pen.drawImage(whole, 0, 0, canvas.width, canvas.height);
  whole.close();
  return canvas.convertToBlob({ type: "image/jpeg", quality: 0.75 });
}

/** A thumbnail that cannot be stored is made again another day.
 * @type {(address: string, photo: Blob | Promise<Blob>) => Promise<void>} */
async function make(address, photo) {
  const making = Promise.resolve(photo)
    .then(shrink)
    .catch(() => null);
  remember(address, making);
  const body = await making;
  if (body) await send(address, { method: "PUT", body }).catch(() => null);
}

/** Makes the thumbnail of a file that has just been uploaded, and so need not be fetched.
 * @type {(bucket: string, file: StoredFile, read: () => Promise<Blob>) => Promise<void>} */
export async function keepThumbnail(bucket, file, read) {
  if (!hasThumbnail(file)) return;
  const photo = read().then((content) => content.slice(0, content.size, file.media));
  await make(addressOf(bucket, file), photo);
}

/** @type {(bucket: string, file: StoredFile, signal: AbortSignal) => Promise<void>} */
async function fetchOrMake(bucket, file, signal) {
  const address = addressOf(bucket, file);
  signal.throwIfAborted();
  if (known.has(address)) return;
  const stored = await (await send(address, { signal })).blob();
  if (stored.size > 0) {
    remember(address, Promise.resolve(stored));
    return;
  }
  const link = await ask("files/link", { bucket, key: file.key, etag: file.etag, save: false }, signal);
  await make(address, await (await send(link, { signal })).blob());
}

/** @type {(work: () => Promise<void>) => Promise<void>} */
async function inTurn(work) {
  if (running < atOnce) running++;
  else await new Promise((resolve) => queue.push(() => resolve(null)));
  try {
    await work();
  } finally {
    const next = queue.shift();
    if (next) next();
    else running--;
  }
}

/** Puts a photo's thumbnail in place of its icon, if one can be had.
 * @type {(frame: HTMLElement, bucket: string, file: StoredFile, signal: AbortSignal) => Promise<void>} */
export async function showThumbnail(frame, bucket, file, signal) {
  if (!hasThumbnail(file)) return;
  const address = addressOf(bucket, file);
  try {
    if (!known.has(address)) {
      await pause(glanceSeconds, signal);
      signal.throwIfAborted();
      await inTurn(() => fetchOrMake(bucket, file, signal));
    }
    const thumbnail = await known.get(address);
    if (thumbnail) fill(frame, await imageOf(thumbnail));
  } catch (error) {
    if (error instanceof Refusal) frame.title = messageOf(error);
  }
}
