// The list of jobs with their timeline.
import { createBar, createElement, createFigures, createHeading, createName, createNote, createStateLabel, createTable, formatCount, formatSeconds } from "./elements.js";
import { describeDecidingJob, fetchExplanation } from "./explanation.js";

const MAX_JOB_COUNT = 500;

const getEndMillis = (job) => job.submitted_at_millis + 1000 * (job.load_seconds + job.compute_seconds);

/** A result that the workers have written to S3 does not depend on its replicas. */
const isResultUnavailable = (job) =>
  job.state === "SUCCEEDED" && job.reason?.code === "RESULT_LOST" && !job.result.tables.some((table) => table.location);

export const createJobLabels = (job) => createElement("span", {},
  isResultUnavailable(job) ? createElement("span", { className: "state state-failed" }, "RESULT UNAVAILABLE") : createStateLabel(job.state),
  " ", job.late ? createStateLabel("LATE") : "");

const includeIfNonzero = (label, count) => count > 0 && { [label]: formatCount(count) };

export function describeProgress(progress) {
  if (progress.waiting_for) {
    return `Waiting for ${progress.waiting_for}`;
  }
  return progress.phase + (progress.task_count > 0 ? `, ${progress.finished_task_count} of ${progress.task_count} tasks` : "");
}

function createJobTable(jobs, startMillis, endMillis) {
  return createTable([
    ["Id", (job) => job.id, "number"],
    ["Name", (job) => createElement("a", { href: `#jobs/${job.id}`, title: job.name }, job.name || `job ${job.id}`), "name"],
    ["State", createJobLabels],
    ["Type", (job) => job.type, "name"],
    ["Records", (job) => (job.input ? formatCount(job.input.record_count) : ""), "number"],
    ["Rounds", (job) => (job.input ? `${job.committed_rounds} of ${job.planned_rounds}` : ""), "number"],
    ["Time", (job) => formatSeconds(job.load_seconds + job.compute_seconds), "number"],
    ["Timeline (gray: loading, blue: computing)", (job) => createBar((endMillis - startMillis) / 1000,
      ["", (job.submitted_at_millis - startMillis) / 1000], ["waiting", job.input_wait_seconds],
      ["loading", job.load_seconds - job.input_wait_seconds], ["value", job.compute_seconds])],
    ["Status", (job) => job.reason?.code ?? (job.progress ? describeProgress(job.progress) : ""), "text"],
  ], jobs, "No jobs to show.");
}

/** The explanations of the jobs that ended a batch, which never change. */
const explanationsByJob = new Map();

async function explainBatch(api, batch, jobs) {
  const job = batch.active_count === 0 && jobs.find((candidate) => Math.round(getEndMillis(candidate)) === batch.end_millis);
  if (!job) {
    return "";
  }
  const key = `${job.id} ${job.submitted_at_millis}`;
  if (!explanationsByJob.has(key)) {
    explanationsByJob.set(key, await fetchExplanation(api, job.id));
  }
  return describeDecidingJob(explanationsByJob.get(key), batch.start_millis);
}

async function renderBatch(api, batch, jobs) {
  const finish = batch.estimated_finish_millis === null ? null : new Date(batch.estimated_finish_millis).toLocaleTimeString();
  const estimate = batch.waiting_count > 0 || batch.unsubmitted_count > 0
    ? { ...includeIfNonzero("Waiting for input", batch.waiting_count), ...(finish && { "Not expected before": finish }) }
    : finish && { "Progress": `${Math.floor(100 * batch.progress)}%`, "Estimated finish": finish };
  return createElement("section", { key: `batch ${batch.id}` },
    createHeading("Batch ", createName(batch.id), `, ${new Date(batch.start_millis).toLocaleString()}`),
    createFigures({
      "Succeeded": `${formatCount(batch.succeeded_count)} of ${formatCount(batch.job_count)}`,
      "Active": formatCount(batch.active_count),
      "Without a result": formatCount(batch.failed_count + batch.lost_count),
      ...includeIfNonzero("Not submitted", batch.unsubmitted_count),
      ...includeIfNonzero("Expired or deleted", batch.removed_count),
      "Late": formatCount(batch.late_count),
      "Time": formatSeconds((batch.end_millis - batch.start_millis) / 1000),
      ...estimate,
    }),
    await explainBatch(api, batch, jobs),
    createJobTable(jobs, batch.start_millis, batch.end_millis));
}

function renderSingleJobs(jobs) {
  return createElement("section", { key: "single" }, createHeading("Single jobs"),
    createJobTable(jobs.toReversed(), jobs[0].submitted_at_millis, Math.max(...jobs.map(getEndMillis))));
}

export async function renderJobs(api, matchesFilter) {
  const { jobs } = await api.fetchJson(`/v1/jobs?limit=${MAX_JOB_COUNT}&include_active=true`);
  const { batches } = await api.fetchJson("/v1/batches");
  document.title = "Jobs - Winnow";
  const listedJobs = jobs.filter((job) => matchesFilter(job.id, job.name, job.type, isResultUnavailable(job) ? "result unavailable" : job.state, job.request_id, job.late ? "late" : ""));
  const jobsByBatch = Map.groupBy(listedJobs, (job) => job.batch_id);
  const hasNoJobs = (batch) => batch.job_count === batch.unsubmitted_count + batch.removed_count;
  const sections = await Promise.all(batches.filter((batch) => jobsByBatch.has(batch.id) || (hasNoJobs(batch) && matchesFilter(batch.id)))
    .map(async (batch) => [batch.start_millis, await renderBatch(api, batch, jobsByBatch.get(batch.id) ?? [])]));
  if (jobsByBatch.has(null)) {
    sections.push([jobsByBatch.get(null).at(-1).submitted_at_millis, renderSingleJobs(jobsByBatch.get(null))]);
  }
  return [
    ...sections.sort(([left], [right]) => right - left).map(([, section]) => section),
    sections.length === 0 ? createNote("No jobs to show.") : "",
    jobs.length >= MAX_JOB_COUNT ? createNote(`The tables list the active jobs and the latest ${MAX_JOB_COUNT}.`) : "",
  ];
}
