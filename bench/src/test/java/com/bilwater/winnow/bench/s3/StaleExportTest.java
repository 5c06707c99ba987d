package com.bilwater.winnow.bench.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.formats.source.Payload;
import com.bilwater.winnow.formats.source.S3ObjectWriter;
import com.bilwater.winnow.formats.source.S3OutputStore;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.ObjectUpload;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.server.worker.result.ObjectExporter;
import com.bilwater.winnow.server.worker.result.ObjectReplacement;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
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
    assertNoLateDeletion(method);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void deletionThatArrivesAfterTheUploadHasEndedHasNoEffect() throws IOException {
    try (MockS3Server server = new MockS3Server()) {
      Function<String, S3ObjectWriter> opener = createOpener(server);
      writeResult(opener, "old");
      String uploadId = opener.apply(PRIMARY).createUpload("text/csv", "own", "own");
      AtomicBoolean replaced = new AtomicBoolean();
      Runnable laterJob =
          () -> {
            if (!replaced.getAndSet(true)) {
              server.getOpenUploadIds().clear();
              writeResult(opener, "later");
            }
          };
      server.setFaultSelector(
          exchange -> {
            if (exchange.getRequestMethod().equals("DELETE")) {
              laterJob.run();
            }
            return MockS3Server.Fault.NONE;
          });

      prepareCompletion(opener, uploadId, getEntityTag(opener.apply(PRIMARY)));
      // An export that sends no deletion is also correct here.
      laterJob.run();

      assertThat(opener.apply(COMPONENTS).findObject()).isPresent();
    }
  }

  @Test
  void attemptWithAnOpenUploadSparesATableThatWasReplacedDuringItsPause() throws IOException {
    try (MockS3Server server = new MockS3Server()) {
      Function<String, S3ObjectWriter> opener = createOpener(server);
      writeResult(opener, "old");
      String uploadId = opener.apply(PRIMARY).createUpload("text/csv", "own", "own");
      AtomicBoolean replaced = new AtomicBoolean();
      server.setFaultSelector(
          exchange -> {
            if (MockS3Server.getParameter(exchange, "uploadId").equals(uploadId)
                && !replaced.getAndSet(true)) {
              writeResult(opener, "later");
            }
            return MockS3Server.Fault.IGNORED_PRECONDITION;
          });

      prepareCompletion(opener, uploadId, getEntityTag(opener.apply(PRIMARY)));

      assertThat(replaced).isTrue();
      assertThat(opener.apply(COMPONENTS).findObject()).isPresent();
    }
  }

  @Test
  void cleanupReportsARejectionAndThenDeletesTheUploadAndTheExtraTable() throws IOException {
    try (MockS3Server server = new MockS3Server()) {
      Function<String, S3ObjectWriter> opener = createOpener(server);
      writeResult(opener, "own");
      opener.apply(PRIMARY).putObject("text/csv", "old");
      var upload =
          new ObjectUpload(opener.apply(PRIMARY).createUpload("text/csv", "own", "own,extra"), "");
      var request =
          new TaskMessage.CleanUpExport(
              PRIMARY,
              Map.of("result", upload),
              new ObjectOperation.DeleteExtraTables(
                  "own",
                  "own,extra",
                  List.of(new ObjectOperation.ExtraTable(COMPONENTS, "extra", false)),
                  Map.of(COMPONENTS, new ObjectUpload("completed", "", "", null))));
      ObjectReplacement replacement = new ObjectReplacement(PRIMARY, opener);

      server.setFaultSelector(_ -> MockS3Server.Fault.ACCESS_DENIED);
      assertThatThrownBy(() -> replacement.cleanUpExport(request))
          .hasMessageContaining("AccessDenied");
      server.setFaultSelector(_ -> MockS3Server.Fault.NONE);
      replacement.cleanUpExport(request);

      assertThat(server.getOpenUploadIds()).isEmpty();
      assertThat(opener.apply(COMPONENTS).findObject()).isEmpty();
      assertThat(opener.apply(PRIMARY).findObject()).isPresent();
    }
  }

  private static void assertNoLateDeletion(String method) throws IOException {
    try (MockS3Server server = new MockS3Server()) {
      Function<String, S3ObjectWriter> opener = createOpener(server);
      writeResult(opener, "old");
      String entityTag = getEntityTag(opener.apply(PRIMARY));
      String uploadId = opener.apply(PRIMARY).createUpload("text/csv", "own", "own");
      AtomicBoolean uploadEnded = new AtomicBoolean();
      server.setFaultSelector(
          exchange -> {
            if (exchange.getRequestMethod().equals(method) && !uploadEnded.getAndSet(true)) {
              server.getOpenUploadIds().clear();
              return MockS3Server.Fault.SLOW_DOWN;
            }
            return MockS3Server.Fault.NONE;
          });

      prepareCompletion(opener, uploadId, entityTag);

      assertThat(uploadEnded.get()).isEqualTo(!method.equals("none"));
      assertThat(opener.apply(COMPONENTS).findObject().isPresent()).isEqualTo(uploadEnded.get());
    }
  }

  private static Function<String, S3ObjectWriter> createOpener(MockS3Server server) {
    S3OutputStore store = new S3OutputStore(List.of("s3://"), server.getEnvironment());
    return location -> store.openObject(location, () -> {});
  }

  /** Every result has an equal extra table. */
  private static void writeResult(Function<String, S3ObjectWriter> opener, String primaryDigest) {
    for (String location : List.of(COMPONENTS, PRIMARY)) {
      S3ObjectWriter writer = opener.apply(location);
      String digest = location.equals(PRIMARY) ? primaryDigest : "extra";
      String uploadId = writer.createUpload("text/csv", digest, primaryDigest + ",extra");
      writer.uploadPart(
          uploadId,
          1,
          Payload.measureContent(sink -> sink.write(digest.getBytes(StandardCharsets.UTF_8))));
      writer.completeUpload(uploadId, new long[] {digest.length()}, _ -> true);
    }
  }

  private static String getEntityTag(S3ObjectWriter writer) {
    return writer.findObject().map(S3ObjectWriter.StoredObject::entityTag).orElse("");
  }

  private static void prepareCompletion(
      Function<String, S3ObjectWriter> opener, String uploadId, String previousEntityTag) {
    new ObjectExporter(PRIMARY, opener, null, null, 0)
        .executeOperation(
            new ObjectOperation.PrepareCompletion(
                PRIMARY,
                uploadId,
                "own",
                "own",
                new ObjectUpload(uploadId, previousEntityTag),
                false,
                List.of(new ObjectOperation.ExtraTable(COMPONENTS, null, false))));
  }
}
