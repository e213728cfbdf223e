// Numbers, times and paths as people say them.

const units = ["bytes", "kB", "MB", "GB", "TB"];
const dates = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
const datesWithSeconds = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });

/** @type {(n: number, noun: string) => string} */
export const count = (n, noun) => `${n.toLocaleString()} ${noun}${n === 1 ? "" : "s"}`;

/** @type {(bytes: number) => string} */
export function size(bytes) {
  if (bytes < 1000) return count(bytes, "byte");
  const power = Math.min(Math.floor(Math.log10(bytes) / 3), units.length - 1);
  const number = bytes / 1000 ** power;
  return `${number.toFixed(number < 10 ? 1 : 0)} ${units[power]}`;
}

/** @type {(bytes: Uint8Array) => string} */
export const hex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

/** @type {(time: string, format?: Intl.DateTimeFormat) => string} */
export function when(time, format = dates) {
  const date = new Date(time);
  return Number.isNaN(date.getTime()) ? "an unknown date" : format.format(date);
}

/** For things of which there may be two in a minute. @type {(time: string) => string} */
export const exactlyWhen = (time) => when(time, datesWithSeconds);

/** The folder that a file or a folder is in, with its slash.
 * @type {(key: string) => string} */
export const parentOf = (key) => key.slice(0, key.slice(0, -1).lastIndexOf("/") + 1);

/** @type {(key: string) => string} */
export const nameOf = (key) => key.slice(parentOf(key).length).replace(/\/$/, "") || "(no name)";

const sharedSuffix = /-shared-[0-9a-f]{8}$/;

/** @type {(bucket: string) => boolean} */
export const isShared = (bucket) => sharedSuffix.test(bucket);

/** What its owner calls a bucket.
 * @type {(bucket: string) => string} */
export const titleOf = (bucket) => bucket.replace(sharedSuffix, "");

/** Release 0.6 kept thumbnails there. The node removes it. */
export const thumbnailBucket = "keyroute-thumbnails";
export const backupBucket = "keyroute-backups";

/** Such a bucket's files would mean nothing to a member.
 * @type {(bucket: string) => boolean} */
export const isKeyroutes = (bucket) => bucket === thumbnailBucket || bucket === backupBucket;

/** @type {(file: StoredFile) => "photo" | "film" | "music" | "file"} */
export function shapeOf({ media = "" }) {
  if (media.startsWith("image/")) return "photo";
  if (media.startsWith("video/")) return "film";
  return media.startsWith("audio/") ? "music" : "file";
}

/** @type {(seconds?: number) => string} */
export function duration(seconds) {
  if (!seconds) return "";
  const twoDigits = (/** @type {number} */ n) => String(Math.floor(n) % 60).padStart(2, "0");
  const minutes = Math.floor(seconds / 60);
  return `${minutes < 60 ? minutes : `${Math.floor(minutes / 60)}:${twoDigits(minutes)}`}:${twoDigits(seconds)}`;
}

/** Puts "café 20" before "Café 180". */
export const byName = new Intl.Collator(undefined, { numeric: true }).compare;

/** These have an accent that Unicode does not split off.
 * @type {Record<string, string>} */
const plainLetters = { ø: "o", ł: "l", đ: "d", ı: "i", æ: "ae", œ: "oe", ß: "ss", ς: "σ" };

/** Ignores case and accents, as its twin in the node's package files does.
 * @type {(text: string) => string} */
export function folded(text) {
  const unaccented = text.normalize("NFKD").replace(/[\u0300-\u036f]/g, "");
  return unaccented.toLowerCase().replace(/[øłđıæœßς]/g, (letter) => plainLetters[letter] ?? letter);
}
