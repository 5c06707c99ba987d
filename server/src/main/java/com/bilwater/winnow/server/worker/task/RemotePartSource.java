package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputFile;
import com.bilwater.winnow.formats.source.ByteSource;
import com.bilwater.winnow.formats.source.InputErrors;
import com.bilwater.winnow.formats.source.InputStore;
import com.bilwater.winnow.formats.source.SourceInputStream;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Reads an input part from the disks of other workers, and serves such reads. */
public final class RemotePartSource implements ByteSource {
  private static final int MAX_READ_BYTES = 128 << 10;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final InputFile file;
  private final Deque<TaskWork.PartCopy> copies;
  private final RpcClient<Message> client;
  private byte[] buffer = {};
  private long bufferPosition;

  RemotePartSource(InputFile file, List<TaskWork.PartCopy> copies, RpcClient<Message> client) {
    this.file = file;
    this.copies = new ArrayDeque<>(copies);
    this.client = client;
  }

  /** Answers on a holder. Each reply is checked against the listed version. */
  public static TaskMessage.PartBytes readPart(InputStore store, TaskMessage.ReadPart request) {
    InputFile file = request.file();
    try (ByteSource source = store.openFile(file)) {
      long end = Math.min(file.sizeBytes(), request.position() + MAX_READ_BYTES);
      source.checkUnchanged();
      byte[] bytes = new byte[Math.clamp(end - request.position(), 0, MAX_READ_BYTES)];
      new SourceInputStream(file, source, request.position(), end)
          .readNBytes(bytes, 0, bytes.length);
      source.checkUnchanged();
      return new TaskMessage.PartBytes(bytes);
    } catch (IOException e) {
      throw InputErrors.createUnreadable(file.location(), e);
    }
  }

  @Override
  public int readBytes(long position, ByteBuffer target) {
    if (position >= file.sizeBytes()) {
      return -1;
    }
    if (position < bufferPosition || position >= bufferPosition + buffer.length) {
      buffer = fetchBytes(position);
      bufferPosition = position;
    }
    int offset = (int) (position - bufferPosition);
    int byteCount = Math.min(target.remaining(), buffer.length - offset);
    target.put(buffer, offset, byteCount);
    return byteCount;
  }

  /** Reads from the first copy that has not failed. */
  private byte[] fetchBytes(long position) {
    Reason failure =
        new Reason(ErrorCode.CLUSTER_UNAVAILABLE, "No holder of " + file.location() + " answers");
    for (; !copies.isEmpty(); copies.remove()) {
      TaskWork.PartCopy copy = copies.element();
      InputFile listed = new InputFile(file.location(), file.sizeBytes(), copy.version());
      try {
        Message reply =
            client.call(copy.address(), new TaskMessage.ReadPart(listed, position), TIMEOUT);
        if (reply instanceof TaskMessage.PartBytes(byte[] bytes)) {
          return bytes;
        }
        if (reply instanceof Message.Failure(Reason reason)) {
          failure = reason;
        }
      } catch (TransportException _) {
        // The next copy is tried.
      }
    }
    throw new WinnowException(failure);
  }

  @Override
  public void close() {}
}
