package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.InputShape;
import io.airlift.compress.v3.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressedTextTest {
  private static final String TEXT =
      new SplittableRandom(1)
          .longs(30_000)
          .mapToObj(id -> id + ",7,0.5\n")
          .collect(Collectors.joining());

  private static byte[] compressTexts(String codec, String... texts) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (String text : texts) {
      try (OutputStream output =
          codec.equals("gzip") ? new GZIPOutputStream(bytes) : new ZstdOutputStream(bytes)) {
        output.write(text.getBytes(StandardCharsets.UTF_8));
      }
    }
    return bytes.toByteArray();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd"})
  void readsConcatenatedFramesOnceAtAnySplitSize(String codec) throws IOException {
    MemoryInput input =
        new MemoryInput(
            InputShape.EDGES,
            compressTexts(codec, ""),
            compressTexts(codec, "\ufeff1,2", "", ",3\n", TEXT, "4,5,6"));
    assertThat(input.readRows(input.inspectInput(), 10_000))
        .isEqualTo(MemoryInput.createEdges("1,2,3\n" + TEXT + "4,5,6").readRows());
    assertThat(
            new MemoryInput(
                    InputShape.EDGES,
                    compressTexts(codec, Collections.nCopies(500, "1,2\n").toArray(String[]::new)))
                .readRows())
        .hasSize(500);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd"})
  void reportsTruncationAndLineNumbers(String codec) throws IOException {
    byte[] bytes = compressTexts(codec, TEXT, TEXT);
    for (int length : new int[] {5, 1000, bytes.length / 2 + 3, bytes.length - 1}) {
      MemoryInput input = new MemoryInput(InputShape.EDGES, Arrays.copyOf(bytes, length));
      input.assertRefused(ErrorCode.INPUT_MALFORMED, "truncated");
      assertThatThrownBy(input::readRows).hasMessageNotContaining("null");
    }
    bytes[bytes.length / 2] ^= 1;
    new MemoryInput(InputShape.EDGES, bytes).assertRefused(ErrorCode.INPUT_MALFORMED, "corrupt");
    new MemoryInput(InputShape.EDGES, compressTexts(codec, TEXT + "1,2,x\n"))
        .assertRefused(ErrorCode.INPUT_MALFORMED, "line 30001:");
  }

  @Test
  void limitsExpansion() throws IOException {
    byte[] mebibyte = compressTexts("zstd", ("1,2" + " ".repeat(16_380) + "\n").repeat(64));
    ByteArrayOutputStream frames = new ByteArrayOutputStream();
    for (int index = 0; index < 256; index++) {
      frames.write(mebibyte);
    }
    assertThat(new MemoryInput(InputShape.EDGES, frames.toByteArray()).readRows())
        .hasSize(256 * 64);
    frames.write(compressTexts("zstd", "\n"));
    new MemoryInput(InputShape.EDGES, frames.toByteArray())
        .assertRefused(ErrorCode.INPUT_LIMIT_EXCEEDED, "268435456 bytes");
  }

  @Test
  void limitsTheZstdWindow() {
    byte[] frame = {
      0x28,
      (byte) 0xb5,
      0x2f,
      (byte) 0xfd,
      0,
      (23 - 10) << 3,
      (4 << 3) | 1,
      0,
      0,
      '1',
      ',',
      '2',
      '\n'
    };
    assertThat(new MemoryInput(InputShape.EDGES, frame).readRows())
        .containsExactly(List.of(1L, 2L));
    frame[5] = (24 - 10) << 3;
    new MemoryInput(InputShape.EDGES, frame)
        .assertRefused(ErrorCode.INPUT_LIMIT_EXCEEDED, "--long");
  }

  @Test
  void readsOrRefusesMutatedFiles() throws IOException {
    String text = TEXT.substring(0, TEXT.indexOf('\n', 300));
    assertThat(
            MutationFuzzer.countRefusals(
                InputShape.EDGES,
                List.of(
                    compressTexts("gzip", text),
                    compressTexts("zstd", text),
                    text.getBytes(StandardCharsets.UTF_8))))
        .isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 65_524, 10 << 20})
  void skipsSkippableZstdFramesOfAnySize(int byteCount) throws IOException {
    byte[] skippableFrame =
        ByteBuffer.allocate(8 + byteCount)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(0x184d2a5f)
            .putInt(byteCount)
            .array();
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    content.write(skippableFrame);
    for (String text : List.of("1,2\n", "3,4\n")) {
      content.write(compressTexts("zstd", text));
      content.write(skippableFrame);
    }

    assertThat(new MemoryInput(InputShape.EDGES, content.toByteArray()).readRows())
        .containsExactly(List.of(1L, 2L), List.of(3L, 4L));
    new MemoryInput(InputShape.EDGES, Arrays.copyOf(content.toByteArray(), content.size() - 1))
        .assertRefused(ErrorCode.INPUT_MALFORMED, "zstd");
  }
}
