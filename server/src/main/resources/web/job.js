// One job: its rounds, result, centers and events.
import { createBar, createElement, createFigures, createHeading, createNote, createStateLabel, createTable, formatBytes, formatCount, formatSeconds } from "./elements.js";
import { describeProgress } from "./jobs.js";

const PLOT_WIDTH = 1000;
const PLOT_HEIGHT = 500;
const PLOT_MARGIN = 16;
const MAX_MARKER_RADIUS = 9;

const plotsByJobId = new Map();

function createRoundTable(job) {
  const maxRecordCount = Math.max(...job.rounds.flatMap((round) => [round.input_records, round.output_records]));
  return createTable([
    ["Round", (round) => `${job.rounds.indexOf(round) + 1}. ${round.name}`],
    ["Records in", (round) => formatCount(round.input_records), "number"],
    ["Records left", (round) => formatCount(round.output_records), "number"],
    ["", (round) => createBar(maxRecordCount, ["value", round.output_records])],
    ["Peak task memory", (round) => formatBytes(round.max_task_memory_bytes), "number"],
    [`of ${formatBytes(job.task_memory_bytes)}`, (round) => createBar(job.task_memory_bytes, ["value", round.max_task_memory_bytes])],
    ["Shuffled", (round) => formatBytes(round.shuffle_bytes), "number"],
    ["Tasks", (round) => formatCount(round.task_count), "number"],
    ["Time", (round) => formatSeconds(round.seconds), "number"],
    ["Slowest task", (round) => formatSeconds(round.max_task_seconds), "number"],
    ["of the round", (round) => createBar(round.seconds, ["value", round.max_task_seconds])],
  ], job.rounds, "No round has committed.");
}

/** Plots a CSV table of center, two coordinates and point_count, with equal scales on both axes. */
function createCenterPlot(csv) {
  const [header, ...rows] = csv.trim().split("\n").map((line) => line.split(","));
  if (header[3] !== "point_count") {
    return [];
  }
  const axes = (/^lat/i.test(header[1]) ? [2, 1] : [1, 2]).map((index) => {
    const values = rows.map((row) => Number(row[index]));
    const min = values.reduce((left, right) => Math.min(left, right));
    const max = values.reduce((left, right) => Math.max(left, right));
    return { values, middle: (min + max) / 2, extent: max - min || 1, label: `${header[index]} from ${Number(min.toPrecision(4))} to ${Number(max.toPrecision(4))}` };
  });
  const [x, y] = axes;
  const scale = Math.min((PLOT_WIDTH - 2 * PLOT_MARGIN) / x.extent, (PLOT_HEIGHT - 2 * PLOT_MARGIN) / y.extent);
  const maxPointCount = rows.reduce((max, row) => Math.max(max, Number(row[3])), 1);
  const description = `${formatCount(rows.length)} centers. Horizontal: ${x.label}. Vertical: ${y.label}. Larger markers have more points.`;
  const canvas = createElement("canvas", { width: PLOT_WIDTH, height: PLOT_HEIGHT, role: "img", ariaLabel: description });
  const context = canvas.getContext("2d");
  context.fillStyle = "rgb(60 125 225 / 55%)";
  rows.forEach((row, index) => {
    context.beginPath();
    context.arc(PLOT_WIDTH / 2 + (x.values[index] - x.middle) * scale, PLOT_HEIGHT / 2 - (y.values[index] - y.middle) * scale,
      Math.max(1.5, MAX_MARKER_RADIUS * Math.sqrt(Number(row[3]) / maxPointCount)), 0, 2 * Math.PI);
    context.fill();
  });
  return [createHeading("Centers"), canvas, createNote(description)];
}

async function getCenterPlot(api, job) {
  if (job.type !== "kmeans" || !job.result) {
    return [];
  }
  try {
    if (!plotsByJobId.has(job.id)) {
      plotsByJobId.set(job.id, createCenterPlot(await api.fetchText(`/v1/jobs/${job.id}/centers`)));
    }
    return plotsByJobId.get(job.id);
  } catch (error) {
    return [createNote(`The centers cannot be plotted: ${error.message}`)];
  }
}

function renderResult({ tables, digest, ...figures }) {
  return [
    createHeading("Result"),
    createFigures(Object.fromEntries(Object.entries(figures).map(([name, value]) =>
      [name.replaceAll("_", " "), value.toLocaleString("en-US", { maximumSignificantDigits: 15 })]))),
    createTable([
      ["Table", (table) => table.name],
      ["Records", (table) => formatCount(table.record_count), "number"],
      ["CSV size", (table) => formatBytes(table.byte_count), "number"],
      ["SHA-256", (table) => createElement("code", {}, table.digest)],
    ], tables),
  ];
}

export async function renderJob(api, jobId) {
  const [job, { events }] = await Promise.all([api.fetchJson(`/v1/jobs/${jobId}`), api.fetchJson(`/v1/jobs/${jobId}/events`)]);
  const notice = job.reason ? `${job.reason.code}: ${job.reason.message}` : job.progress && describeProgress(job.progress);
  return [
    createElement("h1", {}, `${job.name} (${job.type} job ${job.id}) `, createStateLabel(job.state)),
    notice ? createElement("p", { className: "notice" }, notice) : "",
    createFigures({
      "Input records": job.input ? formatCount(job.input.record_count) : "unknown",
      "Loading": formatSeconds(job.load_seconds),
      "Computing": formatSeconds(job.compute_seconds),
      "Rounds": `${job.committed_rounds} of ${job.planned_rounds}`,
      "Tasks": formatCount(job.task_count),
      "Reruns": formatCount(job.rerun_task_count),
      "Reruns of stragglers": formatCount(job.speculative_task_count),
      "Peak input fraction": `${job.peak_input_fraction.toFixed(3)} (${job.max_input_fraction < 1 ? `limit ${job.max_input_fraction} or 4,096 records` : "no limit"})`,
    }),
    createHeading("Rounds"),
    createRoundTable(job),
    ...(job.result ? renderResult(job.result) : []),
    ...(await getCenterPlot(api, job)),
    createHeading("Events"),
    createTable([
      ["Time", (event) => new Date(event.time_millis).toLocaleString()],
      ["Event", (event) => event.type],
      ["Details", (event) => event.message, "text"],
    ], events),
  ];
}
