package com.bilwater.winnow.protocol.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.tls.ContentType;
import org.bouncycastle.tls.HandshakeType;
import org.bouncycastle.tls.RecordFormat;
import org.bouncycastle.tls.TlsUtils;
import org.bouncycastle.tls.crypto.CryptoHashAlgorithm;
import org.bouncycastle.tls.crypto.TlsCryptoUtils;
import org.bouncycastle.tls.crypto.TlsSecret;
import org.jspecify.annotations.Nullable;

/**
 * Protects the TLS 1.3 records of one direction after the handshake (RFC 8446, sections 4.6.3, 5.2
 * and 7.3). Unlike Bouncy Castle's record layer, it allocates no array per record, and the two
 * directions share no state. See journal/multiplexed-transport.md.
 */
final class RecordCipher {
  static final int MAX_PLAINTEXT_BYTES = 16 << 10;

  /** Covers a record's header, content type and tag, and a key update before it. */
  static final int MAX_OVERHEAD_BYTES = 64;

  static final int MAX_RECORD_BYTES = MAX_PLAINTEXT_BYTES + 256 + RecordFormat.FRAGMENT_OFFSET;

  /** Well below the 2^24.5 records that one AES-GCM key may protect. */
  static final long RECORDS_PER_KEY = 1 << 20;

  private static final int HEADER_BYTES = RecordFormat.FRAGMENT_OFFSET;
  private static final short LEGACY_VERSION = 0x0303;
  private static final int KEY_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  private static final int SECRET_BYTES = 32;
  private static final byte[] KEY_UPDATE = {HandshakeType.key_update, 0, 0, 1, 0};

  private final Cipher cipher;
  private TlsSecret trafficSecret;
  private SecretKeySpec key;
  private byte[] initialNonce;
  private long sequenceNumber;

  RecordCipher(TlsSecret trafficSecret) throws IOException {
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding", "SunJCE");
    } catch (GeneralSecurityException e) {
      throw new IOException("The JDK has no AES-GCM", e);
    }
    this.trafficSecret = trafficSecret;
    deriveKey();
  }

  /** Appends to {@code buffers.wire} a record of the first bytes of {@code buffers.plaintext}. */
  void encryptRecord(IoBuffers buffers, int byteCount) throws IOException {
    if (sequenceNumber >= RECORDS_PER_KEY) {
      byte[] message = Arrays.copyOf(KEY_UPDATE, KEY_UPDATE.length + 1);
      encryptContent(ContentType.handshake, message, KEY_UPDATE.length, buffers);
      updateKey();
    }
    encryptContent(ContentType.application_data, buffers.plaintext, byteCount, buffers);
  }

  /**
   * Consumes the next record of {@code buffers.wire}, and returns its application data, which lies
   * in {@code buffers.plaintext}. Returns null if the record is incomplete.
   */
  @Nullable ByteBuffer decryptRecord(IoBuffers buffers) throws IOException {
    ByteBuffer wire = buffers.wire;
    if (wire.remaining() < HEADER_BYTES) {
      return null;
    }
    int recordBytes = HEADER_BYTES + wire.getChar(wire.position() + RecordFormat.LENGTH_OFFSET);
    if (recordBytes > MAX_RECORD_BYTES || recordBytes <= HEADER_BYTES + TAG_BYTES) {
      throw TransportException.createProtocolError(
          "A TLS record has the invalid length " + recordBytes);
    } else if (wire.remaining() < recordBytes) {
      return null;
    }
    byte[] record = buffers.ciphertext;
    byte[] content = buffers.plaintext;
    wire.get(record, 0, recordBytes);
    int typeIndex;
    try {
      initializeCipher(Cipher.DECRYPT_MODE, record);
      typeIndex = cipher.doFinal(record, HEADER_BYTES, recordBytes - HEADER_BYTES, content, 0) - 1;
    } catch (GeneralSecurityException e) {
      throw new IOException("A TLS record failed its authentication", e);
    }
    while (typeIndex > 0 && content[typeIndex] == 0) {
      typeIndex--;
    }
    if (content[typeIndex] == ContentType.application_data) {
      return buffers.plaintextView.clear().limit(typeIndex);
    } else if (content[typeIndex] == ContentType.handshake
        && typeIndex == KEY_UPDATE.length
        && content[0] == HandshakeType.key_update) {
      // Nodes never ask for an update in return.
      updateKey();
      return buffers.plaintextView.limit(0);
    }
    throw new IOException("Unexpected TLS record of content type " + content[typeIndex]);
  }

  private void encryptContent(short contentType, byte[] content, int byteCount, IoBuffers buffers)
      throws IOException {
    byte[] record = buffers.ciphertext;
    int fragmentBytes = byteCount + 1 + TAG_BYTES;
    content[byteCount] = (byte) contentType;
    ByteBuffer.wrap(record)
        .put((byte) ContentType.application_data)
        .putShort(LEGACY_VERSION)
        .putShort((short) fragmentBytes);
    try {
      initializeCipher(Cipher.ENCRYPT_MODE, record);
      cipher.doFinal(content, 0, byteCount + 1, record, HEADER_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IOException("Cannot encrypt a TLS record", e);
    }
    buffers.wire.put(record, 0, HEADER_BYTES + fragmentBytes);
  }

  private void initializeCipher(int mode, byte[] record) throws GeneralSecurityException {
    byte[] nonce = initialNonce.clone();
    long remainingBits = sequenceNumber++;
    for (int index = NONCE_BYTES - 1; remainingBits != 0; index--) {
      nonce[index] ^= (byte) remainingBits;
      remainingBits >>>= Byte.SIZE;
    }
    cipher.init(mode, key, new GCMParameterSpec(Byte.SIZE * TAG_BYTES, nonce));
    cipher.updateAAD(record, 0, HEADER_BYTES);
  }

  private void updateKey() throws IOException {
    TlsSecret previousSecret = trafficSecret;
    trafficSecret = expandSecret("traffic upd", SECRET_BYTES);
    previousSecret.destroy();
    deriveKey();
  }

  private void deriveKey() throws IOException {
    key = new SecretKeySpec(expandSecret("key", KEY_BYTES).extract(), "AES");
    initialNonce = expandSecret("iv", NONCE_BYTES).extract();
    sequenceNumber = 0;
  }

  private TlsSecret expandSecret(String label, int byteCount) throws IOException {
    return TlsCryptoUtils.hkdfExpandLabel(
        trafficSecret, CryptoHashAlgorithm.sha256, label, TlsUtils.EMPTY_BYTES, byteCount);
  }
}
