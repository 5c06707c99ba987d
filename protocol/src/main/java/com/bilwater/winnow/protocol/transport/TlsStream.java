package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.protocol.security.TlsSettings;
import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Mutual TLS 1.3 over a {@link SocketStream}. Buffers are borrowed from a process-wide pool while a
 * frame is in transit, so an idle connection holds only its {@link SSLEngine}. They are heap
 * buffers because the JDK's AES-GCM intrinsic works on arrays.
 */
final class TlsStream implements ByteStream {
  private static final int MAX_PLAINTEXT_BYTES = 16 << 10;

  /** Two full records with their overhead. */
  private static final int BUFFER_BYTES = 34 << 10;

  private static final Queue<ByteBuffer> BUFFER_POOL = new ArrayBlockingQueue<>(24);

  private final SocketStream socket;
  private final SSLEngine engine;
  private @Nullable ByteBuffer encryptedInput;
  private @Nullable ByteBuffer decryptedInput;
  private @Nullable ByteBuffer encryptedOutput;

  private TlsStream(SocketStream socket, SSLEngine engine, boolean clientMode) {
    this.socket = socket;
    this.engine = engine;
    engine.setUseClientMode(clientMode);
    engine.setSSLParameters(TlsSettings.createNodeParameters());
  }

  static TlsStream connect(
      SocketStream socket, SSLContext context, InetSocketAddress address, Semaphore permits)
      throws IOException {
    acquirePermit(socket, permits);
    // The address is the key for session resumption.
    SSLEngine engine = context.createSSLEngine(address.getHostString(), address.getPort());
    TlsStream stream = new TlsStream(socket, engine, true);
    stream.runHandshake(permits);
    return stream;
  }

  static TlsStream accept(SocketStream socket, SSLContext context, Semaphore permits)
      throws IOException {
    socket.awaitInput(0);
    acquirePermit(socket, permits);
    TlsStream stream = new TlsStream(socket, context.createSSLEngine(), false);
    stream.runHandshake(permits);
    return stream;
  }

  @Override
  public void readFully(ByteBuffer destination) throws IOException {
    while (destination.hasRemaining()) {
      if (decryptedInput != null && decryptedInput.hasRemaining()) {
        SocketStream.copyAvailable(decryptedInput, destination);
      } else {
        unwrapRecord();
      }
    }
  }

  @Override
  public void write(ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      wrapRecord(source);
    }
  }

  @Override
  public void transferFrom(FileChannel file, long position, long byteCount) throws IOException {
    ByteBuffer buffer = borrowBuffer();
    // Slightly under two records, because the JDK's records hold a few bytes less than 16 KiB.
    int chunkBytes = 2 * (MAX_PLAINTEXT_BYTES - 64);
    for (long offset = 0; offset < byteCount; offset += chunkBytes) {
      buffer.clear().limit((int) Math.min(chunkBytes, byteCount - offset));
      SocketStream.readFileRange(file, position + offset, buffer);
      write(buffer.flip());
    }
    BUFFER_POOL.offer(buffer);
  }

  @Override
  public void flush() throws IOException {
    ByteBuffer output = encryptedOutput;
    if (output != null) {
      encryptedOutput = null;
      socket.write(output.flip());
      BUFFER_POOL.offer(output);
    }
  }

  @Override
  public boolean releaseBuffers() {
    encryptedInput = releaseIfEmpty(encryptedInput);
    decryptedInput = releaseIfEmpty(decryptedInput);
    return encryptedInput != null || decryptedInput != null || socket.releaseBuffers();
  }

  private static void acquirePermit(SocketStream socket, Semaphore permits) throws IOException {
    try {
      long timeoutNanos = socket.getDeadlineNanos() - DeadlineWatchdog.getTimeNanos();
      if (!permits.tryAcquire(timeoutNanos, TimeUnit.NANOSECONDS)) {
        throw new TransportException(Kind.TIMEOUT, "Timed out behind other TLS handshakes");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TransportException(Kind.CANCELLED, "Interrupted before the TLS handshake", e);
    }
  }

  /** Releases the acquired permit when the handshake ends. */
  private void runHandshake(Semaphore permits) throws IOException {
    try {
      engine.beginHandshake();
      while (engine.getHandshakeStatus() != SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING) {
        switch (engine.getHandshakeStatus()) {
          case NEED_WRAP -> wrapRecord(ByteBuffer.allocate(0));
          case NEED_TASK -> engine.getDelegatedTask().run();
          default -> {
            flush();
            unwrapRecord();
          }
        }
      }
      flush();
    } catch (SSLException e) {
      throw new TransportException(
          Kind.AUTHENTICATION_FAILED, "TLS handshake failed: " + e.getMessage(), e);
    } finally {
      permits.release();
    }
  }

  private void wrapRecord(ByteBuffer source) throws IOException {
    if (encryptedOutput == null) {
      encryptedOutput = borrowBuffer();
    }
    Status status = engine.wrap(source, encryptedOutput).getStatus();
    if (status == Status.BUFFER_OVERFLOW && encryptedOutput.position() > 0) {
      flush();
    } else if (status != Status.OK) {
      throw new SSLException("TLS encryption failed with status " + status);
    }
  }

  private void unwrapRecord() throws IOException {
    if (!releaseBuffers()) {
      socket.awaitInput(0);
    }
    ByteBuffer source = encryptedInput != null ? encryptedInput : borrowBuffer().limit(0);
    ByteBuffer destination = borrowBuffer();
    encryptedInput = source;
    Status status = engine.unwrap(source, destination).getStatus();
    while (status == Status.BUFFER_UNDERFLOW && source.remaining() < source.capacity()) {
      socket.readAvailable(source.compact());
      status = engine.unwrap(source.flip(), destination).getStatus();
    }
    if (status == Status.CLOSED) {
      throw new EOFException("TLS session closed by the peer");
    } else if (status != Status.OK) {
      throw new SSLException("TLS decryption failed with status " + status);
    }
    decryptedInput = destination.flip();
  }

  private static ByteBuffer borrowBuffer() {
    ByteBuffer buffer = BUFFER_POOL.poll();
    return buffer == null ? ByteBuffer.allocate(BUFFER_BYTES) : buffer.clear();
  }

  private static @Nullable ByteBuffer releaseIfEmpty(@Nullable ByteBuffer buffer) {
    if (buffer == null || buffer.hasRemaining()) {
      return buffer;
    }
    BUFFER_POOL.offer(buffer);
    return null;
  }
}
