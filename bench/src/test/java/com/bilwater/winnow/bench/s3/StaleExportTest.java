package com.bilwater.winnow.bench.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.formats.source.Payload;
import com.bilwater.winnow.formats.source.S3ObjectWriter;
import com.bilwater.winnow.formats.source.S3OutputStore;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.server.worker.result.ObjectExporter;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class StaleExportTest {
  private static final String PRIMARY = "s3://bucket/forest.csv";
  private static final String COMPONENTS = "s3://bucket/forest.components.csv";

  /** The upload ends during the attempt's first request with {@code method}. */
  @ParameterizedTest
  @ValueSource(strings = {"HEAD", "DELETE", "none"})
  void attemptDeletesNothingOnceItsUploadHasEnded(String method) throws IOException {
    assertNoLateDeletion(method, MockS3Server.Fault.SLOW_DOWN);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void deletionThatArrivesAfterTheUploadHasEndedHasNoEffect() throws IOException {
    assertNoLateDeletion("DELETE", MockS3Server.Fault.NONE);
  }

  private static void assertNoLateDeletion(String method, MockS3Server.Fault fault)
      throws IOException {
    try (MockS3Server server = new MockS3Server()) {
      S3OutputStore store = new S3OutputStore(List.of("s3://"), server.getEnvironment());
      Function<String, S3ObjectWriter> opener = location -> store.openObject(location, () -> {});
      S3ObjectWriter components = opener.apply(COMPONENTS);
      String componentsId = components.createUpload("text/csv", "extra", "other,extra");
      components.uploadPart(
          componentsId, 1, Payload.measureContent(sink -> sink.write(new byte[1])));
      components.completeUpload(componentsId, new long[] {1}, "");
      String uploadId = opener.apply(PRIMARY).createUpload("text/csv", "own", "own");
      AtomicBoolean uploadEnded = new AtomicBoolean();
      server.setFaultSelector(
          exchange -> {
            if (exchange.getRequestMethod().equals(method) && !uploadEnded.getAndSet(true)) {
              server.getOpenUploadIds().clear();
              return fault;
            }
            return MockS3Server.Fault.NONE;
          });

      new ObjectExporter(PRIMARY, opener, null, null, 0)
          .executeOperation(
              new ObjectOperation.PrepareCompletion(
                  PRIMARY,
                  uploadId,
                  "own",
                  "",
                  false,
                  List.of(new ObjectOperation.ExtraTable(COMPONENTS, null, false))));

      assertThat(uploadEnded.get()).isEqualTo(!method.equals("none"));
      assertThat(components.findObject().isPresent()).isEqualTo(uploadEnded.get());
    }
  }
}
