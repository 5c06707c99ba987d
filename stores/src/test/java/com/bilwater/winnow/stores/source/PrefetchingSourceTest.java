package com.bilwater.winnow.stores.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class PrefetchingSourceTest {
  private final byte[] content = new byte[100_000];

  /** Serves direct reads from {@code content}, and prefetches from {@code connections}. */
  private record FakeRemote(ByteBuffer content, Supplier<ByteSource> connections)
      implements RemoteSource {
    @Override
    public int readBytes(long position, ByteBuffer target) {
      return new BufferSource(content).readBytes(position, target);
    }

    @Override
    public ByteSource openConcurrentSource() {
      return connections.get();
    }

    @Override
    public void close() {}
  }

  private PrefetchingSource openSource(
      List<ByteRange> ranges, ByteBuffer ring, Supplier<ByteSource> connections) {
    return new PrefetchingSource(
        new FakeRemote(ByteBuffer.wrap(content), connections), ranges, ring);
  }

  @Test
  void returnsFileBytesForAnyReadsAndAnnouncements() throws IOException {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      random.nextBytes(content);
      List<ByteRange> ranges = new ArrayList<>();
      for (long start = 0;
          start < 90_000;
          start = ranges.getLast().endByte() + random.nextInt(500)) {
        ranges.add(new ByteRange(start, start + random.nextInt(seed % 2 == 0 ? 300 : 9000)));
      }
      ByteBuffer ring = ByteBuffer.allocate(1 + random.nextInt(10_000));
      try (PrefetchingSource source =
          openSource(ranges, ring, () -> new BufferSource(ByteBuffer.wrap(content)))) {
        for (int start = 1000; start < 80_000; start += random.nextInt(12_000)) {
          source.announceRanges(List.of(new ByteRange(start, start + 1L)));
          for (int count = 0; count < 20; count++) {
            int position = start + random.nextInt(-1000, 11_000);
            ByteBuffer target = ByteBuffer.allocate(1 + random.nextInt(3000));
            int byteCount = source.readBytes(position, target);
            assertThat(byteCount).isPositive();
            assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(content, position, byteCount));
          }
        }
      }
    }
  }

  @Test
  void reportsFailureOfRequest() {
    try (PrefetchingSource source =
        openSource(
            List.of(new ByteRange(0, 100)),
            ByteBuffer.allocate(100),
            () -> new BufferSource(ByteBuffer.allocate(10)))) {
      assertThatThrownBy(() -> source.readBytes(50, ByteBuffer.allocate(1)))
          .hasMessageContaining("ends at byte 10");
    }
  }

  @Test
  void leavesBufferUnchangedAfterClose() throws InterruptedException {
    new Random(1).nextBytes(content);
    CompletableFuture<Thread> requester = new CompletableFuture<>();
    CompletableFuture<ByteSource> response = new CompletableFuture<>();
    List<ByteRange> ranges = List.of(new ByteRange(0, 100));
    ByteBuffer ring = ByteBuffer.allocate(100);
    try (PrefetchingSource source =
        openSource(
            ranges,
            ring,
            () -> {
              requester.complete(Thread.currentThread());
              return response.join();
            })) {
      source.announceRanges(ranges);
    }
    response.complete(new BufferSource(ByteBuffer.wrap(content)));
    requester.join().join();
    assertThat(ring).isEqualTo(ByteBuffer.allocate(100));
  }
}
