package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.io.DurableFiles;
import com.bilwater.winnow.core.system.PageCache;
import com.bilwater.winnow.server.storage.store.BufferPool;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import com.bilwater.winnow.stores.local.LocalInputStore;
import com.bilwater.winnow.stores.source.ByteRange;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.ByteSourceOpener;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class IsolatedSourceTest {
  private static final InputFile FILE = new InputFile("/mount/a", 1, "");

  @AutoClose
  private final InputCallExecutor executor = new InputCallExecutor(1, 0, Duration.ofMillis(200));

  @AutoClose
  private final InputCallExecutor largeExecutor =
      new InputCallExecutor(1, 1L << 30, Duration.ofMillis(200));

  private final Semaphore readPermits = new Semaphore(0);
  private final CountDownLatch closed = new CountDownLatch(1);

  @Test
  void keepsALateReadOutOfItsTargetAndThenClosesTheFile() throws Exception {
    ByteBuffer target = ByteBuffer.allocate(1);
    try (ByteSource source = openSource()) {
      assertThatThrownBy(() -> source.readBytes(0, target))
          .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_UNRESPONSIVE);
    }
    assertThatThrownBy(() -> openSource().readBytes(0, target))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_UNRESPONSIVE);
    assertThat(closed.getCount()).isOne();

    readPermits.release(2);
    closed.await();

    assertThat(target.get(0)).isZero();
    try (ByteSource source = openSource()) {
      assertThat(source.readBytes(0, target)).isOne();
    }
    assertThat(target.get(0)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4})
  void servesInterleavedSequentialReadsWithFewCalls(int rangeCount) throws IOException {
    ArraySource file = new ArraySource();
    int rangeBytes = file.bytes.length / rangeCount;
    try (ByteSource source = IsolatedSource.openFile(executor, _ -> file, FILE, () -> false)) {
      source.announceRanges(Collections.nCopies(rangeCount, new ByteRange(0, 1)));
      for (int offset = 0; offset + 4096 <= rangeBytes; offset += 4096) {
        for (int range = 0; range < rangeCount; range++) {
          file.checkRead(source, range * rangeBytes + offset, 4096);
        }
      }
    }

    assertThat(file.callCount).isLessThan(16 + 16 * rangeCount);
  }

  @Test
  void readsEachAnnouncedRangeWithOneCallIfTheHeapIsLarge() throws IOException {
    ArraySource file = new ArraySource();
    int rangeBytes = 1 << 20;
    List<ByteRange> ranges =
        List.of(new ByteRange(0, rangeBytes), new ByteRange(rangeBytes, 2 * rangeBytes));
    try (ByteSource source = IsolatedSource.openFile(largeExecutor, _ -> file, FILE, () -> false)) {
      source.announceRanges(ranges);
      for (int offset = 0; offset < rangeBytes; offset += 4096) {
        file.checkRead(source, offset, 4096);
        file.checkRead(source, rangeBytes + offset, 4096);
      }
    }

    // The first call precedes the buffer, and so reads less.
    assertThat(file.callCount).isEqualTo(1 + ranges.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void opensReadsChecksAndClosesASmallFileWithItsFirstRead(boolean large) throws IOException {
    ArraySource file = new ArraySource(300_000);
    try (ByteSource source = openForScan(large ? largeExecutor : executor, file)) {
      file.checkRead(source, 0, 4);
      assertThat(closed.getCount()).isZero();
      file.checkSequentialReads(source, 4, file.bytes.length);
      source.checkUnchanged();
    }

    assertThat(List.of(file.openCount, file.callCount, file.checkCount)).containsOnly(1);
  }

  @Test
  void reportsAChangeOnlyToTheCheck() throws IOException {
    ArraySource file = new ArraySource(1000);
    file.changed = true;
    try (ByteSource source = openForScan(executor, file)) {
      file.checkRead(source, 0, file.bytes.length);

      assertThatThrownBy(source::checkUnchanged)
          .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_CHANGED);
    }
    assertThat(closed.getCount()).isZero();
  }

  @Test
  void checksAgainAfterAReadThatFollowsTheScan() throws IOException {
    ArraySource file = new ArraySource();
    try (ByteSource source = openForScan(executor, file)) {
      file.checkSequentialReads(source, 0, file.bytes.length);
      file.changed = true;
      file.checkRead(source, 5, 10);

      assertThatThrownBy(source::checkUnchanged)
          .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_CHANGED);
    }
    assertThat(file.openCount).isEqualTo(2);
  }

  private static ByteSource openForScan(InputCallExecutor calls, ArraySource file)
      throws IOException {
    ByteSourceOpener opener =
        _ -> {
          file.openCount++;
          return file;
        };
    ByteSource source =
        IsolatedSource.openFile(
            calls, opener, new InputFile(FILE.location(), file.bytes.length, ""), () -> false);
    source.announceRanges(List.of(new ByteRange(0, file.bytes.length + 1000L)));
    return source;
  }

  @Test
  void readsAnUncachedFileInTheBackground(@TempDir Path directory) throws IOException {
    ArraySource expected = new ArraySource((9 << 20) + 77);
    Path path = Files.write(directory.resolve("edges.csv"), expected.bytes);
    DurableFiles.syncPath(path);
    InputFile file = LocalInputFiles.describeFile(path);
    for (int startByte : List.of(0, 1_234_567)) {
      PageCache.evictRange(path, 0, 0);
      try (ByteSource source =
          IsolatedSource.openFile(
              largeExecutor, LocalInputStore.createUnrestricted(), file, () -> false)) {
        source.announceRanges(List.of(new ByteRange(startByte, file.sizeBytes() + 1000)));
        expected.checkSequentialReads(source, startByte, expected.bytes.length);

        assertThat(source.readBytes(file.sizeBytes(), ByteBuffer.allocate(1))).isEqualTo(-1);
      }
    }
  }

  @Test
  void reportsAFailedPrefetchOnlyIfItsBytesAreRead() throws IOException {
    ArraySource file = new ArraySource();
    file.beforeRead =
        position -> {
          if (position > 0) {
            throw new IllegalStateException("bad sector");
          }
        };
    try (ByteSource source = openAndPrefetch(file)) {
      source.checkUnchanged();
    }
    try (ByteSource source = openAndPrefetch(file)) {
      assertThatThrownBy(() -> file.checkRead(source, 1 << 20, 1)).hasMessage("bad sector");
    }
  }

  @Test
  void keepsTheBufferOfAHungPrefetchOutOfThePoolUntilTheReadReturns() throws Exception {
    BufferPool pool = largeExecutor.getReadBuffers();
    // Leaves one of the four buffers.
    for (int count = 0; count < 3; count++) {
      assertThat(pool.tryAcquireBuffer()).isNotNull();
    }
    ArraySource file = new ArraySource();
    file.beforeRead = position -> readPermits.acquireUninterruptibly(position > 0 ? 1 : 0);
    ByteSource source = openAndPrefetch(file);

    assertThatThrownBy(source::close)
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_UNRESPONSIVE);
    assertThat(pool.tryAcquireBuffer()).isNull();
    readPermits.release();
    closed.await();

    assertThat(pool.tryAcquireBuffer()).isNotNull();
  }

  private ByteSource openAndPrefetch(ArraySource file) throws IOException {
    ByteSource source = IsolatedSource.openFile(largeExecutor, _ -> file, FILE, () -> true);
    source.announceRanges(List.of(new ByteRange(0, file.bytes.length)));
    file.checkRead(source, 0, 1 << 17);
    return source;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsTheBytesOfRandomReadsWithAndWithoutAPooledBuffer(boolean large) throws IOException {
    ArraySource file = new ArraySource();
    List<ByteSource> sources = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      sources.add(
          IsolatedSource.openFile(large ? largeExecutor : executor, _ -> file, FILE, () -> false));
    }
    Random random = new Random(5);
    int position = 0;
    for (int step = 0; step < 3000; step++) {
      ByteSource source = sources.get(step / 20 % sources.size());
      if (random.nextInt(30) == 0) {
        ByteRange range = new ByteRange(position, position + 1L + random.nextInt(1 << 20));
        source.announceRanges(Collections.nCopies(random.nextInt(7), range));
      }
      position = random.nextInt(4) == 0 ? random.nextInt(file.bytes.length) : position;
      int byteCount =
          Math.min(1 + random.nextInt(2 << random.nextInt(18)), file.bytes.length - position);
      file.checkRead(source, position, byteCount);
      position += byteCount;
    }

    for (ByteSource source : sources) {
      assertThat(source.readBytes(file.bytes.length, ByteBuffer.allocate(1))).isEqualTo(-1);
      source.close();
    }
  }

  @Test
  void keepsTheBufferOfAnAbandonedReadOutOfThePoolUntilTheReadReturns() throws Exception {
    BufferPool pool = executor.getReadBuffers();
    assertThat(pool.tryAcquireBuffer()).isNotNull();

    try (ByteSource source = openSource()) {
      assertThatThrownBy(() -> source.readBytes(0, ByteBuffer.allocate(1 << 17)))
          .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_UNRESPONSIVE);
    }
    assertThat(pool.tryAcquireBuffer()).isNull();
    readPermits.release();
    closed.await();

    assertThat(pool.tryAcquireBuffer()).isNotNull();
  }

  private final class ArraySource implements ByteSource {
    final byte[] bytes;
    int openCount;
    int callCount;
    int checkCount;
    boolean changed;
    LongConsumer beforeRead = _ -> {};

    ArraySource() {
      this(4 << 20);
    }

    ArraySource(int byteCount) {
      bytes = new byte[byteCount];
      new Random(3).nextBytes(bytes);
    }

    void checkSequentialReads(ByteSource source, int startByte, int endByte) throws IOException {
      for (int position = startByte; position < endByte; position += 100_000) {
        checkRead(source, position, Math.min(100_000, endByte - position));
      }
    }

    void checkRead(ByteSource source, int position, int byteCount) throws IOException {
      ByteBuffer target = ByteBuffer.allocate(byteCount);
      while (target.hasRemaining()) {
        assertThat(source.readBytes((long) position + target.position(), target)).isPositive();
      }
      assertThat(target.flip().mismatch(ByteBuffer.wrap(bytes, position, byteCount))).isEqualTo(-1);
    }

    @Override
    public int readBytes(long position, ByteBuffer target) {
      callCount++;
      beforeRead.accept(position);
      int byteCount = (int) Math.min(target.remaining(), bytes.length - position);
      target.put(bytes, (int) position, byteCount);
      return byteCount == 0 ? -1 : byteCount;
    }

    @Override
    public void checkUnchanged() {
      checkCount++;
      if (changed) {
        throw new WinnowException(ErrorCode.INPUT_CHANGED, "The file has changed");
      }
    }

    @Override
    public void close() {
      closed.countDown();
    }
  }

  private ByteSource openSource() throws IOException {
    return IsolatedSource.openFile(executor, _ -> new BlockingSource(), FILE, () -> false);
  }

  private final class BlockingSource implements ByteSource {
    @Override
    public int readBytes(long position, ByteBuffer target) {
      readPermits.acquireUninterruptibly();
      target.put((byte) 1);
      return 1;
    }

    @Override
    public void close() {
      closed.countDown();
    }
  }
}
