/**
 * Serves results to clients.
 *
 * <ul>
 *   <li>A download needs a slot only to read rows, and resumes at the next row after it has lost
 *       one. So slow clients take turns.
 *   <li>The downloads of a result share what its blocks leave of the input-fraction cap. Ranges and
 *       Parquet row groups are buffered only if that and the heap have room; otherwise they are
 *       read again, which gives the same bytes.
 *   <li>A worker without room answers {@code CLUSTER_UNAVAILABLE}, and the client tries another.
 * </ul>
 */
package com.bilwater.winnow.server.worker.download;
