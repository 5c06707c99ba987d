package com.bilwater.winnow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.job.InputFile;
import com.bilwater.winnow.core.job.LocalInputFiles;
import com.bilwater.winnow.protocol.api.UploadChunk;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChunkUploaderTest {
  /** More than the socket buffers hold. */
  private static final int CHUNK_BYTES = 32 << 20;

  @TempDir Path directory;

  @Test
  void closesARequestThatTheWorkerDoesNotRead() throws Exception {
    ClusterCredentials.generate(directory);
    ChunkUploader uploader =
        new ChunkUploader(new HttpTransport(ClientCredentials.load(directory), false));
    InputFile file =
        LocalInputFiles.describeFile(
            Files.write(directory.resolve("input.csv"), new byte[CHUNK_BYTES]));
    UploadOffer offer = new UploadOffer(List.of(file), List.of(), true);
    try (ServerSocket worker = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      UploadChunk chunk =
          new UploadChunk(
              file.location(), 0, CHUNK_BYTES, "http://127.0.0.1:" + worker.getLocalPort());

      assertThatThrownBy(() -> uploader.uploadChunks(List.of(chunk), offer, 300))
          .isInstanceOf(SocketTimeoutException.class);

      try (Socket request = worker.accept()) {
        assertThat(request.getInputStream().transferTo(OutputStream.nullOutputStream()))
            .isLessThan(CHUNK_BYTES);
      }
    }
  }
}
