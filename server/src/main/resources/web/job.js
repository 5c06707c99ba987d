// One job: its rounds, result, centers and events.
import { createBar, createElement, createFigures, createHeading, createName, createNote, createTable, escapeBidiControls, formatBytes, formatCount, formatExactValue, formatSeconds } from "./elements.js";
import { createRerunTable, createStepTable, fetchExplanation } from "./explanation.js";
import { createJobLabels, describeProgress } from "./jobs.js";
import { createCenterPlot } from "./plot.js";

/** The plot of the latest job that was shown: its `key`, `content`, and whether to `retry` the request. */
let latestPlot = {};

/** Returns the records that the next round still reads, or the result's after the last round. */
function countRecordsLeft(job, round) {
  const recordCount = job.rounds[job.rounds.indexOf(round) + 1]?.input_records ?? job.result?.record_count;
  // Rounds on string ids also read the rows of their dictionary.
  return recordCount === undefined ? undefined : Math.min(recordCount, job.input.record_count);
}

function createRoundTable(job) {
  return createTable([
    ["Round", (round) => `${job.rounds.indexOf(round) + 1}. ${round.name}`],
    ["Records in", (round) => formatCount(round.input_records), "number"],
    ["Written", (round) => formatCount(round.output_records), "number"],
    ["Records left", (round) => countRecordsLeft(job, round)?.toLocaleString("en-US") ?? "", "number"],
    ["", (round) => createBar(job.input.record_count, ["value", countRecordsLeft(job, round) ?? 0])],
    ["Peak task memory", (round) => formatBytes(round.max_task_memory_bytes), "number"],
    [`of ${formatBytes(job.task_memory_bytes)}`, (round) => createBar(job.task_memory_bytes, ["value", round.max_task_memory_bytes])],
    ["Shuffled", (round) => formatBytes(round.shuffle_bytes), "number"],
    ["Tasks", (round) => formatCount(round.task_count), "number"],
    ["Reruns from", (round) => (round.rerun_worker_ids ?? []).join(", "), "name"],
    ["Time", (round) => formatSeconds(round.seconds), "number"],
    ["Slowest task", (round) => formatSeconds(round.max_task_seconds), "number"],
    ["of the round", (round) => createBar(round.seconds, ["value", round.max_task_seconds])],
  ], job.rounds, "No round has committed.");
}

/** Returns at once, because the centers come from a worker. `api.refreshPage` shows them when they arrive. */
function getCenterPlot(api, job) {
  if (job.type !== "kmeans" || !job.result) {
    return "";
  }
  const key = `${job.id} ${job.result.digest}`;
  if (latestPlot.key !== key) {
    latestPlot = { key, content: createNote("Loading the centers."), retry: true };
  }
  const plot = latestPlot;
  if (plot.retry) {
    plot.retry = false;
    api.fetchText(`/v1/jobs/${job.id}/centers`).then((csv) => {
      plot.content = createElement("section", { key }, ...createCenterPlot(csv, job.input));
      api.refreshPage();
    }).catch((error) => Object.assign(plot, { content: createNote(`The centers cannot be plotted: ${error.message}`), retry: true }));
  }
  // A refresh edits the nodes of the page, except a keyed one that it finds unchanged.
  return plot.content.key ? plot.content : plot.content.cloneNode(true);
}

function renderResult({ tables, digest, ...figures }) {
  return [
    createHeading("Result"),
    createFigures(Object.fromEntries(Object.entries(figures).map(([name, value]) =>
      [name.replaceAll("_", " "), formatExactValue(value)]))),
    createTable([
      ["Table", (table) => table.name],
      ["Records", (table) => formatCount(table.record_count), "number"],
      ["CSV size", (table) => formatBytes(table.byte_count), "number"],
      ["SHA-256", (table) => createElement("code", {}, table.segment_byte_counts.length ? `${table.digest} (of segments)` : table.digest)],
      ...(tables.some((table) => table.location) ? [["Object", (table) => table.location ?? ""]] : []),
    ], tables),
  ];
}

export async function renderJob(api, jobId) {
  const [job, { events }, explanation] = await Promise.all([api.fetchJson(`/v1/jobs/${jobId}`), api.fetchJson(`/v1/jobs/${jobId}/events`), fetchExplanation(api, jobId)]);
  const notice = job.reason ? `${job.reason.code}: ${job.reason.message}` : job.progress && describeProgress(job.progress);
  document.title = `${escapeBidiControls(job.name)} (job ${job.id}) - Winnow`;
  return [
    createElement("h1", {}, createName(job.name), ` (${job.type} job ${job.id}) `, createJobLabels(job)),
    notice ? createElement("p", { className: "notice" }, notice) : "",
    createFigures({
      "Input records": job.input ? formatCount(job.input.record_count) : "unknown",
      ...(job.input_wait_seconds > 0 ? { "Waiting for input": formatSeconds(job.input_wait_seconds) } : {}),
      "Loading": formatSeconds(job.load_seconds - job.input_wait_seconds),
      "Computing": formatSeconds(job.compute_seconds),
      ...(job.estimated_finish_millis === null ? {} : { "Estimated finish": new Date(job.estimated_finish_millis).toLocaleTimeString() }),
      "Rounds": `${job.committed_rounds} of ${job.planned_rounds}`,
      "Tasks": formatCount(job.task_count),
      "Reruns": formatCount(job.rerun_task_count),
      "Reruns of stragglers": formatCount(job.speculative_task_count),
      "Reruns of failed attempts": formatCount(job.rerun_causes.failed_attempt),
      "Reruns of lost output": formatCount(job.rerun_causes.lost_output),
      "Reruns after a driver change": formatCount(job.rerun_causes.driver_change),
      "Peak input fraction": `${job.peak_input_fraction.toFixed(3)} (${job.max_input_fraction < 1 ? `limit ${job.max_input_fraction} or 4,096 records` : "no limit"})`,
    }),
    ...(job.input?.notes ?? []).map((note) => createElement("p", {}, `Note: ${note}`)),
    createHeading("Rounds"),
    createRoundTable(job),
    createHeading("Critical path"),
    createStepTable(explanation),
    createRerunTable(explanation),
    ...(job.result ? renderResult(job.result) : []),
    getCenterPlot(api, job),
    createHeading("Events"),
    createTable([
      ["Time", (event) => new Date(event.time_millis).toLocaleString()],
      ["Event", (event) => event.type],
      ["Details", (event) => event.message, "text"],
    ], events),
  ];
}
