/**
 * Stages, tasks and attempts, and the recomputation of lost output.
 *
 * <ul>
 *   <li>An attempt gets a duplicate if it is far slower than its stage, or if its worker is late or
 *       degraded. The long tasks of a narrow stage get one even without a fault, because the job
 *       waits for the slowest.
 *   <li>A large scan stays with the holders of its input, unless another worker can fetch that
 *       before they would start it. One that a degraded worker wrote also runs there, in case only
 *       its link is slow.
 *   <li>Output that is only on a degraded worker is recomputed if that should be faster than
 *       reading it.
 *   <li>A successor runs a task again if only the failed machine had its output, if its input has
 *       another version, or if its worker has restarted. An upload that was not yet accepted is
 *       loaded again.
 * </ul>
 */
package com.bilwater.winnow.server.driver.schedule;
