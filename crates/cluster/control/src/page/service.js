// Draws one service: what it runs, graphs of its recent past, its events and its log.

import { badge, bytes, clock, count, eventItem, find, follow, healthNote, isUnhealthy, make, milliseconds, small } from "./elements.js";

const NAME = new URLSearchParams(location.search).get("name") ?? "";
const [WIDTH, HEIGHT] = [600, 100];
const SHORTEST_SPAN_MS = 60_000;
/** No line is drawn across a longer time with no sample, as when the node that had them is down. */
const LONGEST_GAP_MS = 16_000;

const GRAPHS = [
  { title: "Clients' wait", format: milliseconds, lines: { p99: (it) => it.wait_p99, median: (it) => it.wait_p50 } },
  { title: "Oldest request", format: milliseconds, lines: { unanswered: (it) => it.oldest } },
  { title: "Packets a second", format: count, lines: { "in and out": (it) => it.packets_per_second } },
  { title: "Hold time", format: milliseconds, lines: { p99: (it) => it.hold_p99, median: (it) => it.hold_p50 } },
  { title: "Memory", format: bytes, lines: { used: (it) => it.memory } },
  { title: "CPU", format: (cores) => `${(cores * 100).toFixed(0)}%`, lines: { "of one core": (it) => it.cores } },
];

function shape(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

function graph({ title, format, lines }, samples, events) {
  const end = samples.at(-1)?.time ?? Date.now();
  const start = Math.min(samples[0]?.time ?? end, end - SHORTEST_SPAN_MS);
  const x = (time) => ((time - start) / (end - start)) * WIDTH;
  const top = Math.max(0, ...Object.values(lines).flatMap((value) => samples.map((it) => value(it) ?? 0)));
  const line = (value, place) => {
    const known = samples.filter((it) => value(it) != null);
    const step = (it, at) => {
      const point = `${x(it.time)} ${HEIGHT * (1 - value(it) / (top || 1))}`;
      return at && it.time - known[at - 1].time < LONGEST_GAP_MS ? `L${point}` : `M${point} h0`;
    };
    return shape("path", { class: `line${place}`, d: known.map(step).join(" ") });
  };
  const mark = ({ time, kind, detail }) =>
    shape("path", { class: `mark ${kind}`, d: `M${x(Math.min(time, end))} 0 v${HEIGHT}` }, shape("title", {}, `${kind} ${detail}`));
  const marks = events.filter((it) => it.time >= start && ["failover", "handover", "restarted"].includes(it.kind));
  const latest = ([label, value], place) => {
    const now = samples.length ? value(samples.at(-1)) : null;
    return make("span", { className: `line${place}` }, make("b", {}, now == null ? "–" : format(now)), small(` ${label}`));
  };
  const drawing = { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none", role: "img", "aria-label": title };
  return make("figure", { className: "card" },
    make("figcaption", {}, make("h2", {}, title), ...Object.entries(lines).map(latest)),
    small(format(top)),
    shape("svg", drawing, ...marks.map(mark), ...Object.values(lines).map(line)),
    make("footer", {}, small(clock(start)), small(clock(end))));
}

function drawFacts({ address, ports, command, primary, backups, term, memory, limits, created, started, restarts, health, health_check, labels }) {
  const when = (time) => time && new Date(time).toLocaleString("en-GB");
  const facts = {
    Address: address,
    Ports: ports?.join(", ") || "none",
    Command: command && make("code", {}, command.map((word) => (/^[^\s']+$/.test(word) ? word : JSON.stringify(word))).join(" ")),
    Health: health,
    Check: health_check && make("code", {}, health_check),
    Labels: Object.entries(labels).map((pair) => pair.join("=")).join(", "),
    Primary: `${primary ?? "none"}, in term ${term}`,
    Backups: backups.join(", ") || "none",
    Memory: bytes(memory) + (limits ? ` of ${bytes(limits.memory)}` : ""),
    Created: when(created),
    Started: when(started),
    Restarts: restarts,
  };
  const pair = ([name, value]) => (value ? [make("dt", {}, name), make("dd", {}, value)] : []);
  find("facts").replaceChildren(...Object.entries(facts).flatMap(pair));
}

function drawLog(text) {
  const log = find("log");
  const wasAtEnd = log.scrollTop + log.clientHeight >= log.scrollHeight - 4;
  // Setting it again would lose what the reader has selected.
  if (log.textContent !== text) log.textContent = text;
  if (wasAtEnd) log.scrollTop = log.scrollHeight;
}

document.title = `${NAME} – Understudy`;
find("name").textContent = NAME;
follow(`services/${encodeURIComponent(NAME)}`, (service) => {
  const state = service.reachable ? service.state : "unreachable";
  find("verdict").className = isUnhealthy(service) ? "unhealthy" : state;
  const badges = [state, isUnhealthy(service) && "unhealthy"].filter(Boolean).map((word) => badge(word));
  find("verdict").replaceChildren(...badges, [healthNote(service), service.reason ?? service.throttled].filter(Boolean).join("; "));
  find("graphs").replaceChildren(...GRAPHS.map((it) => graph(it, service.samples, service.events)));
  find("events").replaceChildren(...service.events.reverse().map(eventItem));
  drawFacts(service);
  drawLog(service.log);
});
