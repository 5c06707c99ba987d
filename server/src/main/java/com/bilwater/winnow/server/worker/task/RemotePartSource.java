package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.transport.Body;
import com.bilwater.winnow.protocol.transport.BodyWriter;
import com.bilwater.winnow.protocol.transport.Reply;
import com.bilwater.winnow.protocol.transport.Response;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.InputStore;
import com.bilwater.winnow.stores.source.SourceInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads an input part from the disks of other workers, and serves such reads. Sequential reads
 * request growing ranges, which the holder sends while the reader parses.
 */
public final class RemotePartSource implements ByteSource {
  private static final int BUFFER_BYTES = 128 << 10;
  private static final int MAX_REQUEST_BYTES = 16 << 20;
  private static final int REQUEST_GROWTH_FACTOR = 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final InputFile file;
  private final Deque<TaskWork.PartCopy> copies;
  private final long readAheadEndByte;
  private final RpcClient<Message> client;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).limit(0);
  private long bufferPosition = -1;
  private long requestBytes;

  /** The reply whose unread bytes follow those of {@link #buffer}. */
  private @Nullable Response<Message> response;

  /** Creates a source that requests at most one buffer beyond {@code readAheadEndByte}. */
  RemotePartSource(
      InputFile file,
      List<TaskWork.PartCopy> copies,
      long readAheadEndByte,
      RpcClient<Message> client) {
    this.file = file;
    this.copies = new ArrayDeque<>(copies);
    this.readAheadEndByte = readAheadEndByte;
    this.client = client;
  }

  /**
   * Answers on a holder. Bytes are sent only after the file is found to have its listed version. A
   * failure after the first buffer ends the connection, and the repeated request names its cause.
   */
  public static Reply<Message> readPart(
      InputStore store, InputCallExecutor calls, TaskMessage.ReadPart request) {
    InputFile file = request.file();
    byte[] bytes = new byte[BUFFER_BYTES];
    long endByte = request.position() + request.byteCount();
    LongFunction<ByteBuffer> readBuffer =
        start ->
            calls.runCall(file.location(), () -> readRange(store, file, start, endByte, bytes));
    ByteBuffer firstBytes = readBuffer.apply(request.position());
    return new Reply<>(
        new Message.Ack(),
        new Body() {
          @Override
          public long getSizeBytes() {
            return request.byteCount();
          }

          @Override
          public void writeTo(BodyWriter writer) throws IOException {
            writer.write(firstBytes);
            try {
              for (long start = request.position() + BUFFER_BYTES;
                  start < endByte;
                  start += BUFFER_BYTES) {
                writer.write(readBuffer.apply(start));
              }
            } catch (WinnowException e) {
              throw new IOException(e);
            }
          }
        });
  }

  private static ByteBuffer readRange(
      InputStore store, InputFile file, long startByte, long endByte, byte[] bytes) {
    try (ByteSource source = store.openFile(file)) {
      source.checkUnchanged();
      int byteCount =
          new SourceInputStream(file, source, startByte, endByte)
              .readNBytes(bytes, 0, bytes.length);
      source.checkUnchanged();
      return ByteBuffer.wrap(bytes, 0, byteCount);
    } catch (IOException e) {
      throw InputErrors.createUnreadable(file.location(), e);
    }
  }

  @Override
  public int readBytes(long position, ByteBuffer target) {
    if (position >= file.sizeBytes()) {
      return -1;
    }
    if (position < bufferPosition || position >= bufferPosition + buffer.limit()) {
      fillBuffer(position);
    }
    int offset = (int) (position - bufferPosition);
    int byteCount = Math.min(target.remaining(), buffer.limit() - offset);
    target.put(buffer.array(), offset, byteCount);
    return byteCount;
  }

  /** Continues the current reply, or else asks the first copy that has not failed. */
  private void fillBuffer(long position) {
    boolean sequential = position == bufferPosition + buffer.limit();
    bufferPosition = position;
    if (sequential && receiveBytes()) {
      return;
    }
    long maxBytes =
        sequential
            ? Math.min(REQUEST_GROWTH_FACTOR * requestBytes, readAheadEndByte - position)
            : 0;
    requestBytes = Math.clamp(maxBytes, BUFFER_BYTES, MAX_REQUEST_BYTES);
    int byteCount = (int) Math.min(requestBytes, file.sizeBytes() - position);
    Reason failure =
        new Reason(ErrorCode.CLUSTER_UNAVAILABLE, "No holder of " + file.location() + " answers");
    for (; !copies.isEmpty(); copies.remove()) {
      close();
      try {
        response = requestRange(client, file, copies.element(), position, byteCount);
        if (response.getMessage() instanceof Message.Failure(Reason reason)) {
          failure = reason;
        } else if (receiveBytes()) {
          return;
        }
      } catch (TransportException _) {
        // The next copy is tried.
      }
    }
    buffer.limit(0);
    throw new WinnowException(failure);
  }

  static Response<Message> requestRange(
      RpcClient<Message> client,
      InputFile file,
      TaskWork.PartCopy copy,
      long position,
      int byteCount)
      throws TransportException {
    InputFile listed = new InputFile(file.location(), file.sizeBytes(), copy.version());
    return client.exchange(
        copy.address(), new TaskMessage.ReadPart(listed, position, byteCount), Body.EMPTY, TIMEOUT);
  }

  /** Returns false if the reply has ended or failed. */
  private boolean receiveBytes() {
    if (response == null || response.getRemainingBytes() == 0) {
      return false;
    }
    try {
      response.readFully(
          buffer.clear().limit((int) Math.min(BUFFER_BYTES, response.getRemainingBytes())));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public void close() {
    if (response != null) {
      response.close();
      response = null;
    }
  }
}
