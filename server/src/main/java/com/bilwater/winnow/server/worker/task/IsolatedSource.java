package com.bilwater.winnow.server.worker.task;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.ByteSourceOpener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a local file through an {@link InputCallExecutor}. Reads go to a buffer of its own, because
 * an abandoned one may complete when the task's memory belongs to another task.
 */
final class IsolatedSource implements ByteSource {
  /** The largest read for which the JDK keeps a thread's native buffer. */
  private static final int MAX_READ_BYTES = 128 << 10;

  private interface FileAction {
    void run() throws IOException;
  }

  private final InputCallExecutor executor;
  private final CallTarget callTarget;
  private final BooleanSupplier urgent;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private @Nullable ByteSource source;
  private boolean endOfFile;

  /** Set once a call is abandoned. The executor then closes {@link #source}. */
  private @Nullable WinnowException timeout;

  private IsolatedSource(InputCallExecutor executor, String location, BooleanSupplier urgent) {
    this.executor = executor;
    callTarget = new CallTarget(location);
    this.urgent = urgent;
  }

  /** Opens {@code file}; see {@link InputCallExecutor} for {@code urgent}. */
  static ByteSource openFile(
      InputCallExecutor executor, ByteSourceOpener opener, InputFile file, BooleanSupplier urgent)
      throws IOException {
    if (!InputCallExecutor.isLocal(file.location())) {
      return opener.openFile(file);
    }
    IsolatedSource isolated = new IsolatedSource(executor, file.location(), urgent);
    isolated.runAction(() -> isolated.source = opener.openFile(file));
    return isolated;
  }

  @Override
  public int readBytes(long position, ByteBuffer target) throws IOException {
    int byteCount = Math.min(target.remaining(), MAX_READ_BYTES);
    if (buffer.capacity() < byteCount) {
      buffer = ByteBuffer.allocate(byteCount);
    }
    runAction(
        () ->
            endOfFile =
                requireNonNull(source).readBytes(position, buffer.clear().limit(byteCount)) < 0);
    target.put(buffer.flip());
    return endOfFile ? -1 : buffer.limit();
  }

  @Override
  public void checkUnchanged() throws IOException {
    runAction(() -> requireNonNull(source).checkUnchanged());
  }

  @Override
  public void close() throws IOException {
    if (timeout == null) {
      runAction(() -> requireNonNull(source).close());
    }
  }

  private void runAction(FileAction action) throws IOException {
    if (timeout != null) {
      throw timeout;
    }
    try {
      executor.runCall(callTarget, urgent, () -> runUnchecked(action), this::closeAbandonedSource);
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    } catch (WinnowException e) {
      timeout = e.getCode() == ErrorCode.INPUT_UNRESPONSIVE ? e : null;
      throw e;
    }
  }

  private void closeAbandonedSource() {
    if (source != null) {
      runUnchecked(source::close);
    }
  }

  private static boolean runUnchecked(FileAction action) {
    try {
      action.run();
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
