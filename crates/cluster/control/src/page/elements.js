// What the pages share: making elements, showing numbers, and asking again every second or so.

const REFRESH_MS = 1000;

export const find = (id) => document.getElementById(id);

/** Children that are strings become text, so nothing that the cluster says is ever read as markup. */
export function make(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child || child === 0));
  return element;
}

export const badge = (word) => make("span", { className: `badge ${word}` }, word);
export const small = (text) => make("small", {}, text);
export const bar = (value, max, className = "") => make("progress", { value, max: max || 1, className });
export const count = (number) => Math.round(number).toLocaleString("en");
export const several = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const milliseconds = (seconds) => `${(seconds * 1000).toFixed(seconds < 0.1 ? 1 : 0)} ms`;

export function bytes(number) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(number, 1)) / 10));
  const scaled = number / 1024 ** power;
  return `${scaled.toFixed(power && scaled < 100 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export const clock = (time) => new Date(time).toLocaleTimeString("en-GB");

export function eventItem({ time, subject, kind, detail }) {
  const when = make("time", { title: new Date(time).toString() }, clock(time));
  return make("li", {}, make("b", {}, subject), badge(kind), when, small(detail));
}

export async function follow(address, draw) {
  try {
    const response = await fetch(address);
    if (!response.ok) throw new Error(await response.text());
    draw(await response.json());
    find("trouble").hidden = true;
  } catch (error) {
    Object.assign(find("trouble"), { hidden: false, textContent: `This picture is out of date: ${error.message}` });
  }
  setTimeout(follow, REFRESH_MS, address, draw);
}

/** A program that has exited is shown as that. */
export const isUnhealthy = ({ health, state }) => health === "unhealthy" && state !== "exited";
export const healthNote = ({ health_reason, state }) => state !== "exited" && health_reason;
