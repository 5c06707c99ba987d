package com.bilwater.winnow.protocol.transport;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * What one thread needs for one non-blocking read or write. Connections own no buffers, and the
 * process has as many of these as threads have used at once.
 */
final class IoBuffers implements AutoCloseable {
  /** Holds the largest page, with the frames around it, as TLS records. */
  static final int WIRE_BYTES = 292 << 10;

  /** Guarded by its monitor. In C1 code a concurrent deque takes several microseconds per call. */
  private static final Deque<IoBuffers> POOL = new ArrayDeque<>();

  final ByteBuffer wire = ByteBuffer.allocateDirect(WIRE_BYTES);

  /** One TLS record each. They are arrays because the JDK's AES-GCM intrinsic works on arrays. */
  final byte[] plaintext = new byte[RecordCipher.MAX_RECORD_BYTES];

  final byte[] ciphertext = new byte[RecordCipher.MAX_RECORD_BYTES];

  final ByteBuffer plaintextView = ByteBuffer.wrap(plaintext);

  private IoBuffers() {}

  static IoBuffers borrowBuffers() {
    IoBuffers buffers;
    synchronized (POOL) {
      buffers = POOL.pollFirst();
    }
    return buffers == null ? new IoBuffers() : buffers;
  }

  @Override
  public void close() {
    synchronized (POOL) {
      POOL.addFirst(this);
    }
  }
}
