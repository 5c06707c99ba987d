package com.bilwater.winnow.server.worker.result;

import com.bilwater.winnow.core.result.DigestSink;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The hash states of the table prefixes that this worker has most recently hashed. They stay in
 * this process, because the JDK can copy a SHA-256 state but not export it. Thread-safe.
 */
public final class DigestCheckpoints {
  /** A task whose checkpoint was evicted hashes its table from the first row. */
  private static final int MAX_CHECKPOINT_COUNT = 256;

  record Key(long jobId, long checkpointId) {}

  /** The state after the header and {@code rowCount} rows. Nothing writes to {@code digest}. */
  record Checkpoint(long rowCount, DigestSink digest) {}

  private final SequencedMap<Key, Checkpoint> checkpoints = new LinkedHashMap<>();

  synchronized @Nullable Checkpoint findCheckpoint(Key key) {
    return checkpoints.get(key);
  }

  synchronized void saveCheckpoint(Key key, Checkpoint checkpoint) {
    checkpoints.put(key, checkpoint);
    if (checkpoints.size() > MAX_CHECKPOINT_COUNT) {
      checkpoints.pollFirstEntry();
    }
  }
}
