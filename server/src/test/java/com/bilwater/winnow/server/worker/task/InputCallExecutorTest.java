package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.input.FileLookup;
import com.bilwater.winnow.server.storage.store.BufferPool;
import com.bilwater.winnow.server.worker.memory.MemoryBudget;
import com.bilwater.winnow.stores.local.LocalInputStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputCallExecutorTest {
  @Test
  void largeWorkerHasAPrefetchingBufferForEachLongTaskWithinATwentiethOfItsHeap() {
    long heapBytes = MemoryBudget.create(6L << 30, 3, true).heapBytes();
    try (InputCallExecutor calls = new InputCallExecutor(3, heapBytes)) {
      List<BufferPool.Buffer> buffers =
          Stream.generate(calls.getReadBuffers()::tryAcquireBuffer)
              .takeWhile(Objects::nonNull)
              .toList();
      List<Long> sizes = buffers.stream().map(buffer -> buffer.segment().byteSize()).toList();
      buffers.forEach(BufferPool.Buffer::close);

      assertThat(sizes)
          .hasSizeGreaterThanOrEqualTo(7)
          .allMatch(size -> size >= IsolatedSource.MIN_PREFETCHING_BUFFER_BYTES);
      assertThat(sizes.size() * sizes.getFirst()).isLessThanOrEqualTo(heapBytes / 20);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "nested"})
  void listsAHealthyDirectoryBesideLinksToAHungMount(String linkName, @TempDir Path directory)
      throws Exception {
    int hungCount = BlockedInputCalls.MAX_BLOCKED_ENTRY_COUNT;
    Path local = Files.createDirectories(directory.resolve("night/local"));
    Files.writeString(local.resolve("edges.csv"), "1,2");
    List<String> exports = new ArrayList<>();
    for (int index = 0; index <= hungCount; index++) {
      Path target = Files.createDirectories(directory.resolve("mount/export-" + index));
      Files.writeString(target.resolve("edges.csv"), "1,2");
      Path export = local.resolveSibling("export-" + index);
      Files.createDirectories(export.resolve(linkName).getParent());
      Files.createSymbolicLink(export.resolve(linkName), target);
      exports.add(export.toString());
    }
    CompletableFuture<Boolean> mountResponse = new CompletableFuture<>();
    try (InputCallExecutor calls = new InputCallExecutor(1, 0, Duration.ofSeconds(1));
        ExecutorService callers = Executors.newCachedThreadPool()) {
      List<Future<Boolean>> listings =
          exports.stream()
              .limit(hungCount)
              .map(
                  export ->
                      callers.submit(
                          () ->
                              calls.runCall(
                                  export, () -> countFiles(export) == 1 && mountResponse.join())))
              .toList();
      listings.forEach(
          listing -> assertThatThrownBy(listing::get).hasMessageContaining("does not respond"));

      assertThat(calls.runCall(local.toString(), () -> countFiles(local.toString()))).isOne();
      assertThatThrownBy(
              () -> calls.runCall(exports.getLast(), () -> countFiles(exports.getLast())))
          .hasMessageContaining("does not respond");
    } finally {
      mountResponse.complete(true);
    }
  }

  private static int countFiles(String location) {
    return LocalInputStore.createUnrestricted().listFiles(location, Long.MAX_VALUE).size();
  }

  @Test
  void keepsAListingThatWaitsForEachLookup(@TempDir Path directory) {
    try (InputCallExecutor calls = new InputCallExecutor(1, 0, Duration.ofSeconds(1))) {
      int foundCount =
          calls.runCall(
              directory.toString(),
              () -> {
                int count = 0;
                for (int index = 0; index < 20; index++) {
                  LockSupport.parkNanos(200_000_000);
                  count += FileLookup.isPresent(directory) ? 1 : 0;
                }
                return count;
              });

      assertThat(foundCount).isEqualTo(20);
    }
  }
}
