// Draws the control plane's overview of the fleet, and asks for it again every second or two.

import { badge, bar, bytes, count, eventItem, find, follow, healthNote, isUnhealthy, make, milliseconds, several, small } from "./elements.js";

/** A fleet has thousands of services, and a page that drew them all would be slow to use. */
const ROWS_AT_ONCE = 100;
/** Beyond this many nodes, each gets less room. */
const ROOMY_NODES = 60;
const WORST_FIRST = ["holding", "unhealthy", "degraded", "exited", "starting", "protected"];

const view = { overview: null, column: null, rows: ROWS_AT_ONCE };

function filterButton(text, properties, ...children) {
  const onclick = () => {
    find("search").value = find("search").value === text ? "" : text;
    draw();
  };
  return make("button", { ...properties, onclick }, ...children);
}

/** A column of numbers, which sorts the largest first. */
function measure(title, hint, value, format) {
  const cell = (service) => [value(service) == null ? small("–") : format(value(service))];
  return { title, hint, className: "number", cell, rank: (service) => -(value(service) ?? -1) };
}

const isIn = (service, state) => (state === "unhealthy" ? isUnhealthy(service) : service.state === state);

const urgency = (it) => WORST_FIRST.findIndex((state) => isIn(it, state)) * 4 - (it.throttled ? 2 : 0) - (it.copied_percent == null ? 0 : 1);

const COLUMNS = [
  { title: "Name", cell: (it) => [make("a", { href: `service?name=${it.name}` }, make("b", {}, it.name))], rank: () => 0 },
  { title: "Address", cell: (it) => [small(it.address)] },
  { title: "State", cell: (it) => [badge(it.reachable ? it.state : "unreachable"), isUnhealthy(it) && badge("unhealthy"), it.throttled && badge("throttled")], rank: urgency },
  { title: "Replicas", hint: "The primary is filled in, and a copy that is not current is dashed", cell: replicas },
  measure("Packets/s", "In and out", (it) => it.activity?.packets_per_second, count),
  measure("Wait p99", "How long clients wait for their answers", (it) => it.activity?.wait_p99, milliseconds),
  measure("Oldest", "The age of the oldest request that has no answer yet", (it) => it.activity?.oldest, milliseconds),
  measure("Commit p99", "How long output waits to be committed", (it) => it.activity?.hold_p99, milliseconds),
  measure("Shipped/s", "What each backup is sent", (it) => it.activity?.bytes_per_second, bytes),
  measure("CPU", "Its primary and its program, as a share of one core", (it) => it.activity?.cores, (cores) => `${count(cores * 100)}%`),
  measure("Memory", "The size of its image", (it) => it.activity?.memory ?? it.memory, bytes),
  { title: "Notes", cell: notes },
];

function replicas({ members, leaving, primary, backups }) {
  const part = (node) => {
    if (node === primary) return "primary";
    if (leaving.includes(node)) return "leaving";
    return backups.includes(node) ? "backup" : "absent";
  };
  const chip = (node) => filterButton(node, { className: `replica ${part(node)}`, title: part(node) }, node);
  return [...members, ...leaving].map(chip);
}

function notes(service) {
  const { copied_percent, reason, restarts } = service;
  const remarks = [healthNote(service), reason, restarts > 0 && several(restarts, "restart")].filter(Boolean);
  return [copied_percent != null && bar(copied_percent, 100, "moving"), small(remarks.join("; "))];
}

function drawTotals({ services, nodes, parts, troubles }) {
  const gateways = parts.filter((part) => part.role === "gateway");
  const forwarding = gateways.filter((gateway) => gateway.state === "up").length;
  const isCutOff = parts.length > 0 && forwarding === 0;
  const inState = (state) => services.filter((service) => isIn(service, state)).length;
  const total = (tone, figure, label) => make("div", { className: `card ${tone}` }, make("strong", {}, figure), small(label));
  const warning = (tone, number, label) => total(number ? tone : "plain", count(number), label);
  const down = nodes.filter((node) => node.state === "down").length;
  const shipped = services.reduce((sum, service) => sum + (service.activity?.bytes_per_second ?? 0), 0);
  find("totals").replaceChildren(
    total(isCutOff ? "plain" : "protected", count(inState("protected")), `of ${several(services.length, "service")} protected`),
    warning("unhealthy", inState("unhealthy"), "unhealthy"),
    warning("degraded", inState("degraded"), "degraded"),
    warning("holding", inState("holding"), "holding output"),
    warning("throttled", services.filter((service) => service.throttled).length, "throttled"),
    warning("moving", services.filter((service) => service.copied_percent != null).length, "rebuilding"),
    total(down ? "down" : "plain", count(nodes.length - down), `of ${several(nodes.length, "node")} up`),
    total(isCutOff || forwarding < gateways.length ? "down" : "plain", count(forwarding), `of ${several(gateways.length, "gateway")} up`),
    total("plain", `${bytes(shipped)}/s`, "of epochs"),
  );

  const worst = WORST_FIRST.find(inState);
  const verdicts = {
    holding: `${several(inState("holding"), "service")} with no majority: clients are waiting`,
    unhealthy: `${several(inState("unhealthy"), "program")} unhealthy`,
    degraded: `${several(inState("degraded"), "service")} serving with two copies`,
    exited: `${several(inState("exited"), "program")} ended`,
    starting: `${several(inState("starting"), "service")} starting`,
    protected: "Every service has three current copies",
  };
  const verdict = verdicts[worst] ?? "No services yet: start one with “understudy run”";
  const textContent = isCutOff ? troubles.join("; ") : [verdict, ...troubles].join("; ");
  const tone = troubles.length && !["holding", "unhealthy"].includes(worst) ? "degraded" : worst;
  Object.assign(find("verdict"), { className: isCutOff ? "unreachable" : tone ?? "", textContent });
}

function drawParts({ parts, headroom }) {
  const [isEnough, textContent] = headroom ?? [true, ""];
  Object.assign(find("headroom"), { className: isEnough ? "" : "degraded", textContent });
  const chip = ({ name, state, address }) => filterButton(name, { className: `badge ${state}`, title: `${state}, at ${address}` }, name);
  const group = ([role, members]) => make("div", {}, small(role), ...members.map(chip));
  find("parts").replaceChildren(...[...Map.groupBy(parts, (part) => part.role)].map(group));
}

function drawRacks({ nodes, drains }) {
  const tile = (node) => {
    const title = `${node.name} is ${node.state}. Primaries: ${node.primaries}; replicas: ${node.replicas}; ` +
      `memory: ${bytes(node.memory_used)} of ${bytes(node.memory_offered)}`;
    const parts = [make("b", {}, node.name), make("span", {}, node.state === "down" ? "down" : node.replicas)];
    return filterButton(node.name, { className: `node ${node.state}`, title }, ...parts, bar(node.memory_used, node.memory_offered));
  };
  const racks = [...Map.groupBy(nodes, (node) => node.rack)];
  racks.sort(([one], [other]) => one.localeCompare(other, "en", { numeric: true }));
  find("racks").className = nodes.length > ROOMY_NODES ? "crowded" : "";
  find("racks").replaceChildren(...racks.map(([name, members]) => make("div", { className: "rack" }, small(name), ...members.map(tile))));

  const progress = ({ name, replicas }) => {
    const atFirst = Math.max(drains[name] ?? 0, replicas);
    const words = small(`${atFirst - replicas} of ${several(atFirst, "replica")} moved`);
    return make("div", { className: "drain draining" }, make("b", {}, name), badge("draining"), bar(atFirst - replicas, atFirst), words);
  };
  find("drains").replaceChildren(...nodes.filter((node) => node.draining && node.replicas > 0).map(progress));
}

function drawServices({ services }, wanted) {
  const labels = (it) => Object.entries(it.labels).map((pair) => pair.join("="));
  const words = (it) => [it.address, it.state, it.health, it.throttled && "throttled", ...it.members, ...it.leaving, ...labels(it)];
  const matches = (it) => it.name.includes(wanted) || words(it).includes(wanted);
  const rank = view.column?.rank ?? urgency;
  // The sort is stable, and they come in order of name.
  const chosen = services.filter(matches).sort((one, other) => rank(one) - rank(other));
  const cell = (service, { className = "", cell }) => make("td", { className }, ...cell(service));
  const row = (service) => make("tr", {}, ...COLUMNS.map((column) => cell(service, column)));
  find("services").replaceChildren(...chosen.slice(0, view.rows).map(row));
  find("shown").textContent = `${count(Math.min(view.rows, chosen.length))} of ${count(services.length)} shown`;
  find("more").hidden = chosen.length <= view.rows;
}

function drawHeadings() {
  const heading = (column) => {
    const onclick = () => {
      view.column = view.column === column ? null : column;
      drawHeadings();
      draw();
    };
    const properties = { className: column.className ?? "", title: column.hint ?? "", ariaSort: view.column === column ? "other" : null };
    return make("th", properties, column.rank ? make("button", { onclick }, column.title) : column.title);
  };
  find("headings").replaceChildren(...COLUMNS.map(heading));
}

function drawEvents({ events }, wanted) {
  const matches = (it) => it.subject.includes(wanted) || it.kind === wanted || it.detail.split(/[ ,;]+/).includes(wanted);
  find("events").replaceChildren(...events.filter(matches).reverse().map(eventItem));
}

function draw() {
  const wanted = find("search").value.trim();
  for (const part of view.overview ? [drawTotals, drawRacks, drawParts, drawServices, drawEvents] : []) {
    part(view.overview, wanted);
  }
}

find("search").oninput = draw;
find("more").onclick = () => {
  view.rows += ROWS_AT_ONCE;
  draw();
};
drawHeadings();
follow("overview", (overview) => {
  view.overview = overview;
  draw();
});
