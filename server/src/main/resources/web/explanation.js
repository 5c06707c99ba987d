// The critical path of a job.
import { createBar, createElement, createName, createTable, formatCount, formatSeconds } from "./elements.js";

const sumSeconds = (steps) => steps.reduce((sum, step) => sum + step.seconds, 0);

export const fetchExplanation = (api, jobId) => api.fetchJson(`/v1/jobs/${jobId}/explanation`);

/** Names the job that ended a batch, with its longest step and a late submission. */
export function describeDecidingJob({ id, name, steps, submitted_at_millis }, batchStartMillis) {
  const delaySeconds = (submitted_at_millis - batchStartMillis) / 1000;
  const step = steps.toSorted((left, right) => right.seconds - left.seconds)[0];
  return createElement("p", {}, "Decided by ", createElement("a", { href: `#jobs/${id}` }, createName(name || `job ${id}`)),
    step ? `, whose longest step was ${step.name} (${formatSeconds(step.seconds)}${step.worker ? `, slowest on ${step.worker}` : ""}).` : ".",
    delaySeconds > (step?.seconds ?? 0) ? ` It was submitted ${formatSeconds(delaySeconds)} after the batch's first job.` : "");
}

export function createStepTable({ steps }) {
  const formatTaskTime = (field) => (step) => (step.task_count > 0 ? formatSeconds(step[field]) : "");
  return createTable([
    ["Step", (step) => step.name],
    ["Time", (step) => formatSeconds(step.seconds), "number"],
    ["", (step) => createBar(sumSeconds(steps), ["", sumSeconds(steps.slice(0, steps.indexOf(step)))], [step.activity === "COMPUTING" ? "value" : "loading", step.seconds])],
    ["Slowest worker", (step) => step.worker ?? "", "name"],
    ["Its queue", formatTaskTime("queue_seconds"), "number"],
    ["Its task", formatTaskTime("last_task_seconds"), "number"],
    ["Mean task", formatTaskTime("mean_task_seconds"), "number"],
  ], steps, "No step has ended.");
}

export const createRerunTable = ({ reruns }) => createTable([
  ["Repeated tasks", (rerun) => formatCount(rerun.task_count), "number"],
  ["Step", (rerun) => rerun.step],
  ["Worker", (rerun) => rerun.worker, "name"],
  ["Cause", (rerun) => rerun.cause, "text"],
], reruns, "No worker caused a rerun.");
