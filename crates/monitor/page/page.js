// Fetches `view.json` (see ../src/view.rs) every second, and redraws when it has a new sample.

import { chart, last, levels, plot, rates } from "./chart.js";
import { brief, bytes, clock, duration, el, elapsed, exact, plural, styled, sum, table, withTip } from "./format.js";

const STALE_MS = 10_000;
/** With more workers than this, their squares shrink. */
const CROWD = 400;
const MOST_ACROSS = 125;

const $ = (selector) => document.querySelector(selector);
const show = (selector, ...children) => $(selector).replaceChildren(...children);
const meter = (part) => el("span.meter", styled(el("i"), "width", `${100 * part}%`));
const pill = (kind, text) => el(`span.pill.${kind}`, text);

let view = null;
let pointer = null;

async function refresh() {
  try {
    // A URL that carries a password cannot be fetched, so start from one that does not.
    const url = new URL("view.json", location.origin + location.pathname);
    const next = await (await fetch(url, { signal: AbortSignal.timeout(STALE_MS) })).json();
    drawWaits(next?.waits ?? []);
    if (!next?.sampled_ms) return show("#health", pill("warn", "Waiting for the cluster"));
    const isNew = next.sampled_ms !== view?.sampled_ms;
    view = next;
    drawHealth();
    if (isNew) draw();
  } catch (error) {
    console.error(error);
    show("#health", pill("bad", "The monitor does not answer"));
    show("#age");
    $("main").classList.add("stale");
  } finally {
    setTimeout(refresh, 1000);
  }
}

function draw() {
  if (!view) return;
  const workers = view.banks.flatMap(workersOf);
  drawTiles(workers);
  drawJobs();
  drawBanks(workers);
  drawMachines(workers);
  show("#barred", ...view.barred.map((line) => el("p.reason", line)));
  drawFences();
  drawTables(workers);
  $("main").hidden = false;
  drawTip();
}

const workersOf = (bank) =>
  bank.workers.map(([id, host, pid, slots, tasks, memory, budget, saved]) => {
    return { id, host, pid, slots, tasks, memory, budget, saved, fullness: budget ? memory / budget : 0 };
  });

function drawWaits(waits) {
  // Redrawing would undo the selection of someone who is copying a command.
  const text = JSON.stringify(waits);
  if (text === $("#waits").dataset.shown) return;
  const commands = (remedy) => remedy.split("`").map((part, at) => (at % 2 ? el("code", part) : part));
  const line = ({ what, remedy }) => el("p", el("b", "Waiting for an operator: "), `${what}. To end the wait, `, commands(remedy), ".");
  show("#waits", ...waits.map(line));
  $("#waits").dataset.shown = text;
}

function drawHealth() {
  const age = view.now_ms - view.sampled_ms;
  const weak = view.banks.filter((bank) => bank.replicas.some((replica) => !replica.healthy));
  const named = (ids) => `${ids.length > 1 ? "banks" : "bank"} ${ids.join(", ")}`;
  const troubles = [
    age > STALE_MS && pill("bad", `No news from any bank for ${duration(age)}`),
    view.unreachable.length && pill("bad", `No answer from ${named(view.unreachable)}, whose jobs are not shown`),
    view.waits.length && pill("bad", "Waiting for an operator"),
    view.barred.length && pill("warn", "Some workers are kept from tasks"),
    weak.length && pill("warn", `A replica is down or catching up in ${named(weak.map((bank) => bank.id))}`),
  ].filter(Boolean);
  show("#health", ...(troubles.length ? troubles : [pill("good", "Every bank is healthy")]));
  show("#age", `sampled at ${clock(view.sampled_ms)}`);
  $("main").classList.toggle("stale", age > STALE_MS);
}

function drawTiles(workers) {
  const tile = (name, series, hue, format, note) => {
    const value = el("p.value", series.length ? format(last(series)) : "–");
    return el("div.tile", el("p.name", name), value, el("p.quiet", note), plot(series, hue, format));
  };
  const [points, hosts] = [view.points, new Set(workers.map((worker) => worker.host))];
  const [slots, budget] = [sum(workers, (worker) => worker.slots), sum(workers, (worker) => worker.budget)];
  show(
    "#tiles",
    tile("Tasks a second", rates(points, "finished"), "blue", brief, `${plural(view.jobs_running, "job")} running`),
    tile("Frontier", levels(points, "frontier"), "amber", exact, "tasks accepted and not finished"),
    tile("Table memory", levels(points, "memory_bytes"), "teal", bytes, budget ? `of ${bytes(budget)}` : "no workers"),
    tile("Workers", levels(points, "workers"), "violet", exact, `${plural(slots, "slot")} on ${plural(hosts.size, "host")}`),
  );
}

function drawJobs() {
  const hidden = view.jobs_in_all - view.jobs.length;
  show("#jobs-note", hidden ? `${exact(hidden)} more are not shown` : "");
  const chosen = view.jobs.find((job) => `#${job.id}` === location.hash) ?? view.jobs[0];
  if (!chosen) {
    show("#jobs", el("p.empty", "No jobs. Start one with allback submit."));
    delete $("#logs").dataset.shown;
    return ["#job", "#figures", "#logs"].forEach((selector) => show(selector));
  }
  const now = (job, series, format) => (job.state === "running" && series.length ? format(last(series)) : "–");
  const name = (job) => [Object.assign(el("a", job.name), { href: `#${job.id}` }), " ", el("small", job.id, job.owner && ` of ${job.owner}`)];
  const columns = [
    ["Job", "wide", name],
    ["State", "", (job) => pill(job.state, job.state)],
    ["Elapsed", "number", (job) => elapsed(job.elapsed_ms)],
    ["Tasks finished", "number", (job) => exact(job.tally.finished)],
    ["A second", "number", (job) => now(job, rates(job.points, "finished"), brief)],
    ["Unfinished", "number", (job) => exact(job.unfinished)],
    ["Slot-seconds", "number", (job) => exact(job.slot_seconds)],
    ["Depth", "number", (job) => exact(job.tally.max_depth)],
    ["Requeued", "number", (job) => exact(job.tally.requeued)],
    ["Results", "number", (job) => exact(job.results)],
  ];
  const decorate = (row, job) => {
    row.classList.toggle("chosen", job === chosen);
    return Object.assign(row, { onclick: () => (location.hash = job.id) });
  };
  show("#jobs", table(view.jobs, columns, decorate));

  const fences = rates(view.points, "fenced").filter(([, rate]) => rate > 0).map(([time]) => time);
  const legend = fences.length > 0 && el("small", " red marks are fences");
  show(
    "#job",
    el("div", el("h3", "Tasks a second", legend), chart(rates(chosen.points, "finished"), "blue", brief, fences)),
    el("div", el("h3", "Unfinished tasks"), chart(levels(chosen.points, "unfinished"), "amber", brief, fences)),
    el("div.credit", creditOf(chosen)),
  );
  drawFigures(chosen);
  drawLogs(chosen);
}

function drawFigures({ counters, counters_in_all, bounds, slot_ms, slots, bottleneck }) {
  const list = (id, title, note, rows, none) => {
    const body = rows.length ? el("div.rows", rows) : el("p.quiet", none);
    return Object.assign(el("div", el("h3", title, " ", el("small", note)), body), { id });
  };
  const row = (name, ...rest) => el("p", el("span.name", name), ...rest);
  const figure = ([name, value]) => row(name, el("b.number", /^\d+$/.test(value) ? exact(BigInt(value)) : value));
  const times = Object.entries(slot_ms).sort(([, a], [, b]) => b - a);
  const all = sum(times, ([, ms]) => ms);
  const time = ([task, ms]) => row(task, meter(ms / all), el("b.number", `${exact((100 * ms) / all)}%`), el("small.number", elapsed(ms)));
  const more = counters_in_all - counters.length;
  const parts = Object.entries((bottleneck ? slots?.now : slots?.seconds) ?? {}).filter(([, part]) => part > 0);
  const whole = sum(parts, ([, part]) => part);
  const amount = (part) => (bottleneck ? `${part.toFixed(1)} slots` : elapsed(1000 * part));
  const use = ([name, part]) => row(name.replaceAll("_", " "), meter(part / whole), el("b.number", `${exact((100 * part) / whole)}%`), el("small.number", amount(part)));
  const uses = parts.sort(([, a], [, b]) => b - a).map(use);
  const awaited = slots?.table && row(`most awaited: table ${slots.table}`, el("small.number", `${slots.table_slots.toFixed(1)} slots`));
  redraw(
    "#figures",
    ".rows",
    el("p.bottleneck", bottleneck),
    list("slots", "What the slots do", bottleneck ? "in the last ten seconds" : "in all", awaited ? [...uses, awaited] : uses, "Not measured."),
    list("counters", "Counters", more ? `${exact(more)} more are not shown` : "", counters.map(figure), "None."),
    list("bounds", "Bounds", "", bounds.map(figure), "None."),
    list("types", "Time by task type", "with their waits, sampled", times.map(time), "No task has been seen running."),
  );
}

function drawLogs({ id, name, errors, output }) {
  // Redrawing would undo the selection of someone who is copying a traceback.
  const text = JSON.stringify([id, errors, output]);
  if (text === $("#logs").dataset.shown) return;
  $("#logs").dataset.shown = text;
  const line = ({ unix_ms, tag, text }) => el("p", el("span.quiet", `${clock(unix_ms)} ${tag} `), text);
  const log = (id, title, note, lines) => {
    const body = lines.length ? el("div.lines", lines.toReversed().map(line)) : el("p.quiet", "None.");
    return Object.assign(el("div", el("h3", title, " ", el("small", note)), body), { id });
  };
  redraw(
    "#logs",
    ".lines",
    log("errors", "Recent errors", "newest first", errors),
    log("output", "Recent output", `newest first; for more: allback logs ${name}`, output),
  );
}

/** Like `show`, but the parts that match `scrolling` stay scrolled as they were. */
function redraw(selector, scrolling, ...children) {
  const parts = () => [...$(selector).querySelectorAll(scrolling)];
  const tops = parts().map((part) => part.scrollTop);
  show(selector, ...children);
  parts().forEach((part, at) => (part.scrollTop = tops[at] ?? 0));
}

function creditOf({ state, reason, credit, name }) {
  const title = (note) => el("h3", "Where its credit is ", note && el("small", note));
  if (state !== "running") {
    return [title(), el("p", "All of it is back. The verdict is ", el("b", state), "."), el("p.reason", reason)];
  }
  if (!credit) {
    return [title(), el("p.quiet", `Not read yet, to spare the banks. To ask now: allback explain ${name}`)];
  }
  const holder = ({ name, seconds }) => (seconds == null ? name : `${duration(1000 * seconds)}, ${name}`);
  const holding = ({ kind, words, shares, longest }) => {
    const oldest = longest[0].seconds != null && el("small", `longest: ${holder(longest[0])}`);
    const row = el(`div.holding.${kind}`, el("i.dot"), el("span", words), el("b.number", exact(shares)), oldest);
    return withTip(row, () => longest.map((one) => `${holder(one)}: ${plural(one.shares, "share")}`).join("\n"));
  };
  const age = view.sampled_ms - credit.unix_ms;
  return [
    title(plural(sum(credit.holdings, ({ shares }) => shares), "share") + (age ? `, ${duration(age)} ago` : "")),
    el("div.stack", credit.holdings.map(({ kind, shares }) => styled(el(`i.${kind}`), "flex-grow", shares))),
    ...credit.holdings.map(holding),
    ...credit.unreachable.map((bank) => el("p.quiet", `Bank ${bank} did not answer, and may hold more.`)),
  ];
}

/** A worker's shade, from 0 to 4, is how many of the steps it is above. */
const SHADINGS = {
  tasks: { hue: "blue", of: (w) => w.tasks / w.slots, steps: [0, 0.99, 2, 4], ends: ["idle", "over 4"] },
  memory: { hue: "teal", of: (w) => w.fullness, steps: [0, 0.25, 0.5, 0.75], ends: ["empty", "full"] },
};

function drawBanks(workers) {
  const { hue, of, steps, ends } = SHADINGS[$("#shading :checked").value];
  const cell = (shade) => styled(el("i"), "--shade", shade);
  const square = (worker) => withTip(cell(steps.filter((step) => of(worker) > step).length), () => describe(worker));
  const isSilent = (bank) => view.unreachable.includes(bank.id);
  const dot = (bank) => ({ address, domain, voter, healthy }) => {
    const [kind, state] =
      isSilent(bank) ? ["bad", "its bank does not answer"]
      : !healthy ? ["warn", "down or catching up"]
      : address === bank.leader ? ["good.leader", "leads"]
      : voter ? ["good", "votes"]
      : ["spare", "spare"];
    return withTip(el(`i.dot.${kind}`), () => `${address} in ${domain}: ${state}`);
  };
  const columns = [
    ["Bank", "", (bank) => el("b", bank.id)],
    ["Replicas", "", (bank) => bank.replicas.map(dot(bank))],
    ["Leader", "quiet", (bank) => (isSilent(bank) ? "no answer" : bank.leader)],
    ["Logged/s", "number", (bank) => brief(bank.logged_per_s)],
    ["Frontier", "number", (bank) => exact(bank.frontier)],
    ["Tables", "number", (bank) => exact(bank.tables)],
    ["Fences", "number", (bank) => exact(bank.totals.fenced)],
    ["Workers", "number", (bank) => exact(bank.workers.length)],
    ["", "wide", (bank) => el(`div.cells.${hue}`, workersOf(bank).map(square))],
  ];
  const decorate = (row, bank) => Object.assign(row, { className: isSilent(bank) ? "silent" : "" });
  show("#banks", table(view.banks, columns, decorate));
  show("#banks-note", "each mark is a worker");
  show("#legend", ends[0], el(`span.cells.${hue}`, [0, 1, 2, 3, 4].map(cell)), ends[1]);
  $("#banks").classList.toggle("crowded", workers.length > CROWD);
  const most = Math.max(1, ...view.banks.map((bank) => bank.workers.length));
  const lines = Math.ceil(most / MOST_ACROSS);
  styled($("#banks"), "--across", Math.ceil(most / lines));
  styled($("#banks"), "--tall", lines > 1 ? "7px" : "13px");
}

const describe = ({ id, host, pid, slots, tasks, memory, budget, saved }) =>
  `${id}, process ${pid} on ${host}
  ${plural(tasks, "task")} for ${plural(slots, "slot")}
  Tables: ${bytes(memory)} of ${bytes(budget)} in memory, ${bytes(saved)} on disk`;

function drawMachines(workers) {
  const hosts = Map.groupBy(workers, (worker) => worker.host);
  const machines = Object.entries(view.machines).filter(([host]) => hosts.has(host));
  const columns = [
    ["Host", "", ([host]) => el("b", host)],
    ["Workers", "number", ([host]) => exact(hosts.get(host).length)],
    ["Slots", "number", ([host]) => exact(sum(hosts.get(host), (worker) => worker.slots))],
    ["CPU", "half", ([, { cpu_percent }]) => meter(cpu_percent / 100)],
    ["", "number", ([, { cpu_percent, cores }]) => `${cpu_percent}% of ${plural(cores, "core")}`],
    ["Memory", "half", ([, { used_bytes, memory_bytes }]) => meter(used_bytes / memory_bytes)],
    ["", "number", ([, { used_bytes, memory_bytes }]) => `${bytes(used_bytes)} of ${bytes(memory_bytes)}`],
  ];
  show("#machines-note", machines.length ? "with all that runs on them" : "");
  show("#machines", machines.length ? table(machines, columns) : el("p.empty", "No worker has reported yet."));
}

function drawFences() {
  const fenced = sum(view.banks, (bank) => bank.totals.fenced);
  show("#fences-note", fenced ? `${exact(fenced)} in all` : "");
  const columns = [
    ["When", "quiet", (fence) => `${duration(view.now_ms - fence.unix_ms)} ago`],
    ["Worker", "", (fence) => el("b", fence.worker)],
    ["Host", "", (fence) => fence.host],
    ["Why", "wide", (fence) => fence.reason],
    ["Tasks requeued", "number", (fence) => exact(fence.tasks)],
  ];
  show("#fences", fenced ? table(view.fences, columns) : el("p.empty", "Nobody has been fenced."));
}

function drawTables(workers) {
  const total = (of) => sum(view.banks, of);
  const [live, freed] = [total((bank) => bank.tables), total((bank) => bank.totals.tables_freed)];
  const [size, saved] = [total((bank) => bank.table_bytes), sum(workers, (worker) => worker.saved)];
  show("#tables-note", `${exact(live)} live (${bytes(size)}), ${exact(freed)} freed, ${bytes(saved)} on disks`);
  const fullest = workers.filter((worker) => worker.memory).sort((a, b) => b.fullness - a.fullness);
  const columns = [
    ["Fullest worker", "", (worker) => el("b", worker.id)],
    ["Memory budget", "wide", (worker) => meter(worker.fullness)],
    ["In memory", "number", (worker) => bytes(worker.memory)],
    ["On disk", "number", (worker) => bytes(worker.saved)],
  ];
  show("#tables", fullest.length ? table(fullest.slice(0, 8), columns) : el("p.empty", "No table is in memory."));
}

function drawTip() {
  let under = pointer && document.elementFromPoint(pointer.clientX, pointer.clientY);
  while (under && !under.tip) under = under.parentElement;
  const tip = $("#tip");
  tip.hidden = !under;
  if (!under) return;
  tip.textContent = under.tip(pointer);
  tip.style.left = `${Math.max(0, Math.min(pointer.clientX + 12, innerWidth - 364))}px`;
  tip.style.top = `${Math.min(pointer.clientY + 16, innerHeight - tip.offsetHeight - 4)}px`;
}

addEventListener("pointermove", (event) => {
  pointer = event;
  drawTip();
});
addEventListener("hashchange", draw);
$("#shading").addEventListener("change", draw);
refresh();
