package com.bilwater.winnow.server.worker.download;

import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** A response body that is sent with its length if it fits a buffer, and otherwise streamed. */
final class BufferedBody extends OutputStream {
  /** Sends the response's headers. */
  @FunctionalInterface
  interface ResponseStarter {
    /** Returns the body, whose {@code byteCount} is -1 if it is unknown. */
    OutputStream startResponse(long byteCount) throws IOException;
  }

  private final byte[] buffer;
  private final ResponseStarter starter;
  private int bufferedByteCount;
  private @Nullable OutputStream streamedBody;

  BufferedBody(byte[] buffer, ResponseStarter starter) {
    this.buffer = buffer;
    this.starter = starter;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (streamedBody == null && length > buffer.length - bufferedByteCount) {
      streamedBody = starter.startResponse(-1);
      streamedBody.write(buffer, 0, bufferedByteCount);
    }
    if (streamedBody == null) {
      System.arraycopy(bytes, offset, buffer, bufferedByteCount, length);
      bufferedByteCount += length;
    } else {
      streamedBody.write(bytes, offset, length);
    }
  }

  /** Sends the response unless it has been streamed. */
  void finishBody() throws IOException {
    if (streamedBody == null) {
      starter.startResponse(bufferedByteCount).write(buffer, 0, bufferedByteCount);
    }
  }
}
