/**
 * The block files of one worker.
 *
 * <ul>
 *   <li>Files are never memory-mapped, because mapped pages count in the resident size. Blocks
 *       leave a part of the file system free.
 *   <li>The trailer shows a truncated file or one of another block, and page checksums show any
 *       other damage. A corrupt replica is deleted and reported in heartbeats.
 *   <li>A file that cannot be read is reported too, but kept and tried again, because it may be the
 *       last durable replica. It still counts against the input-fraction cap, as does a file whose
 *       deletion has failed.
 *   <li>A new file whose fsync fails is deleted. A file from before a restart stays as a source for
 *       copies, and is confirmed only after it has been rewritten, fsynced and verified.
 *   <li>Every request can be repeated. A block that is deleted while it is being written never
 *       becomes readable.
 * </ul>
 */
package com.bilwater.winnow.server.storage.store;
