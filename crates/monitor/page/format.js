// Turns values into text and elements. What the cluster says only ever becomes text, never markup.

/** An element such as `el("p.quiet", "text")`. Children that are null or false are left out. */
export function el(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.className = classes.join(" ").trim();
  element.append(...children.flat().filter((child) => child != null && child !== false));
  return element;
}

export function styled(element, property, value) {
  element.style.setProperty(property, value);
  return element;
}

/** `tip` is given the pointer's event, and returns the text to show beside it. */
export const withTip = (element, tip) => Object.assign(element, { tip });

/** Each column is `[title, classes, cell]`, where `cell` makes its content from an item. */
export function table(items, columns, decorate = (row) => row) {
  const head = el("tr", columns.map(([title, classes]) => el(`th.${classes}`, title)));
  const row = (item) => el("tr", columns.map(([, classes, cell]) => el(`td.${classes}`, cell(item))));
  return el("table", el("thead", head), el("tbody", items.map((item) => decorate(row(item), item))));
}

export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);

export const exact = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const brief = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
export const plural = (n, noun) => `${exact(n)} ${noun}${n === 1 ? "" : "s"}`;
export const clock = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" }).format;

export function bytes(n) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(1, n * 1.0005)) / 3));
  return `${Number((n / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

export function duration(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

/** To the second, as in 1:02:03, or to a tenth of one while it is short. */
export function elapsed(ms) {
  if (ms < 60_000) return `${(Math.floor(ms / 100) / 10).toFixed(1)} s`;
  const [hours, minutes, seconds] = [ms / 3_600_000, (ms / 60_000) % 60, (ms / 1000) % 60].map(Math.floor);
  return `${exact(hours)}:${String(minutes).padStart(2, "0")}:${String(seconds).padStart(2, "0")}`;
}
