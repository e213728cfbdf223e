// Photos by the time at which they were taken.

import { folded } from "./words.js";

const monthAndYear = new Intl.DateTimeFormat(undefined, { month: "long", year: "numeric" });

/** Each month's names, in the browser's language and in English. */
const monthNames = Array.from({ length: 12 }, (_, month) =>
  [undefined, "en"].map((locale) => folded(new Date(2000, month, 15).toLocaleString(locale, { month: "long" }))),
);

/** The items must be in the order of their times.
 * @type {(items: Item[]) => Group[]} */
export function byMonth(items) {
  /** @type {Group[]} */
  const groups = [];
  let [begins, ends] = [0, 0];
  items.forEach(({ time = 0 }, first) => {
    const last = groups.at(-1);
    if (last && time >= begins && time < ends) {
      last.count++;
      return;
    }
    const date = new Date(time);
    begins = new Date(date.getFullYear(), date.getMonth()).getTime();
    ends = new Date(date.getFullYear(), date.getMonth() + 1).getTime();
    groups.push({ first, count: 1, title: monthAndYear.format(date), label: String(date.getFullYear()) });
  });
  return groups;
}

/** @typedef {{year?: number, month?: number, day?: number}} Day */

/** Takes a date out of a search's words: "2019", "june 2019", "8 jun", "2019-06" or "2019-06-08".
 * @type {(words: string[]) => {date: Day, rest: string[]}} */
function dateIn(words) {
  const monthOf = (/** @type {string} */ word) =>
    word.length < 3 ? -1 : monthNames.findIndex((names) => names.some((name) => name.startsWith(word)));
  const hasMonth = words.some((word) => monthOf(word) >= 0);
  /** @type {Day} */
  const date = {};
  const rest = [];
  for (const word of words) {
    const bare = word.replace(/[.,]$/, "");
    const [, year, month, day] = /^([12]\d{3})(?:[-/.](\d\d?)(?:[-/.](\d\d?))?)?$/.exec(bare) ?? [];
    if (year) date.year = Number(year);
    else if (monthOf(bare) >= 0) date.month = monthOf(bare);
    else if (hasMonth && /^\d\d?(st|nd|rd|th)?$/.test(bare)) date.day = Number.parseInt(bare, 10);
    else rest.push(word);
    if (month) date.month = Number(month) - 1;
    if (day) date.day = Number(day);
  }
  return { date, rest };
}

/** A word such as "May" can be a date or a name, so a photo is found by either reading. A number is not found inside a
 * longer one, or 2019 would find the 2,019th photo of every camera.
 * @type {(search: string, folder: string) => (item: Item) => boolean} */
export function matcherOf(search, folder) {
  const words = folded(search).split(/\s+/).filter(Boolean);
  const { date, rest } = dateIn(words);
  const isDate = rest.length < words.length;
  const wholly = words.map((word) => isDate && /^\d+$/.test(word) && new RegExp(`(?<![a-z\\d_])${word}(?!\\d)`));
  return ({ key, time = 0 }) => {
    const path = folded(key.slice(folder.length));
    const taken = new Date(time);
    const { year = taken.getFullYear(), month = taken.getMonth(), day = taken.getDate() } = date;
    const isThen = year === taken.getFullYear() && month === taken.getMonth() && day === taken.getDate();
    if (isThen && rest.every((word) => path.includes(word))) return true;
    return words.every((word, i) => (wholly[i] ? wholly[i].test(path) : path.includes(word)));
  };
}
