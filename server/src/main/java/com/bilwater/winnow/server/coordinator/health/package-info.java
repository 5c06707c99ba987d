/**
 * The leader's comparison of the workers' probes. A new leader starts without this view, and finds
 * the same faults again.
 *
 * <ul>
 *   <li>Load is not a fault, so a probe is judged against the fleet's median and the worker's own
 *       traffic. No probe counts against a process that was paused.
 *   <li>A saturated link drops packets, so a slow link may be reported as slow or as lossy.
 *   <li>Failed pings that no single worker explains are a broken path, which degrades no worker
 *       while a third one can relay its calls. Without one, the smaller side is treated as
 *       degraded.
 *   <li>Only a bounded share of the workers is excluded. The time until readmission grows if a
 *       fault returns.
 *   <li>Jobs do not depend on these decisions: drivers repeat slow tasks and copies by themselves.
 * </ul>
 */
package com.bilwater.winnow.server.coordinator.health;
