// Line drawings on a grid of 24 by 24.

const paths = {
  back: "M15 5l-7 7 7 7",
  backup: "M12 3l8 3v6q0 7-8 9-8-2-8-9V6zM9 12l2 2 4-4",
  bucket: "M3 5h18v4H3zM5 9v10h14V9M10 13h4",
  calendar: "M4 6h16v14H4zM4 10h16M8 3v4M16 3v4",
  check: "M5 13l4 4 10-10",
  close: "M6 6l12 12M18 6L6 18",
  download: "M12 4v11M7 11l5 5 5-5M5 20h14",
  file: "M6 3h8l5 5v13H6zM14 3v5h5",
  film: "M3 5h18v14H3zM10 9l5 3-5 3z",
  folder: "M3 5h6l2 3h10v11H3z",
  forward: "M9 5l7 7-7 7",
  grid: "M4 4h6v6H4zM14 4h6v6h-6zM4 14h6v6H4zM14 14h6v6h-6z",
  key: "M11 12a4 4 0 10-8 0 4 4 0 008 0h10v4M17 12v3",
  laptop: "M5 5h14v11H5zM2 19h20",
  list: "M4 6h16M4 12h16M4 18h16",
  music: "M9 17V6l10-2v11M9 17a2 2 0 10-4 1 2 2 0 004-1M19 15a2 2 0 10-4 1 2 2 0 004-1",
  newFolder: "M3 5h6l2 3h10v11H3zM12 11v5M9.5 13.5h5",
  people: "M12 8a3 3 0 10-6 0 3 3 0 006 0M3 20q0-6 6-6t6 6M15 5a3 3 0 010 6M18 14q3 1 3 6",
  person: "M16 8a4 4 0 10-8 0 4 4 0 008 0M5 21q0-6 7-6t7 6",
  phone: "M7 3h10v18H7zM11 18h2",
  photo: "M3 5h18v14H3zM3 16l5-5 5 5 3-3 5 5M16 9h.1",
  plus: "M12 5v14M5 12h14",
  sort: "M7 4v16M3 16l4 4 4-4M14 6h7M14 12h5M14 18h3",
  space: "M21 12a9 9 0 10-18 0 9 9 0 0018 0h-9V3",
  undo: "M8 4L3 9l5 5M3 9h12a5 5 0 010 11h-4",
  upload: "M12 16V5M7 9l5-5 5 5M5 20h14",
};

/** @typedef {keyof typeof paths} Shape */

/** @type {(shape: Shape) => SVGElement} */
export function icon(shape) {
  const svg = document.createElementNS("http://www.w3.org/2000/svg", "svg");
  const path = document.createElementNS("http://www.w3.org/2000/svg", "path");
  svg.setAttribute("viewBox", "0 0 24 24");
  svg.ariaHidden = "true";
  path.setAttribute("d", paths[shape]);
  svg.append(path);
  return svg;
}
