package com.bilwater.winnow.server.migration;

import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.MigrationMessage;
import com.bilwater.winnow.protocol.message.ResultManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Asks a worker's {@link ChecksumService} for a search, on behalf of the leader or a driver. */
public final class ChecksumClient {
  private static final long CALL_TIMEOUT_MILLIS = 10_000;

  /** With one poll per second, a search may take 10 minutes, and 1 s for each MB. */
  private static final long MIN_POLL_COUNT = 600;

  private static final long BYTES_PER_POLL = 1_000_000;

  /** Calls the worker that searches, without blocking. */
  @FunctionalInterface
  public interface WorkerCall {
    void callWorker(Message request, long timeoutMillis, Consumer<Message> onReply);
  }

  private ChecksumClient() {}

  /**
   * Passes the checksums by block id to {@code onResult}; none if the search fails or times out.
   */
  public static void findChecksums(
      MigrationMessage.FindChecksums request,
      WorkerCall call,
      Consumer<Map<Long, Integer>> onResult) {
    long byteCount = request.blocks().streamBlocks().mapToLong(BlockInfo::byteCount).sum();
    pollSearch(request, call, MIN_POLL_COUNT + byteCount / BYTES_PER_POLL, onResult);
  }

  /** Returns the blocks of {@code manifest} that {@code checksumsByBlockId} gives a checksum. */
  public static List<ResultManifest.Replicas> applyChecksums(
      ResultManifest manifest, Map<Long, Integer> checksumsByBlockId) {
    List<ResultManifest.Replicas> blocks = new ArrayList<>();
    for (ResultManifest.Replicas replicas : manifest.blocks()) {
      Integer checksum = checksumsByBlockId.get(replicas.block().blockId());
      if (checksum != null && !replicas.block().hasChecksum()) {
        blocks.add(
            new ResultManifest.Replicas(
                replicas.block().withChecksum(checksum), replicas.workerIds()));
      }
    }
    return blocks;
  }

  private static void pollSearch(
      MigrationMessage.FindChecksums request,
      WorkerCall call,
      long remainingPollCount,
      Consumer<Map<Long, Integer>> onResult) {
    call.callWorker(
        request,
        CALL_TIMEOUT_MILLIS,
        reply -> {
          if (reply instanceof MigrationMessage.SearchPending && remainingPollCount > 0) {
            pollSearch(request, call, remainingPollCount - 1, onResult);
          } else {
            onResult.accept(
                reply instanceof MigrationMessage.ChecksumsFound found
                    ? found.checksumsByBlockId()
                    : Map.of());
          }
        });
  }
}
