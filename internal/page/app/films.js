// Makes a film's tile, and finds when it was taken. Neither needs more than a little of the file.

import { h } from "./dom.js";
import { thumbnailOf } from "./pictures.js";

const patienceSeconds = 30;
/** MP4 and QuickTime count seconds from 1904. */
const epoch = Date.UTC(1904, 0, 1);
/** The header is in one of a file's first few boxes. A hostile file could have millions. */
const maxBoxes = 12;

/** @typedef {(offset: number, length: number) => Promise<Blob>} Reader */

/** Returns where the contents of the first box of a kind begin.
 * @type {(read: Reader, kind: string, from: number, end: number) => Promise<number | undefined>} */
async function findBox(read, kind, from, end) {
  for (let at = from, boxes = 0; at + 16 <= end && boxes < maxBoxes; boxes++) {
    const head = await (await read(at, 16)).arrayBuffer();
    const numbers = new DataView(head);
    const isLong = numbers.getUint32(0) === 1;
    if (new TextDecoder().decode(head.slice(4, 8)) === kind) return at + (isLong ? 16 : 8);
    const size = isLong ? Number(numbers.getBigUint64(8)) : numbers.getUint32(0);
    if (size < 8) break;
    at += size;
  }
  return undefined;
}

/** Reads the movie header of an MP4 or QuickTime file. Other films have no facts.
 * @type {(read: Reader, size: number) => Promise<Facts>} */
export async function factsOfFilm(read, size) {
  const movie = await findBox(read, "moov", 0, size);
  const at = movie && (await findBox(read, "mvhd", movie, size));
  if (!at || at + 32 > size) return {};
  const header = new DataView(await (await read(at, 32)).arrayBuffer());
  const isLong = header.getUint8(0) === 1;
  const made = isLong ? Number(header.getBigUint64(4)) : header.getUint32(4);
  const ticks = isLong ? Number(header.getBigUint64(24)) : header.getUint32(16);
  const seconds = Math.round(ticks / header.getUint32(isLong ? 20 : 12));
  const taken = new Date(epoch + made * 1000);
  const wasSet = taken.getFullYear() > 1970 && taken.getFullYear() < 3000; // many programs leave it at zero
  return {
    taken: wasSet ? taken.toISOString().replace(".000", "") : undefined,
    seconds: seconds < 1e6 ? seconds : undefined,
  };
}

/** A player that is only dropped would keep its connection.
 * @type {(player: HTMLMediaElement) => void} */
export function stopPlayer(player) {
  player.onerror = null;
  player.removeAttribute("src");
  player.load();
}

/** Resolves to nothing if this browser cannot play the film.
 * @type {(src: string) => Promise<Blob | undefined>} */
export async function thumbnailOfFilm(src) {
  const player = h("video", { muted: true, preload: "metadata", playsInline: true });
  let timer = 0;
  try {
    const plays = await new Promise((resolve, reject) => {
      timer = setTimeout(() => reject(new Error("this film takes too long to open")), patienceSeconds * 1000);
      player.onerror = () => resolve(false);
      player.onseeked = () => resolve(true);
      player.onloadedmetadata = () => {
        if (player.videoWidth === 0) resolve(false);
        player.currentTime = Math.min(1, player.duration / 2 || 0); // the first frame is often black
      };
      player.src = src;
    });
    const frame = plays && (await createImageBitmap(player).catch(() => undefined));
    return frame ? await thumbnailOf(frame).finally(() => frame.close()) : undefined;
  } finally {
    clearTimeout(timer);
    stopPlayer(player);
  }
}
