package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.stores.source.ByteSource;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Fetches small input parts from other workers concurrently, into one buffer of the task. A task
 * that opens them in order then waits for one round trip per buffer, instead of several per part.
 */
final class RemotePartCache {
  private static final int MAX_BUFFER_BYTES = 4 << 20;
  private static final int MAX_CONCURRENT_FETCHES = 32;

  private final List<TaskWork.SourceFile> parts;
  private final MemorySegment buffer;
  private final RpcClient<Message> client;

  /**
   * The parts of the latest fetch. A failed one is empty. The key includes the holders, because
   * distinct parts of two machines can have the same path, size and version.
   */
  private final Map<TaskWork.SourceFile, Optional<MemorySegment>> contentsByPart = new HashMap<>();

  private int fetchCount;

  /**
   * Creates a cache for those of {@code sources} that are remote and small.
   *
   * @param buffer of {@link #getBufferBytes}
   * @param readsAll false if the task may stop after any part, so that fetches start small
   */
  RemotePartCache(
      List<TaskWork.SourceFile> sources,
      MemorySegment buffer,
      boolean readsAll,
      RpcClient<Message> client) {
    parts = sources.stream().filter(RemotePartCache::isCacheable).toList();
    this.buffer = buffer;
    this.client = client;
    fetchCount = readsAll ? MAX_CONCURRENT_FETCHES : 2;
  }

  private static boolean isCacheable(TaskWork.SourceFile source) {
    return source.remoteCopies() != null
        && !source.remoteCopies().isEmpty()
        && source.file().sizeBytes() > 0
        && source.file().sizeBytes() <= TaskWork.SourceFile.MAX_SMALL_PART_BYTES;
  }

  static long getBufferBytes(List<TaskWork.SourceFile> sources) {
    return TaskMemory.alignSize(
        Math.min(
            MAX_BUFFER_BYTES,
            sources.stream()
                .filter(RemotePartCache::isCacheable)
                .mapToLong(source -> source.file().sizeBytes())
                .sum()));
  }

  /**
   * Returns the content of {@code source}, which is valid until the next call, or null if the
   * caller must read it. That read tries every copy, and reports why it fails.
   */
  @Nullable ByteSource openPart(TaskWork.SourceFile source) {
    if (!contentsByPart.containsKey(source) && parts.contains(source)) {
      fetchParts(parts.subList(parts.indexOf(source), parts.size()));
    }
    return contentsByPart.getOrDefault(source, Optional.empty()).map(CachedPart::new).orElse(null);
  }

  private void fetchParts(List<TaskWork.SourceFile> nextParts) {
    contentsByPart.clear();
    List<RemotePartFetch> fetches = new ArrayList<>();
    try {
      long offset = 0;
      for (TaskWork.SourceFile part : nextParts) {
        long byteCount = part.file().sizeBytes();
        if (fetches.size() == fetchCount || offset + byteCount > buffer.byteSize()) {
          break;
        }
        TaskWork.PartCopy copy = Objects.requireNonNull(part.remoteCopies()).getFirst();
        fetches.add(
            new RemotePartFetch(client, part.file(), copy, 0, buffer.asSlice(offset, byteCount)));
        offset += byteCount;
      }
      fetchCount = Math.min(4 * fetchCount, MAX_CONCURRENT_FETCHES);
      long deadlineNanos = RemotePartFetch.createDeadlineNanos();
      for (int index = 0; index < fetches.size(); index++) {
        RemotePartFetch fetch = fetches.get(index);
        boolean failed = fetch.awaitFailure(deadlineNanos).isPresent();
        contentsByPart.put(
            nextParts.get(index), failed ? Optional.empty() : Optional.of(fetch.target));
      }
    } finally {
      // The buffer returns to the pool when the task ends.
      fetches.forEach(RemotePartFetch::close);
    }
  }

  /** Its holder has checked the version before and after reading it. */
  private record CachedPart(MemorySegment content) implements ByteSource {
    @Override
    public int readBytes(long position, ByteBuffer target) {
      if (position >= content.byteSize()) {
        return -1;
      }
      int byteCount = (int) Math.min(target.remaining(), content.byteSize() - position);
      target.put(content.asSlice(position, byteCount).asByteBuffer());
      return byteCount;
    }

    @Override
    public void close() {}
  }
}
