package com.bilwater.winnow.client.download;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.result.DigestSink;
import com.bilwater.winnow.core.result.PageStream;
import com.bilwater.winnow.core.result.ResultWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Runs the code of a download on generated data while a large job computes, so that the JIT
 * compiler has finished when the result arrives. See journal/result-path.md.
 */
public final class DownloadWarmUp {
  /** A smaller input has too small a result to repay the CPU time. */
  private static final long MIN_INPUT_BYTES = 64 << 20;

  private static final int PASS_COUNT = 8;
  private static final int PAGE_REPETITIONS = 8;

  /** Enough calls for C2 to compile a method, and with it the intrinsics that it uses. */
  private static final int CALL_COUNT = 20_000;

  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private DownloadWarmUp() {}

  /** Starts the warm-up in the background, at most once per process, if the input is large. */
  public static void startWarmUp(long inputBytes, boolean pageStreamsEnabled, boolean tlsEnabled) {
    if (inputBytes >= MIN_INPUT_BYTES && STARTED.compareAndSet(false, true)) {
      Thread.ofPlatform()
          .daemon()
          .name("winnow-warm-up")
          .start(() -> runWarmUp(pageStreamsEnabled, tlsEnabled));
    }
  }

  static void runWarmUp(boolean pageStreamsEnabled, boolean tlsEnabled) {
    try {
      hashBytes();
      if (pageStreamsEnabled) {
        convertPages();
      }
      if (tlsEnabled) {
        decryptRecords();
      }
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("The download warm-up failed", e);
    }
  }

  private static void hashBytes() {
    DigestSink digest = new DigestSink();
    byte[] bytes = new byte[128];
    for (int index = 0; index < CALL_COUNT; index++) {
      digest.write(bytes, 0, bytes.length);
    }
  }

  private static void convertPages() throws IOException {
    byte[] stream = createPageStream();
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      PageStream.convertToCsv(new ByteArrayInputStream(stream), new DigestSink(), true);
    }
  }

  /** Returns weighted edges in pages of narrow ids and of wide ids. */
  private static byte[] createPageStream() throws IOException {
    List<Column> columns =
        List.of(new Column("id", ColumnType.INT64), new Column("weight", ColumnType.FLOAT64));
    RecordBatch batch = new RecordBatch(Column.getTypes(columns));
    batch.setRowCount(batch.getCapacity());
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    stream.write(PageStream.encodeHeader(columns));
    ResultWriter writer = PageStream.createPageWriter(stream);
    for (int idBits : new int[] {22, 63}) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        batch.getLongs(0)[row] = Hashing.mixBits(row) >>> (Long.SIZE - idBits);
        batch.getDoubles(1)[row] = (row + (Hashing.mixBits(row) & 1)) / 1e3;
      }
      for (int repetition = 0; repetition < PAGE_REPETITIONS; repetition++) {
        writer.writeBatch(batch);
      }
    }
    stream.write(new byte[PageStream.MIN_PADDING_BYTES]);
    return stream.toByteArray();
  }

  /** The JDK uses the CPU's AES-GCM instructions only after thousands of records of any size. */
  private static void decryptRecords() throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    SecretKeySpec key = new SecretKeySpec(new byte[16], "AES");
    GCMParameterSpec parameters = new GCMParameterSpec(128, new byte[12]);
    byte[] header = new byte[5];
    cipher.init(Cipher.ENCRYPT_MODE, key, parameters);
    cipher.updateAAD(header);
    byte[] record = cipher.doFinal(new byte[129]);
    for (int index = 0; index < CALL_COUNT; index++) {
      ByteBuffer bytes = ByteBuffer.wrap(record.clone());
      cipher.init(Cipher.DECRYPT_MODE, key, parameters);
      cipher.updateAAD(header);
      cipher.doFinal(bytes.duplicate(), bytes);
    }
  }
}
