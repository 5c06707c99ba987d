// The health of the coordinators and workers.
import { countByState, createBar, createElement, createFigures, createHeading, createStateLabel, createTable, formatBytes, formatCount, formatSeconds } from "./elements.js";

const hideIfDown = (getContent) => (node) => (node.state === "DOWN" ? "" : getContent(node));

const NODE_COLUMNS = [
  ["Id", (node) => node.id, "name"],
  ["State", (node) => createElement("span", {}, createStateLabel(node.state), node.leader ? " (leader)" : "")],
  ["Address", (node) => node.address, "name"],
  ["Machine", (node) => node.machine_id, "name"],
  ["Rack", (node) => node.rack, "name"],
  ["Zone", (node) => node.zone, "name"],
  ["Version", (node) => node.version],
  ["Peak memory", hideIfDown((node) => `${formatBytes(node.peak_resident_bytes)} of ${formatBytes(node.memory_bytes)}`), "number"],
  ["", hideIfDown((node) => createBar(node.memory_bytes, ["value", node.peak_resident_bytes]))],
  ["Stored", hideIfDown((node) => formatBytes(node.stored_bytes)), "number"],
  ["Free disk", hideIfDown((node) => formatBytes(node.free_disk_bytes)), "number"],
  ["Heartbeat age", hideIfDown((node) => formatSeconds(node.heartbeat_age_seconds)), "number"],
  ["Reason", (node) => node.reason ?? ""],
];

export async function renderFleet(api, matchesFilter) {
  const cluster = await api.fetchJson("/v1/cluster");
  document.title = "Fleet - Winnow";
  const workers = cluster.nodes.filter((node) => node.role === "worker");
  const listedWorkers = workers
    .filter((node) => matchesFilter(node.id, node.machine_id, node.rack, node.zone, node.state, node.address))
    .sort((left, right) => (left.state === "UP") - (right.state === "UP"));
  return [
    createFigures({
      "Workers up": `${countByState(workers, "UP")} of ${formatCount(workers.length)}`,
      "Degraded": countByState(cluster.nodes, "DEGRADED"),
      "Down": countByState(cluster.nodes, "DOWN"),
      "Draining or drained": countByState(workers, "DRAINING", "DRAINED"),
      "Under-replicated blocks": formatCount(cluster.under_replicated_block_count),
      "Stored": formatBytes(workers.reduce((sum, node) => sum + node.stored_bytes, 0)),
      "Input fraction limit": cluster.max_input_fraction,
    }),
    createHeading("Coordinators"),
    createTable(NODE_COLUMNS, cluster.nodes.filter((node) => node.role === "coordinator")),
    createHeading("Workers"),
    createTable(NODE_COLUMNS, listedWorkers, "No workers to show."),
  ];
}
