/**
 * Reservations of disk space.
 *
 * <ul>
 *   <li>Before loading, a job reserves a multiple of its input's estimated size, and before
 *       acceptance its planned peak. A small job reserves only its result.
 *   <li>A tenth of the disks is never granted, because plans do not count manifests. Workers of one
 *       host that share a file system count it once.
 *   <li>While three machines are healthy, a planned result must also fit on three of them. A new
 *       leader forgets those reservations.
 * </ul>
 */
package com.bilwater.winnow.server.coordinator.admission;
