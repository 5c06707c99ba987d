package com.bilwater.winnow.systemtest.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.mocks3.MockS3Server.Fault;
import com.bilwater.winnow.protocol.message.ExportDescriptor;
import com.bilwater.winnow.protocol.message.ExportUpload;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.ObjectOperation.UploadState;
import com.bilwater.winnow.server.worker.export.ExportCleanup;
import com.bilwater.winnow.server.worker.export.ObjectExporter;
import com.bilwater.winnow.stores.s3.Payload;
import com.bilwater.winnow.stores.s3.S3ObjectWriter;
import com.bilwater.winnow.stores.s3.S3OutputStore;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The workers' operations on the key of the export "old", on a server that ignores conditions. All
 * results have equal bytes and entity tags, so only the export ids distinguish them.
 */
class ExportCleanupTest {
  private static final String BUCKET = "s3://bucket/";
  private static final String PRIMARY = BUCKET + "forest.csv";
  private static final String COPY = BUCKET + "forest.components.csv";
  private static final String MANIFEST_KEY = "_MANIFEST.json";

  @AutoClose private MockS3Server server;
  private S3OutputStore store;

  /** An export that has the parts of all its uploads. */
  private final class Export {
    final ExportDescriptor descriptor;
    final Map<String, ExportUpload> uploadsByLocation = new HashMap<>();
    final String immutableLocation;

    Export(String exportId) {
      descriptor =
          new ExportDescriptor(
              PRIMARY,
              exportId,
              List.of(
                  new ExportDescriptor.Table("result", "0a"),
                  new ExportDescriptor.Table("components", "0b")));
      immutableLocation = descriptor.formatImmutableLocation("components");
      for (String location : List.of(immutableLocation, PRIMARY, COPY)) {
        ExportUpload upload = openUpload(location, 1, null);
        openObject(location)
            .uploadPart(
                upload.uploadId(), 1, Payload.measureContent(sink -> sink.write(new byte[1])));
        uploadsByLocation.put(location, upload);
      }
    }

    ExportUpload openUpload(String location, int partCount, ExportUpload loggedUpload) {
      var operation =
          new ObjectOperation.OpenUpload(
              descriptor, location.equals(PRIMARY) ? "0a" : "0b", partCount, loggedUpload);
      return RecordCodec.decode(UploadState.class, executeOperation(location, operation)).upload();
    }

    void completeUpload(String location) {
      executeOperation(
          location,
          new ObjectOperation.CompleteUpload(
              descriptor, uploadsByLocation.get(location), new long[] {1}));
    }

    void commitExport() {
      completeUpload(immutableLocation);
      completeUpload(PRIMARY);
    }

    void deleteReplacedObjects() {
      executeOperation(
          PRIMARY,
          new ObjectOperation.DeleteReplacedObjects(descriptor, uploadsByLocation.get(PRIMARY)));
    }

    void finishExport() {
      commitExport();
      completeUpload(COPY);
      deleteReplacedObjects();
    }

    void endUploads() {
      new ExportCleanup(descriptor, ExportCleanupTest.this::openObject)
          .endUploads(uploadsByLocation);
    }
  }

  @BeforeEach
  void writeOldResult() throws IOException {
    server = new MockS3Server();
    server.setConditionsIgnored(true);
    store = new S3OutputStore(List.of("s3://"), server.getEnvironment());
    new Export("old").finishExport();
  }

  @Test
  void abortsBeforeTheCommit() {
    Export export = new Export("new");
    export.completeUpload(export.immutableLocation);
    server.setFaultSelector(_ -> Fault.ACCESS_DENIED);
    assertThatThrownBy(export::endUploads).hasMessageContaining("AccessDenied");
    server.setFaultSelector(_ -> Fault.NONE);

    export.endUploads();

    assertThatThrownBy(() -> export.completeUpload(PRIMARY))
        .hasMessageContaining("ended its upload");
    assertOnlyResult("old");
  }

  @Test
  void completesAfterTheCommit() {
    Export export = new Export("new");
    export.commitExport();
    writeManifest("0c");

    export.endUploads();

    assertOnlyResult("new");
  }

  @Test
  void completesAfterACommitThatArrivesJustBeforeTheAbort() {
    Export export = new Export("new");
    export.completeUpload(export.immutableLocation);
    AtomicBoolean committed = new AtomicBoolean();
    server.setFaultSelector(
        exchange -> {
          if (exchange.getRequestMethod().equals("DELETE") && !committed.getAndSet(true)) {
            export.completeUpload(PRIMARY);
          }
          return Fault.NONE;
        });

    export.endUploads();

    assertOnlyResult("new");
  }

  /** The catalog's backup was taken before the primary upload was logged. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cleanupOfARestoredLeaseKeepsTheTableOfItsCommit(boolean commitDelayed) {
    Export export = new Export("new");
    export.completeUpload(export.immutableLocation);
    if (!commitDelayed) {
      export.completeUpload(PRIMARY);
    }

    Map<String, ExportUpload> restoredUploads = new HashMap<>(export.uploadsByLocation);
    restoredUploads.remove(PRIMARY);
    new ExportCleanup(export.descriptor, this::openObject).endUploads(restoredUploads);
    if (commitDelayed) {
      export.completeUpload(PRIMARY);
    }

    assertThat(getExportId(PRIMARY)).isEqualTo("new");
    assertThat(openObject(export.immutableLocation).findObject()).isPresent();
    assertThat(getExportId(COPY)).isEqualTo(commitDelayed ? "old" : "new");
    assertThat(server.getOpenUploadIds()).isEmpty();
  }

  /** The upload ends during the attempt's first request with {@code method} for the manifest. */
  @ParameterizedTest
  @ValueSource(strings = {"HEAD", "DELETE"})
  void attemptDeletesNoManifestOnceItsUploadHasEnded(String method) {
    Export export = new Export("new");
    writeManifest("0c");
    AtomicBoolean uploadEnded = new AtomicBoolean();
    server.setFaultSelector(
        exchange -> {
          if (exchange.getRequestMethod().equals(method) && !uploadEnded.getAndSet(true)) {
            server.getOpenUploadIds().clear();
            return Fault.SLOW_DOWN;
          }
          return Fault.NONE;
        });

    assertThatThrownBy(() -> export.completeUpload(PRIMARY))
        .hasMessageContaining("ended its upload");

    assertThat(server.findObject(MANIFEST_KEY)).isPresent();
  }

  @Test
  void attemptWithAnOpenUploadKeepsAManifestThatWasReplacedDuringItsPause() {
    Export export = new Export("new");
    export.completeUpload(export.immutableLocation);
    writeManifest("0c");
    server.setFaultSelector(
        exchange -> {
          if (!MockS3Server.getParameter(exchange, "uploadId").isEmpty()
              && server.findObject(MANIFEST_KEY).isPresent()) {
            writeManifest("0a");
          }
          return Fault.NONE;
        });

    export.completeUpload(PRIMARY);

    assertThat(server.findObject(MANIFEST_KEY)).isPresent();
  }

  @Test
  void rewritesACopyThatLacksAPart() {
    Export export = new Export("new");
    export.commitExport();
    openObject(COPY).abortUpload(export.uploadsByLocation.get(COPY).uploadId());
    ExportUpload upload = export.openUpload(COPY, 2, null);
    openObject(COPY)
        .uploadPart(
            upload.uploadId(), 1, Payload.measureContent(sink -> sink.write(new byte[] {1})));
    export.uploadsByLocation.put(COPY, upload);

    export.endUploads();

    assertOnlyResult("new");
    assertThat(server.getOpenUploadIds()).doesNotContain(upload.uploadId());
    assertThat(server.findObject("forest.components.csv")).contains(new byte[] {0});
  }

  @Test
  void rewritesNoCopyOfAnotherWriter() {
    Export export = new Export("new");
    export.commitExport();
    server.getOpenUploadIds().clear();
    server.putObject("forest.components.csv", new byte[2]);

    export.endUploads();

    assertThat(server.findObject("forest.components.csv")).contains(new byte[2]);
  }

  @Test
  void truncatedMetadataNeitherFailsAnExportNorDeletesItsTable() {
    server.setFaultSelector(
        exchange ->
            exchange.getRequestMethod().equals("HEAD") ? Fault.TRUNCATED_HEADERS : Fault.NONE);
    Export export = new Export("new");
    export.commitExport();

    export.endUploads();

    assertOnlyResult("new");
  }

  @Test
  void throttlingWithStatus400IsNoDeniedAccess() {
    Export export = new Export("new");
    writeManifest("0c");
    AtomicInteger requestCount = new AtomicInteger();
    server.setFaultSelector(
        exchange ->
            exchange.getRequestURI().getPath().endsWith(MANIFEST_KEY)
                    && requestCount.incrementAndGet() <= 2
                ? Fault.THROTTLING
                : Fault.NONE);

    export.commitExport();

    assertThat(server.findObject(MANIFEST_KEY)).isEmpty();
  }

  @Test
  void workerWithRevokedCredentialsLeavesTheDeletionsToAnother() {
    Export export = new Export("new");
    export.commitExport();
    server.setFaultSelector(_ -> Fault.ACCESS_DENIED);

    assertThatThrownBy(export::deleteReplacedObjects).hasMessageContaining("AccessDenied");
  }

  @Test
  void replacesNoTableOfAResultWithAnotherOutput() {
    var onCopy =
        new ExportDescriptor(COPY, "other", List.of(new ExportDescriptor.Table("result", "0c")));
    var operation = new ObjectOperation.OpenUpload(onCopy, "0c", 1, null);
    assertThatThrownBy(() -> executeOperation(COPY, operation))
        .hasMessageContaining("whose output is " + PRIMARY);

    server.deleteObject("forest.csv");
    executeOperation(COPY, operation);

    server.putObject(
        "forest.components.csv",
        new byte[1],
        Map.of("winnow-digest", "0c", "winnow-result-digests", "0c"));
    assertThatThrownBy(() -> new Export("new")).hasMessageContaining("whose output is " + COPY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void staleRequestsAndAttemptsLeaveALaterResultIntact(boolean committed) {
    Export stale = new Export("stale");
    server.setFaultSelector(_ -> Fault.DUPLICATED_REQUEST);
    if (committed) {
      stale.finishExport();
    }
    stale.endUploads();
    server.setFaultSelector(_ -> Fault.NONE);
    new Export("later").finishExport();
    writeManifest("0c");

    Random random = new Random(1);
    int requestCount = 0;
    while (server.applyDelayedRequest(random)) {
      requestCount++;
    }
    stale.endUploads();
    assertThatThrownBy(() -> stale.completeUpload(PRIMARY)).hasMessageContaining("Another writer");
    if (committed) {
      stale.deleteReplacedObjects();
    }

    assertThat(requestCount).isGreaterThanOrEqualTo(4);
    assertThat(server.findObject(MANIFEST_KEY)).isPresent();
    server.deleteObject(MANIFEST_KEY);
    assertOnlyResult("later");
  }

  @Test
  void equalResultOfAnotherClusterIsAReplacement() {
    Export export = new Export("new");
    new Export("other").finishExport();

    assertThatThrownBy(export::commitExport).hasMessageContaining("Another writer");
    assertThatThrownBy(() -> export.openUpload(PRIMARY, 1, export.uploadsByLocation.get(PRIMARY)))
        .hasMessageContaining("Another writer");
    export.endUploads();

    assertOnlyResult("other");
  }

  @Test
  void replacesALateCopyOfAnotherCluster() {
    Export other = new Export("other");
    other.commitExport();
    Export export = new Export("new");
    other.completeUpload(COPY);
    other.deleteReplacedObjects();

    export.finishExport();

    assertOnlyResult("new");
  }

  @Test
  void deniedDeletionOfAReplacedTableFailsNoExport() {
    Export export = new Export("new");
    server.setFaultSelector(
        exchange ->
            exchange.getRequestMethod().equals("DELETE") ? Fault.ACCESS_DENIED : Fault.NONE);

    export.finishExport();

    assertThat(getExportId(COPY)).isEqualTo("new");
    assertThat(server.listKeys("_winnow/")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0a", "0c"})
  void commitDeletesOnlyAManifestThatContradictsIt(String listedDigest) {
    writeManifest(listedDigest);

    new Export("new").commitExport();

    assertThat(server.findObject(MANIFEST_KEY).isPresent()).isEqualTo(listedDigest.equals("0a"));
  }

  @Test
  void onlyAbortsTheUploadsOfAnEarlierRelease() {
    server.putObject("forest.csv", new byte[1], Map.of("winnow-digest", "0a"));
    List<String> keys = server.listKeys("");

    new Export("").endUploads();

    assertThat(server.listKeys("")).isEqualTo(keys);
    assertThat(getExportId(COPY)).isEqualTo("old");
    assertThat(server.getOpenUploadIds()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "An upload that was never logged cannot be told from that of another writer",
      withExceptions = AssertionError.class)
  void cleanupAbortsAnUploadWhoseCreationResponseWasLost() {
    AtomicBoolean lost = new AtomicBoolean();
    server.setFaultSelector(
        exchange ->
            isCreation(exchange) && !lost.getAndSet(true) ? Fault.LOST_RESPONSE : Fault.NONE);

    new Export("new").endUploads();

    assertThat(server.getOpenUploadIds()).isEmpty();
  }

  private static boolean isCreation(HttpExchange exchange) {
    return exchange.getRequestMethod().equals("POST")
        && MockS3Server.getParameter(exchange, "uploadId").isEmpty();
  }

  private void writeManifest(String digest) {
    server.putObject(
        MANIFEST_KEY,
        "{\"jobs\": [{\"file\": \"forest.csv\", \"digest\": \"%s\"}]}"
            .formatted(digest)
            .getBytes(UTF_8));
  }

  private void assertOnlyResult(String exportId) {
    assertThat(server.listKeys(""))
        .containsExactly(
            "_winnow/forest/" + exportId + "/components.csv", "forest.components.csv", "forest.csv")
        .allMatch(key -> getExportId(BUCKET + key).equals(exportId));
    assertThat(server.getOpenUploadIds()).isEmpty();
  }

  private String getExportId(String location) {
    return openObject(location).findObject().orElseThrow().metadata().exportId();
  }

  private byte[] executeOperation(String location, ObjectOperation operation) {
    return new ObjectExporter(location, this::openObject, null, null, 0)
        .executeOperation(operation);
  }

  private S3ObjectWriter openObject(String location) {
    return store.openObject(location, () -> {});
  }
}
