/**
 * A job's blocks: grants, replicas, placement and repair.
 *
 * <ul>
 *   <li>Copies that a commit waits for come first, then repairs, and last the input's third
 *       replicas. A second zone is required, and a second rack preferred.
 *   <li>A surplus replica of an input or result is deleted only after the others have been
 *       verified. A report that a replica is missing never deletes a needed block.
 *   <li>The files of a stopped worker count against its machine's cap. If their count is unknown,
 *       they fill the machine until the worker returns or is removed.
 * </ul>
 */
package com.bilwater.winnow.server.driver.output;
