package com.bilwater.winnow.server.storage.store;

/**
 * Attributes block files to the catalogs that began before release 3.0.0, which all have id 0 and
 * may therefore accept each other's workers. A file number is a tag times 10^12 plus a sequence
 * number. The tag is 0 in files of earlier releases, and otherwise derives from the {@link
 * MembershipMessage.HeartbeatReply#upgradeId}.
 */
final class CatalogTags {
  private static final long SEQUENCE_LIMIT = 1_000_000_000_000L;

  /** The tag under a catalog with an id, which rejects the workers of all others. */
  private static final long DEFAULT_TAG = 1;

  /** A prime that keeps file numbers within 18 digits. */
  private static final long UPGRADE_TAG_COUNT = 999_983;

  private volatile long currentTag = DEFAULT_TAG;
  private boolean attached;

  static long getSequenceNumber(long fileNumber) {
    return fileNumber % SEQUENCE_LIMIT;
  }

  long createFileNumber(long sequenceNumber) {
    return currentTag * SEQUENCE_LIMIT + sequenceNumber;
  }

  /** Selects the current catalog, and returns whether it replaces one with another tag. */
  synchronized boolean setUpgradeId(long upgradeId) {
    long tag = DEFAULT_TAG + (upgradeId == 0 ? 0 : 1 + Math.floorMod(upgradeId, UPGRADE_TAG_COUNT));
    boolean replaced = attached && tag != currentTag;
    currentTag = tag;
    attached = true;
    return replaced;
  }

  /**
   * Returns whether the current catalog has written the file or named its checksum. That proves
   * nothing about other files, because equal jobs give equal blocks.
   */
  boolean isOwned(StoredBlock block) {
    long tag = block.getFileNumber() / SEQUENCE_LIMIT;
    return tag == currentTag || tag == DEFAULT_TAG || block.isConfirmed();
  }

  /** Returns whether a file that is not owned has the tag of another catalog. */
  boolean isForeign(StoredBlock block) {
    return block.getFileNumber() >= SEQUENCE_LIMIT && !isOwned(block);
  }
}
