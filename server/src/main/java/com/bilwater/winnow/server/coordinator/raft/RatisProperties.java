package com.bilwater.winnow.server.coordinator.raft;

import java.io.File;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis settings that keep a member within a 64 MiB heap. */
final class RatisProperties {
  static final SizeInBytes MAX_ENTRY_SIZE = toMebibytes(1);
  static final SizeInBytes SEGMENT_SIZE = toMebibytes(2);

  private RatisProperties() {}

  static RaftProperties createProperties(RaftConfiguration configuration) {
    RaftProperties properties =
        new RaftProperties() {
          // The stored property is split at commas, which a path may contain.
          @Override
          public List<File> getFiles(String name, List<File> defaultValue) {
            return name.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
                ? List.of(configuration.directory().toFile())
                : super.getFiles(name, defaultValue);
          }
        };
    RaftConfigKeys.Rpc.setType(properties, new GatedRpcType());

    // ElectionTrigger performs the ordinary failover. These must exceed an fsync on a busy disk.
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toMillis(2_000));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toMillis(4_000));
    RaftServerConfigKeys.Rpc.setSleepTime(properties, toMillis(50));
    // By default Ratis closes a member that was paused for a minute.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3_650, TimeUnit.DAYS));

    // Metadata entries cost a second fsync per command, and VoteGate subsumes their protection.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    // MemberLock orders appends. Ratis's own queue fails every append after the first failure.
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SEGMENT_SIZE);
    RaftServerConfigKeys.Log.setPreallocatedSize(properties, SEGMENT_SIZE);
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
    RaftServerConfigKeys.Log.setSegmentCacheSizeMax(properties, toMebibytes(4));
    RaftServerConfigKeys.Log.setWriteBufferSize(properties, toMebibytes(2));
    RaftServerConfigKeys.Log.setQueueByteLimit(properties, toMebibytes(4));
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, MAX_ENTRY_SIZE);
    RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(
        properties, SizeInBytes.valueOf(512 * 1024));
    RaftServerConfigKeys.Write.setByteLimit(properties, toMebibytes(8));
    RaftServerConfigKeys.Write.setElementLimit(properties, 4_096);
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toMillis(1_000));

    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(
        properties, configuration.snapshotIntervalEntries());
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
    return properties;
  }

  private static TimeDuration toMillis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }

  private static SizeInBytes toMebibytes(long mebibytes) {
    return SizeInBytes.valueOf(mebibytes << 20);
  }
}
