package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.ByteSource;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class S3OutageTest {
  private static final InputFile FILE = new InputFile("s3://bucket/part", 4, "tag");

  @Test
  void rejectsABucketWhileItsRequestsTimeOut() throws Exception {
    InputStores stores;
    try (var server = new ServerSocket(0, 5, InetAddress.getByName("127.0.0.1"))) {
      stores =
          InputStores.createUnrestricted(
              Map.of(
                  "AWS_ENDPOINT_URL", "http://127.0.0.1:" + server.getLocalPort(),
                  "AWS_ACCESS_KEY_ID", "test-key",
                  "AWS_SECRET_ACCESS_KEY", "test-secret",
                  "AWS_MAX_ATTEMPTS", "1"));
      try (ByteSource source = stores.openFile(FILE)) {
        assertThatThrownBy(() -> source.readBytes(0, ByteBuffer.allocate(4)))
            .isInstanceOf(SocketTimeoutException.class);
      }

      assertThatThrownBy(() -> stores.openFile(FILE))
          .hasMessageContaining("s3://bucket does not respond");
      stores.openFile(new InputFile("s3://other/part", 4, "tag")).close();
    }
    while (catchThrowable(() -> stores.openFile(FILE).close()) != null) {
      Thread.sleep(10);
    }
  }
}
