// Makes a photo's tiles. The browser decodes it, in its sandbox, and turns it the right way up.

import { decodeHeic, timeTaken } from "./decoding.js";
import { h } from "./dom.js";

/** A thumbnail is square, and fits one chunk of a block. So sixty of them take under a megabyte. */
const thumbnailLimits = { side: 320, bytes: 16_000 };
const previewLimits = { side: 1920, bytes: 600_000 };
/** A larger photo is not drawn. A small file can unpack to gigabytes. */
export const maxBytes = 50e6;
const maxPixels = 110e6;

/** The fault is the file's, or its format's, so there is no use in fetching it again. */
export class Unfit extends Error {}

const unfit = {
  damaged: () => new Unfit("this browser cannot show this picture"),
  huge: () => new Unfit("this picture is too large to show here"),
};

/** A small photo is its own preview, if every browser can show it. A GIF may move.
 * @type {(file: StoredFile) => boolean} */
export function hasPreview({ media = "", size }) {
  if (!media.startsWith("image/") || media === "image/gif" || size > maxBytes) return false;
  return size > previewLimits.bytes || media.startsWith("image/hei");
}

/** Loads an image, and fails unless it is safe to draw. A browser decodes only its header until it is drawn.
 * @type {(src: string) => Promise<HTMLImageElement>} */
export async function loadImage(src) {
  const image = h("img", { alt: "", draggable: false });
  await new Promise((resolve, reject) => {
    image.onload = resolve;
    image.onerror = () => reject(unfit.damaged());
    image.src = src;
  });
  if (image.naturalWidth * image.naturalHeight > maxPixels) throw unfit.huge();
  return image;
}

/** @type {(blob: Blob) => Promise<HTMLImageElement>} */
export function imageOf(blob) {
  const url = URL.createObjectURL(blob);
  return loadImage(url).finally(() => URL.revokeObjectURL(url));
}

/** A file's first bytes say whether it is HEIC. Its name may not.
 * @type {(photo: Blob) => Promise<ImageBitmap>} */
async function decode(photo) {
  const start = await photo.slice(0, 12).text();
  if (/ftyp(hei[cxms]|hev[cxms]|m[is]f1)/.test(start)) {
    const decoded = await decodeHeic(photo, maxPixels);
    if (typeof decoded === "string") throw unfit[decoded]();
    return decoded;
  }
  await imageOf(photo);
  return createImageBitmap(photo).catch(() => Promise.reject(unfit.damaged()));
}

/** Lets clicks and drawing in. A timer would do, but is slowed down in a tab that is hidden.
 * @type {() => Promise<unknown>} */
function nextTask() {
  const { port1, port2 } = new MessageChannel();
  port2.postMessage(null);
  return new Promise((resolve) => (port1.onmessage = resolve)).finally(() => port1.close());
}

/** Chromium puts toBlob and convertToBlob off until the page is idle, or for a second. On a busy computer that is most of a tile's time.
 * @type {(canvas: HTMLCanvasElement, quality: number) => Blob} */
function jpegOf(canvas, quality) {
  const text = atob(canvas.toDataURL("image/jpeg", quality).split(",")[1] ?? "");
  return new Blob([new Uint8Array(text.length).map((_, i) => text.charCodeAt(i))], { type: "image/jpeg" });
}

/** Draws the middle of a picture, and lowers the quality until the file is small enough.
 * @type {(picture: ImageBitmap, width: number, height: number, most: {side: number, bytes: number}) => Promise<Blob>} */
async function shrink(picture, width, height, most) {
  const scale = Math.min(1, most.side / Math.max(width, height));
  const canvas = h("canvas", { width: Math.ceil(width * scale), height: Math.ceil(height * scale) });
  const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d", { willReadFrequently: true }));
  pen.fillStyle = "white";
  pen.imageSmoothingQuality = "medium";
  pen.fillRect(0, 0, canvas.width, canvas.height);
  const [left, top] = [(picture.width - width) / 2, (picture.height - height) / 2];
  pen.drawImage(picture, left, top, width, height, 0, 0, canvas.width, canvas.height);
  for (const quality of [0.8, 0.65, 0.5]) {
    await nextTask();
    const file = jpegOf(canvas, quality);
    if (file.size <= most.bytes) return file;
  }
  return shrink(picture, width, height, { ...most, side: Math.floor(0.8 * Math.max(canvas.width, canvas.height)) });
}

/** @type {(picture: ImageBitmap) => Promise<Blob>} */
export function thumbnailOf(picture) {
  const side = Math.min(picture.width, picture.height);
  return shrink(picture, side, side, thumbnailLimits);
}

/** @type {(file: StoredFile, photo: Blob) => Promise<Made>} */
export async function tilesOfPhoto(file, photo) {
  const taken = await timeTaken(photo).catch(() => undefined); // the picture may still be good
  /** @type {ImageBitmap | undefined} */
  let picture;
  try {
    picture = await decode(photo.slice(0, photo.size, file.media));
    const preview = hasPreview(file) ? await shrink(picture, picture.width, picture.height, previewLimits) : undefined;
    return { facts: { taken }, thumbnail: await thumbnailOf(picture), preview };
  } catch (error) {
    if (error instanceof Unfit) return { facts: { taken, plain: true }, why: error };
    throw error;
  } finally {
    picture?.close();
  }
}
