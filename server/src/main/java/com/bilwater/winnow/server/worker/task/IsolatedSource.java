package com.bilwater.winnow.server.worker.task;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.io.DirectIo;
import com.bilwater.winnow.server.storage.store.BufferPool;
import com.bilwater.winnow.stores.source.ByteRange;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.ByteSourceOpener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a local file through an {@link InputCallExecutor}. Reads go to a buffer of its own, because
 * an abandoned one may complete when the task's memory belongs to another task.
 *
 * <p>A call costs two thread switches, so sequential reads are served from a window that doubles
 * with each call. The buffer has one window for each announced range, such as a Parquet column,
 * which a call fills up to the end of that range. A single range gets two windows of a large
 * buffer, of which one is read in the background.
 *
 * <p>The first call opens the file. The call that ends a scan at the file's end also checks and
 * closes it, so a small file takes one call. A later read opens it again.
 */
final class IsolatedSource implements ByteSource {
  /** The largest read for which the JDK keeps a thread's native buffer. */
  private static final int MAX_HEAP_BUFFER_BYTES = 128 << 10;

  private static final int MIN_POOLED_READ_BYTES = 64 << 10;
  private static final int MAX_WINDOW_COUNT = 4;
  static final int MIN_PREFETCHING_BUFFER_BYTES = 2 << 20;

  /** Longer reads of text save thread switches, but lose as much by leaving the CPU cache. */
  private static final int MAX_DOUBLED_BYTES = 512 << 10;

  /** A part of the buffer, whose limit is the count of bytes that it has from {@code startByte}. */
  private record Window(long startByte, ByteBuffer bytes) {
    long getEndByte() {
      return startByte + bytes.limit();
    }
  }

  private interface FileAction {
    void applyTo(ByteSource openSource) throws IOException;
  }

  private final InputCallExecutor executor;
  private final ByteSourceOpener opener;
  private final InputFile file;
  private final CallTarget callTarget;
  private final BooleanSupplier urgent;

  /** The least recently used one is first. */
  private final List<Window> windows = new ArrayList<>();

  /** Direct if it is from the executor's pool. */
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  private BufferPool.@Nullable Buffer pooledBuffer;
  private List<ByteRange> announcedRanges = List.of();
  private @Nullable ByteSource source;

  /** Whether the last call has found the file unchanged, and has closed it. */
  private boolean checkedAndClosed;

  /** Waits for the read in the background, whose window is meanwhile not in {@link #windows}. */
  private @Nullable Supplier<Window> prefetch;

  /** Set once a call is abandoned. The executor then owns the source and the buffer. */
  private @Nullable WinnowException timeout;

  private IsolatedSource(
      InputCallExecutor executor, ByteSourceOpener opener, InputFile file, BooleanSupplier urgent) {
    this.executor = executor;
    this.opener = opener;
    this.file = file;
    callTarget = new CallTarget(file.location());
    this.urgent = urgent;
  }

  /**
   * Returns a source of {@code file}. A local one that cannot be opened fails at its first access.
   * See {@link InputCallExecutor} for {@code urgent}.
   */
  static ByteSource openFile(
      InputCallExecutor executor, ByteSourceOpener opener, InputFile file, BooleanSupplier urgent)
      throws IOException {
    return InputCallExecutor.isLocal(file.location())
        ? new IsolatedSource(executor, opener, file, urgent)
        : opener.openFile(file);
  }

  @Override
  public int readBytes(long position, ByteBuffer target) throws IOException {
    requireNoTimeout();
    Window window = removeWindow(position);
    if ((window == null || position == window.getEndByte()) && prefetch != null) {
      if (window != null) {
        windows.add(window);
      }
      finishPrefetch();
      window = removeWindow(position);
    }
    if (window == null || position == window.getEndByte()) {
      int readAheadBytes =
          window == null ? 0 : Math.min(2 * window.bytes().limit(), MAX_DOUBLED_BYTES);
      for (ByteRange range : announcedRanges) {
        if (containsPosition(range, position)) {
          int maxBytes =
              buffer.isDirect() && !isPrefetching() ? buffer.capacity() : MAX_DOUBLED_BYTES;
          readAheadBytes = (int) Math.min(range.endByte() - position, maxBytes);
        }
      }
      window = readWindow(window, position, Math.max(target.remaining(), readAheadBytes));
    }
    windows.add(window);
    if (prefetch == null && source != null && isPrefetching() && window.bytes().limit() > 0) {
      startPrefetch(announcedRanges.getFirst(), window.getEndByte());
    }
    int offset = (int) (position - window.startByte());
    int byteCount = Math.min(target.remaining(), window.bytes().limit() - offset);
    target.put(window.bytes().slice(offset, byteCount));
    return window.bytes().limit() == 0 ? -1 : byteCount;
  }

  private static boolean containsPosition(ByteRange range, long position) {
    return position >= range.startByte() && position < range.endByte();
  }

  private boolean isPrefetching() {
    return announcedRanges.size() == 1 && buffer.capacity() >= MIN_PREFETCHING_BUFFER_BYTES;
  }

  /**
   * Starts to read over the oldest window, with the alignment that direct I/O needs. If that fails,
   * the window stays empty, and the read that needs its bytes reports the error.
   */
  private void startPrefetch(ByteRange range, long position) {
    if (!containsPosition(range, position) || windows.size() < 2) {
      return;
    }
    long startByte = DirectIo.alignDown(position);
    ByteBuffer bytes = windows.removeFirst().bytes().clear();
    bytes.limit((int) Math.min(bytes.capacity(), DirectIo.alignUp(range.endByte() - startByte)));
    ByteSource openSource = requireNonNull(source);
    Supplier<Window> read =
        () -> {
          try {
            openSource.readBytes(startByte, bytes);
            return new Window(startByte, bytes.flip());
          } catch (IOException | RuntimeException _) {
            return new Window(-1, bytes.limit(0));
          }
        };
    prefetch =
        recordTimeout(
            () -> executor.startCall(callTarget, urgent, read, this::closeAbandonedSource));
  }

  private void finishPrefetch() {
    Supplier<Window> pending = prefetch;
    prefetch = null;
    if (pending != null) {
      windows.add(recordTimeout(pending));
    }
  }

  /** Removes the window that has the byte at {@code position}, or else one that ends there. */
  private @Nullable Window removeWindow(long position) {
    int foundIndex = -1;
    for (int index = 0; index < windows.size(); index++) {
      Window window = windows.get(index);
      if (position >= window.startByte()
          && position < window.getEndByte() + (foundIndex < 0 ? 1 : 0)) {
        foundIndex = index;
      }
    }
    return foundIndex < 0 ? null : windows.remove(foundIndex);
  }

  /** Reads up to {@code byteCount} bytes over {@code previous}, or over the oldest window. */
  private Window readWindow(@Nullable Window previous, long position, int byteCount)
      throws IOException {
    boolean divided = growBuffer(byteCount) || (previous == null && windows.isEmpty());
    if (divided) {
      divideBuffer();
    }
    ByteBuffer bytes = (divided || previous == null ? windows.removeFirst() : previous).bytes();
    bytes.clear().limit(Math.min(byteCount, bytes.capacity()));
    // The read of a Parquet footer also reaches the end of the file, but others follow it.
    boolean scanning = announcedRanges.size() == 1 && (position == 0 || previous != null);
    runAction(
        openSource -> {
          openSource.readBytes(position, bytes);
          if (scanning && position + bytes.position() == file.sizeBytes()) {
            closeIfUnchanged(openSource);
          }
        });
    return new Window(position, bytes.flip());
  }

  private void closeIfUnchanged(ByteSource openSource) throws IOException {
    try {
      openSource.checkUnchanged();
    } catch (IOException | WinnowException _) {
      // The failure is reported only to a reader that asks for the check, which then repeats it.
      return;
    }
    source = null;
    openSource.close();
    checkedAndClosed = true;
  }

  /** Returns whether it replaced the buffer. Small reads leave the pool to other sources. */
  private boolean growBuffer(int byteCount) {
    if (buffer.isDirect() || byteCount <= buffer.capacity()) {
      return false;
    }
    pooledBuffer =
        byteCount >= MIN_POOLED_READ_BYTES || announcedRanges.size() > 1
            ? executor.getReadBuffers().tryAcquireBuffer()
            : null;
    if (pooledBuffer == null && buffer.capacity() == MAX_HEAP_BUFFER_BYTES) {
      return false;
    }
    buffer =
        pooledBuffer == null
            ? ByteBuffer.allocate(Math.min(byteCount, MAX_HEAP_BUFFER_BYTES))
            : pooledBuffer.segment().asByteBuffer();
    return true;
  }

  /** Replaces the windows with empty ones. A heap buffer is too small for several. */
  private void divideBuffer() {
    int count = isPrefetching() ? 2 : buffer.isDirect() ? Math.max(1, announcedRanges.size()) : 1;
    int capacity = buffer.capacity() / count;
    windows.clear();
    for (int index = 0; index < count; index++) {
      windows.add(new Window(-1, buffer.slice(index * capacity, capacity).limit(0)));
    }
  }

  @Override
  public void announceRanges(List<ByteRange> ranges) {
    finishPrefetch();
    int previousCount = announcedRanges.size();
    announcedRanges = ranges.size() > MAX_WINDOW_COUNT ? List.of() : List.copyOf(ranges);
    if (timeout == null && announcedRanges.size() != previousCount) {
      windows.clear();
    }
  }

  @Override
  public void checkUnchanged() throws IOException {
    requireNoTimeout();
    if (!checkedAndClosed) {
      runAction(ByteSource::checkUnchanged);
    }
  }

  @Override
  public void close() throws IOException {
    finishPrefetch();
    if (timeout == null) {
      releaseBuffer();
      if (source != null) {
        runAction(ByteSource::close);
      }
    }
  }

  private void requireNoTimeout() {
    if (timeout != null) {
      throw timeout;
    }
  }

  private void runAction(FileAction action) throws IOException {
    requireNoTimeout();
    finishPrefetch();
    checkedAndClosed = false;
    try {
      recordTimeout(
          () ->
              executor.runCall(
                  callTarget, urgent, () -> applyToSource(action), this::closeAbandonedSource));
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  private <T> T recordTimeout(Supplier<T> call) {
    try {
      return call.get();
    } catch (WinnowException e) {
      timeout = e.getCode() == ErrorCode.INPUT_UNRESPONSIVE ? e : null;
      throw e;
    }
  }

  private void releaseBuffer() {
    if (pooledBuffer != null) {
      pooledBuffer.close();
      pooledBuffer = null;
    }
    buffer = ByteBuffer.allocate(0);
    windows.clear();
  }

  private void closeAbandonedSource() {
    releaseBuffer();
    if (source != null) {
      applyToSource(ByteSource::close);
    }
  }

  private boolean applyToSource(FileAction action) {
    try {
      if (source == null) {
        source = opener.openFile(file);
      }
      action.applyTo(source);
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
