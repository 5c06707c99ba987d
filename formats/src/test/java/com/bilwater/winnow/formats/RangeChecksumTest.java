package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.stores.source.BufferSource;
import com.bilwater.winnow.stores.source.ByteRange;
import com.bilwater.winnow.stores.source.RangeChecksum;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import java.util.zip.CRC32C;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeChecksumTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1000, 300_000})
  void addsUpToTheFilesChecksumAfterAnyReads(int byteCount) throws IOException {
    Random random = new Random(byteCount);
    byte[] content = new byte[byteCount];
    random.nextBytes(content);
    InputFile file = new InputFile("part", byteCount, "");
    long[] offsets = random.longs(5, 0, byteCount + 1).sorted().toArray();
    offsets[0] = 0;
    offsets[4] = byteCount;

    int sum = 0;
    for (int index = 0; index < 4; index++) {
      var checksum =
          new RangeChecksum(
              file,
              new BufferSource(ByteBuffer.wrap(content)),
              new ByteRange(offsets[index], offsets[index + 1]));
      for (int readCount = 10 * index; readCount > 0 && byteCount > 0; readCount--) {
        ByteBuffer target = ByteBuffer.allocate(4 + random.nextInt(1 + byteCount / 8)).position(3);
        checksum.getSource().readBytes(random.nextInt(byteCount), target);
      }
      sum ^= checksum.finishTerm();
    }
    CRC32C expected = new CRC32C();
    expected.update(content);
    assertThat(sum).isEqualTo((int) expected.getValue());
  }

  /** A stored gzip member ends with the CRC-32 of its data, which cancels that CRC of the file. */
  @Test
  void distinguishesUncompressedGzipFilesOfEqualSize() throws IOException {
    assertThat(computeGzipChecksum("1,2,100\n")).isNotEqualTo(computeGzipChecksum("1,2,200\n"));
  }

  private static int computeGzipChecksum(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var output =
        new GZIPOutputStream(bytes) {
          {
            def.setLevel(Deflater.NO_COMPRESSION);
          }
        }) {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
    return RangeChecksum.computeChecksum(
        _ -> new BufferSource(ByteBuffer.wrap(bytes.toByteArray())),
        new InputFile("part.csv.gz", bytes.size(), ""));
  }
}
