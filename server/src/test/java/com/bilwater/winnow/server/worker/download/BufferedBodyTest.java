package com.bilwater.winnow.server.worker.download;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BufferedBodyTest {
  @ParameterizedTest
  @CsvSource({"0, -1", "4, -1", "5, 5", "9, 5"})
  void announcesTheLengthOnlyOfABodyThatFits(int bufferBytes, long expectedByteCount)
      throws IOException {
    List<Long> announcedByteCounts = new ArrayList<>();
    ByteArrayOutputStream response = new ByteArrayOutputStream();
    BufferedBody body =
        new BufferedBody(
            new byte[bufferBytes],
            byteCount -> {
              announcedByteCounts.add(byteCount);
              return response;
            });
    body.write(new byte[] {0, 1, 2, 3}, 1, 3);
    body.write(new byte[] {4, 5});
    body.finishBody();

    assertThat(announcedByteCounts).containsExactly(expectedByteCount);
    assertThat(response.toByteArray()).containsExactly(1, 2, 3, 4, 5);
  }
}
