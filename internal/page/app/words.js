// Numbers, times and paths as people say them.

const units = ["bytes", "kB", "MB", "GB", "TB"];
const dates = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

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

/** @type {(time: string) => string} */
export function when(time) {
  const date = new Date(time);
  return Number.isNaN(date.getTime()) ? "an unknown date" : dates.format(date);
}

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

export const thumbnailBucket = "keyroute-thumbnails";
export const backupBucket = "keyroute-backups";

/** Such a bucket's files would mean nothing to a member.
 * @type {(bucket: string) => boolean} */
export const isKeyroutes = (bucket) => bucket === thumbnailBucket || bucket === backupBucket;
