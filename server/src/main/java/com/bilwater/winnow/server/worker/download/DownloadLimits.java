package com.bilwater.winnow.server.worker.download;

import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ResultManifest;

/**
 * Divides what a result's blocks leave of the input-fraction cap among its concurrent downloads.
 * There are at least two shares, so one stalled client blocks no other. An export takes half of
 * them.
 *
 * @param maxDownloadCount the limit on the result's concurrent downloads on one worker
 * @param bufferRecords a quarter of one download's share, which holds at least one stored page
 */
record DownloadLimits(long maxDownloadCount, long bufferRecords) {
  /** More than the read buffer and a row group hold, so a larger share would not be faster. */
  private static final long MAX_SHARE_RECORDS = 1 << 20;

  static DownloadLimits create(CatalogMessage.PublishedResult result) {
    ResultManifest manifest = result.manifest();
    boolean capped = manifest.blocks().stream().anyMatch(replicas -> replicas.block().capped());
    long capRecords = capped ? result.capRecords() : Long.MAX_VALUE;
    // A page has at most 1/8 of these records.
    long bufferedRecords = capRecords - manifest.maxStoredRecords();
    long shareRecords = Math.min(bufferedRecords / 2, MAX_SHARE_RECORDS);
    return new DownloadLimits(
        bufferedRecords / shareRecords / (result.exporting() ? 2 : 1), shareRecords / 4);
  }
}
