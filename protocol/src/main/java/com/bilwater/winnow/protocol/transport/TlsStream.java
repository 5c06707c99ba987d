package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Objects;
import org.bouncycastle.tls.ContentType;
import org.bouncycastle.tls.RecordFormat;
import org.bouncycastle.tls.TlsClientProtocol;
import org.bouncycastle.tls.TlsException;
import org.bouncycastle.tls.TlsServerProtocol;
import org.jspecify.annotations.Nullable;

/**
 * TLS 1.3 over a {@link SocketStream}. Buffers are borrowed while a frame is in transit, so an idle
 * connection holds only its keys. For that reason decrypted records bypass the protocol's own input
 * queue, which never shrinks.
 */
@SuppressWarnings("ByteBufferBackingArray")
final class TlsStream implements ByteStream {
  /** The plaintext of two full records. */
  private static final int CHUNK_BYTES = 32 << 10;

  /** Covers the headers and tags of two records, and a key update. */
  private static final int CHUNK_OVERHEAD_BYTES = 128;

  private final SocketStream socket;
  private @Nullable RecordProtocol protocol;
  private @Nullable ByteBuffer encryptedInput;

  /** The unread plaintext of the last record, which is a range of {@link #encryptedInput}. */
  private @Nullable ByteBuffer decryptedInput;

  private @Nullable ByteBuffer encryptedOutput;
  private TlsBuffers outputPool = TlsBuffers.SMALL;

  private TlsStream(SocketStream socket) {
    this.socket = socket;
  }

  /**
   * Runs the client's handshake. To save packets, {@code preamble} is sent with its first message,
   * and its last message with the first frame.
   */
  static TlsStream connect(SocketStream socket, byte[] preamble, PreSharedKeyPeers peers)
      throws IOException {
    TlsStream stream = new TlsStream(socket);
    stream.bufferOutput(preamble, 0, preamble.length);
    ClientProtocol protocol = stream.new ClientProtocol();
    try {
      protocol.connect(peers.createClient(NodeTlsCrypto.INSTANCE));
    } catch (TlsException e) {
      throw stream.reportHandshakeFailure(e);
    }
    stream.protocol = protocol;
    return stream;
  }

  static TlsStream accept(SocketStream socket, PreSharedKeyPeers peers) throws IOException {
    TlsStream stream = new TlsStream(socket);
    ServerProtocol protocol = stream.new ServerProtocol();
    try {
      protocol.accept(peers.createServer(NodeTlsCrypto.INSTANCE));
    } catch (TlsException e) {
      throw stream.reportHandshakeFailure(e);
    }
    stream.protocol = protocol;
    return stream;
  }

  @Override
  public void readFully(ByteBuffer destination) throws IOException {
    while (destination.hasRemaining()) {
      if (decryptedInput != null && decryptedInput.hasRemaining()) {
        SocketStream.copyAvailable(decryptedInput, destination);
      } else {
        decryptRecord();
      }
    }
  }

  @Override
  public void write(ByteBuffer source) throws IOException {
    if (source.hasArray()) {
      Objects.requireNonNull(protocol)
          .writeApplicationData(
              source.array(), source.arrayOffset() + source.position(), source.remaining());
      source.position(source.limit());
      return;
    }
    while (source.hasRemaining()) {
      ByteBuffer chunk = borrowChunk(source.remaining());
      SocketStream.copyAvailable(source, chunk);
      writeChunk(chunk);
    }
  }

  @Override
  public void transferFrom(FileChannel file, long position, long byteCount) throws IOException {
    for (long offset = 0; offset < byteCount; offset += CHUNK_BYTES) {
      ByteBuffer chunk = borrowChunk(byteCount - offset);
      SocketStream.readFileRange(file, position + offset, chunk);
      writeChunk(chunk);
    }
  }

  /**
   * Returns a buffer for the next plaintext of a body. It reserves the output first, so that a
   * blocked sender holds only one buffer.
   */
  private ByteBuffer borrowChunk(long remainingBytes) throws IOException {
    int chunkBytes = (int) Math.min(CHUNK_BYTES, remainingBytes);
    reserveOutput(chunkBytes + CHUNK_OVERHEAD_BYTES, TlsBuffers.LARGE);
    return TlsBuffers.SMALL.borrowBuffer().limit(chunkBytes);
  }

  private void writeChunk(ByteBuffer chunk) throws IOException {
    write(chunk.flip());
    TlsBuffers.SMALL.returnBuffer(chunk);
  }

  @Override
  public void flush() throws IOException {
    ByteBuffer output = encryptedOutput;
    if (output != null) {
      encryptedOutput = null;
      socket.write(output.flip());
      outputPool.returnBuffer(output);
    }
  }

  @Override
  public boolean releaseBuffers() {
    if (decryptedInput != null && decryptedInput.hasRemaining()) {
      return true;
    }
    decryptedInput = null;
    if (encryptedInput != null && !encryptedInput.hasRemaining()) {
      TlsBuffers.SMALL.returnBuffer(encryptedInput);
      encryptedInput = null;
    }
    return encryptedInput != null || socket.releaseBuffers();
  }

  /** Sends the buffered alert, so that the peer can name the failure too. */
  private TransportException reportHandshakeFailure(TlsException cause) {
    try {
      flush();
    } catch (IOException e) {
      cause.addSuppressed(e);
    }
    return new TransportException(
        Kind.AUTHENTICATION_FAILED,
        "TLS handshake failed with " + cause.getMessage() + "; give all nodes the same node.key",
        cause);
  }

  private void decryptRecord() throws IOException {
    ByteBuffer input = bufferInput(RecordFormat.FRAGMENT_OFFSET);
    int recordBytes =
        RecordFormat.FRAGMENT_OFFSET + input.getChar(input.position() + RecordFormat.LENGTH_OFFSET);
    if (recordBytes > input.capacity()) {
      throw new TransportException(
          Kind.PROTOCOL_ERROR, "A TLS record of " + recordBytes + " bytes is too long");
    }
    int offset = bufferInput(recordBytes).position();
    input.position(offset + recordBytes);
    Objects.requireNonNull(protocol).decryptRecord(input.array(), offset, recordBytes);
    if (protocol.isClosed()) {
      throw new EOFException("TLS session closed by the peer");
    }
  }

  /**
   * Returns the input buffer with at least {@code minBytes} remaining. No plaintext may be unread.
   */
  private ByteBuffer bufferInput(int minBytes) throws IOException {
    if (!releaseBuffers()) {
      flush();
      socket.awaitInput(0);
    }
    ByteBuffer input =
        encryptedInput != null ? encryptedInput : TlsBuffers.SMALL.borrowBuffer().limit(0);
    encryptedInput = input;
    while (input.remaining() < minBytes) {
      try {
        socket.readAvailable(input.compact());
      } finally {
        // A server reads on after a failure, to discard a body, and must not see stale bytes.
        input.flip();
      }
    }
    return input;
  }

  /** Returns the output buffer, which it replaces from {@code pool} if it has too little room. */
  private ByteBuffer reserveOutput(int byteCount, TlsBuffers pool) throws IOException {
    if (encryptedOutput != null && encryptedOutput.remaining() < byteCount) {
      flush();
    }
    if (encryptedOutput == null) {
      outputPool = pool;
      encryptedOutput = pool.borrowBuffer();
    }
    return encryptedOutput;
  }

  private void bufferOutput(byte[] bytes, int offset, int length) throws IOException {
    reserveOutput(length, TlsBuffers.SMALL).put(bytes, offset, length);
  }

  /** The record layer of an established connection. */
  private interface RecordProtocol {
    /** Decrypts one whole record in place, and processes it. */
    void decryptRecord(byte[] bytes, int offset, int length) throws IOException;

    void writeApplicationData(byte[] bytes, int offset, int length) throws IOException;

    boolean isConnected();

    boolean isClosed();
  }

  /** Takes a decrypted record if it is application data of an authenticated peer. */
  private boolean takeApplicationData(RecordProtocol source, short contentType, ByteBuffer record) {
    if (contentType != ContentType.application_data || !source.isConnected()) {
      return false;
    }
    decryptedInput = record;
    return true;
  }

  private final class ClientProtocol extends TlsClientProtocol implements RecordProtocol {
    ClientProtocol() {
      super(new HandshakeInput(), new RecordOutput());
    }

    @Override
    public void decryptRecord(byte[] bytes, int offset, int length) throws IOException {
      safeReadFullRecord(bytes, offset, length);
    }

    @Override
    protected void processRecord(short type, byte[] bytes, int offset, int length)
        throws IOException {
      if (!takeApplicationData(this, type, ByteBuffer.wrap(bytes, offset, length))) {
        super.processRecord(type, bytes, offset, length);
      }
    }
  }

  private final class ServerProtocol extends TlsServerProtocol implements RecordProtocol {
    ServerProtocol() {
      super(new HandshakeInput(), new RecordOutput());
    }

    @Override
    public void decryptRecord(byte[] bytes, int offset, int length) throws IOException {
      safeReadFullRecord(bytes, offset, length);
    }

    @Override
    protected void processRecord(short type, byte[] bytes, int offset, int length)
        throws IOException {
      if (!takeApplicationData(this, type, ByteBuffer.wrap(bytes, offset, length))) {
        super.processRecord(type, bytes, offset, length);
      }
    }
  }

  private final class HandshakeInput extends InputStream {
    @Override
    public int read() throws IOException {
      return Byte.toUnsignedInt(bufferInput(1).get());
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      bufferInput(length).get(bytes, offset, length);
      return length;
    }
  }

  /** Ignores the protocol's flush after each record. */
  private final class RecordOutput extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      bufferOutput(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      bufferOutput(bytes, offset, length);
    }
  }
}
