// The list of jobs with their timeline.
import { countByState, createBar, createElement, createFigures, createHeading, createNote, createStateLabel, createTable, formatCount, formatSeconds } from "./elements.js";

const MAX_JOB_COUNT = 500;
const BATCH_GAP_MILLIS = 10_000;

const getEndMillis = (job) => job.submitted_at_millis + 1000 * (job.load_seconds + job.compute_seconds);

/** Splits jobs wherever the cluster was idle, so that each night gets its own time axis. */
function groupIntoBatches(jobs) {
  const batches = [];
  for (const job of jobs) {
    if (batches.length === 0 || job.submitted_at_millis > batches.at(-1).endMillis + BATCH_GAP_MILLIS) {
      batches.push({ startMillis: job.submitted_at_millis, endMillis: 0, jobs: [] });
    }
    const batch = batches.at(-1);
    batch.endMillis = Math.max(batch.endMillis, getEndMillis(job));
    batch.jobs.push(job);
  }
  return batches;
}

export function describeProgress(progress) {
  if (progress.waiting_for) {
    return `Waiting for ${progress.waiting_for}`;
  }
  return progress.phase + (progress.task_count > 0 ? `, ${progress.finished_task_count} of ${progress.task_count} tasks` : "");
}

function renderBatch({ startMillis, endMillis, jobs }) {
  const seconds = (endMillis - startMillis) / 1000;
  const columns = [
    ["Id", (job) => job.id, "number"],
    ["Name", (job) => createElement("a", { href: `#jobs/${job.id}`, title: job.name }, job.name || `job ${job.id}`), "name"],
    ["Type", (job) => job.type, "name"],
    ["State", (job) => createStateLabel(job.state)],
    ["Records", (job) => (job.input ? formatCount(job.input.record_count) : ""), "number"],
    ["Rounds", (job) => (job.input ? `${job.committed_rounds} of ${job.planned_rounds}` : ""), "number"],
    ["Time", (job) => formatSeconds(job.load_seconds + job.compute_seconds), "number"],
    ["Timeline (gray: loading, blue: computing)", (job) => createBar(seconds,
      ["", (job.submitted_at_millis - startMillis) / 1000], ["loading", job.load_seconds], ["value", job.compute_seconds]), "wide"],
    ["Status", (job) => job.reason?.code ?? (job.progress ? describeProgress(job.progress) : ""), "text"],
  ];
  return [createHeading(`${new Date(startMillis).toLocaleString()}: ${formatSeconds(seconds)}`), createTable(columns, jobs)];
}

export async function renderJobs(api, matchesFilter) {
  const { jobs } = await api.fetchJson(`/v1/jobs?limit=${MAX_JOB_COUNT}`);
  const batches = groupIntoBatches(jobs)
    .map((batch) => ({ ...batch, jobs: batch.jobs.filter((job) => matchesFilter(job.id, job.name, job.type, job.state)) }))
    .filter((batch) => batch.jobs.length > 0);
  return [
    createFigures({
      "Loading": countByState(jobs, "LOADING"),
      "Computing": countByState(jobs, "ACCEPTED", "RUNNING"),
      "Succeeded": countByState(jobs, "SUCCEEDED"),
      "Failed or refused": countByState(jobs, "FAILED", "REFUSED"),
    }),
    ...batches.reverse().flatMap(renderBatch),
    batches.length === 0 ? createNote("No jobs to show.") : "",
    jobs.length === MAX_JOB_COUNT ? createNote(`Only the latest ${MAX_JOB_COUNT} jobs are shown.`) : "",
  ];
}
