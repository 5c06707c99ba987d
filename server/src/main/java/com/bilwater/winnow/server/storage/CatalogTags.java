package com.bilwater.winnow.server.storage;

import com.bilwater.winnow.protocol.message.BlockFileSample;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Attributes block files to the catalogs that began before release 3.0.0, which all have id 0 and
 * may therefore accept each other's workers. A file number is a tag times 10^12 plus a sequence
 * number. The tag is 0 in files of earlier releases, and otherwise derives from the {@link
 * MembershipMessage.HeartbeatReply#upgradeId}.
 */
final class CatalogTags {
  static final long LEGACY_TAG = 0;

  private static final long SEQUENCE_LIMIT = 1_000_000_000_000L;

  /** The tag under a catalog with an id, which rejects the workers of all others. */
  private static final long DEFAULT_TAG = 1;

  /** A prime that keeps file numbers within 18 digits. */
  private static final long UPGRADE_TAG_COUNT = 999_983;

  private final Set<Long> confirmedTags = ConcurrentHashMap.newKeySet();
  private volatile long currentTag = DEFAULT_TAG;

  static long getTag(StoredBlock block) {
    return block.getFileNumber() / SEQUENCE_LIMIT;
  }

  static long getSequenceNumber(long fileNumber) {
    return fileNumber % SEQUENCE_LIMIT;
  }

  long createFileNumber(long sequenceNumber) {
    return currentTag * SEQUENCE_LIMIT + sequenceNumber;
  }

  /** Selects the current catalog, and forgets the confirmations of the previous one. */
  void setUpgradeId(long upgradeId) {
    confirmedTags.clear();
    currentTag =
        DEFAULT_TAG + (upgradeId == 0 ? 0 : 1 + Math.floorMod(upgradeId, UPGRADE_TAG_COUNT));
  }

  boolean hasCurrentTag(StoredBlock block) {
    return getTag(block) == currentTag || getTag(block) == DEFAULT_TAG;
  }

  /** Returns whether the current catalog is known to have written the file of {@code block}. */
  boolean isOwned(StoredBlock block) {
    return isOwned(getTag(block));
  }

  boolean isOwned(long tag) {
    return tag == currentTag || confirmedTags.contains(tag);
  }

  /**
   * Confirms the tag of {@code block}, whose id is in the result of {@code job}, if {@code file}
   * was written as that job ended. Equal ids prove nothing, because every catalog counts from 1.
   */
  void confirmTag(StoredBlock block, Path file, MembershipMessage.RetiredJob job) {
    if (hasCurrentTag(block) || isOwned(block)) {
      return;
    }
    var sample = new BlockFileSample(job.jobId(), block.getInfo(), file.toFile().lastModified());
    if (sample.isWrittenAtJobEnd(job.submittedMillis(), job.finishedMillis())) {
      confirmedTags.add(getTag(block));
    }
  }

  boolean hasConfirmedTag() {
    return !confirmedTags.isEmpty();
  }
}
