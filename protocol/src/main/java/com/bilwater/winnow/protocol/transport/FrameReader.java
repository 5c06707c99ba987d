package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.runtime.StreamSocket;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads, decrypts and splits a connection's input. Only its event loop uses it. */
final class FrameReader {
  private final Connection connection;
  private final StreamSocket socket;
  private final @Nullable RecordCipher decryptor;
  private final ByteBuffer header = ByteBuffer.allocate(FrameType.HEADER_BYTES);
  private byte[] partialRecord = FrameType.NO_PAYLOAD;

  /** Null between frames. */
  private @Nullable FrameType frameType;

  private int frameId;
  private byte[] payload = FrameType.NO_PAYLOAD;
  private int missingBytes;
  private volatile int chargedBytes;

  /** The frames of one stream that arrive together count as one message; 0 is no stream's id. */
  private int countedStreamId;

  FrameReader(Connection connection, StreamSocket socket, @Nullable RecordCipher decryptor) {
    this.connection = connection;
    this.socket = socket;
    this.decryptor = decryptor;
  }

  /** Returns whether an incomplete frame or record occupies the heap. Any thread may call it. */
  boolean hasPartialInput() {
    return chargedBytes > 0;
  }

  /** Reads once, and passes on each complete frame. */
  void readFrames() throws IOException {
    try (IoBuffers buffers = IoBuffers.borrowBuffers()) {
      ByteBuffer wire = buffers.wire.clear().put(partialRecord);
      int byteCount = socket.read(wire);
      if (byteCount < 0) {
        throw new EOFException("Connection closed by the peer");
      } else if (byteCount == 0) {
        return;
      }
      connection.recordInput();
      countedStreamId = 0;
      wire.flip();
      if (decryptor == null) {
        splitFrames(wire);
      } else {
        for (ByteBuffer data; (data = decryptor.decryptRecord(buffers)) != null; ) {
          splitFrames(data);
        }
        partialRecord = wire.hasRemaining() ? new byte[wire.remaining()] : FrameType.NO_PAYLOAD;
        wire.get(partialRecord);
      }
      setCharge(partialRecord.length + payload.length);
    }
  }

  void discardInput() {
    partialRecord = FrameType.NO_PAYLOAD;
    payload = FrameType.NO_PAYLOAD;
    setCharge(0);
  }

  private void setCharge(int byteCount) {
    if (byteCount != chargedBytes) {
      connection.getLoop().addPartialInput(byteCount - chargedBytes);
      chargedBytes = byteCount;
    }
  }

  private void splitFrames(ByteBuffer input) throws TransportException {
    NodeCounter.TRANSPORT_RECEIVED_BYTES.addCount(input.remaining());
    while (input.hasRemaining()) {
      FrameType type = frameType;
      if (type == null) {
        FrameQueue.copyAvailable(input, header);
        if (header.hasRemaining()) {
          return;
        }
        type = startFrame();
      }
      int byteCount = Math.min(missingBytes, input.remaining());
      if (type == FrameType.DATA) {
        connection.receiveData(frameId, input, byteCount);
      } else {
        input.get(payload, payload.length - missingBytes, byteCount);
      }
      missingBytes -= byteCount;
      if (missingBytes == 0) {
        finishFrame(type);
      }
    }
  }

  private FrameType startFrame() throws TransportException {
    FrameType type = FrameType.parseCode(header.get(0));
    frameId = header.getInt(1);
    missingBytes = header.getInt(5);
    header.clear();
    if (missingBytes < 0
        || (type != FrameType.DATA && missingBytes > FrameType.MAX_PAYLOAD_BYTES)) {
      throw TransportException.createProtocolError(
          "Malformed frame with type " + type + " and length " + missingBytes);
    }
    if (type != FrameType.DATA) {
      payload = new byte[missingBytes];
    }
    frameType = type;
    return type;
  }

  private void finishFrame(FrameType type) throws TransportException {
    byte[] bytes = payload;
    payload = FrameType.NO_PAYLOAD;
    frameType = null;
    if (type == FrameType.DATA) {
      return;
    }
    boolean streamFrame = type.compareTo(FrameType.OPEN) >= 0;
    if (streamFrame ? frameId != countedStreamId : type != FrameType.HELLO) {
      NodeCounter.TRANSPORT_RECEIVED_MESSAGES.addCount(1);
    }
    countedStreamId = streamFrame ? frameId : 0;
    connection.receiveFrame(type, frameId, bytes);
  }
}
