package com.bilwater.winnow.bench.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.formats.source.Payload;
import com.bilwater.winnow.formats.source.S3ObjectWriter;
import com.bilwater.winnow.formats.source.S3OutputStore;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.ObjectOperation.ExtraTable;
import com.bilwater.winnow.protocol.message.ObjectOperation.MissingTables;
import com.bilwater.winnow.protocol.message.ObjectOperation.UploadState;
import com.bilwater.winnow.protocol.message.ObjectUpload;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.server.worker.result.ObjectExporter;
import com.bilwater.winnow.server.worker.result.ObjectReplacement;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An export of the tables "forest" and "extra" meets the objects of other results. */
class ExportOwnershipTest {
  private static final String PRIMARY = "s3://bucket/forest.csv";
  private static final String COMPONENTS = "s3://bucket/forest.components.csv";
  private static final String RESULT_DIGESTS = "forest,extra";

  private MockS3Server server;
  private S3OutputStore store;

  @BeforeEach
  void startServer() throws IOException {
    server = new MockS3Server();
    store = new S3OutputStore(List.of("s3://"), server.getEnvironment());
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void equalPrimaryTableOfAnotherResultIsAReplacement() {
    ObjectUpload upload = openUpload(PRIMARY, "forest", "forest", null);
    writeTable(COMPONENTS, "extra", RESULT_DIGESTS);
    writeTable(PRIMARY, "forest", RESULT_DIGESTS);

    assertReplacementDetected(upload);
  }

  private void assertReplacementDetected(ObjectUpload upload) {
    var preparation =
        new ObjectOperation.PrepareCompletion(
            PRIMARY,
            upload.uploadId(),
            "forest",
            "forest",
            upload,
            false,
            List.of(new ExtraTable(COMPONENTS, null, false)));

    assertThatThrownBy(() -> executeOperation(PRIMARY, preparation))
        .hasMessageContaining("Another writer");
    assertThatThrownBy(() -> openUpload(PRIMARY, "forest", "forest", upload))
        .hasMessageContaining("Another writer");
    assertThat(openObject(COMPONENTS).findObject()).isPresent();
  }

  @Test
  void verificationRestoresNoTableBesideAnEqualPrimaryTableOfAnotherResult() {
    writeTable(COMPONENTS, "other", "forest,other");
    writeTable(PRIMARY, "forest", "forest,other");

    assertThat(listMissingTables("forest")).isEmpty();
  }

  @Test
  void resumedExportRestoresAReplacedTableOnlyIfItOwnsThePrimaryObject() {
    ObjectUpload upload = writeTable(COMPONENTS, "extra", RESULT_DIGESTS);
    writeTable(COMPONENTS, "other", "second,other");
    assertThatThrownBy(() -> openUpload(COMPONENTS, "extra", RESULT_DIGESTS, upload))
        .hasMessageContaining("Another writer");

    writeTable(PRIMARY, "forest", RESULT_DIGESTS);

    assertThat(openUpload(COMPONENTS, "extra", RESULT_DIGESTS, upload)).isNull();
    assertThat(listMissingTables("forest")).containsExactly(COMPONENTS);
  }

  @ParameterizedTest
  @CsvSource({"extra, false", "other, false", "extra, true"})
  void cleanupBesideAPrimaryObjectOfRelease2DeletesOnlyAChangedTable(
      String previousDigest, boolean startedByRelease2) {
    writeTable(COMPONENTS, previousDigest, "");
    writeTable(PRIMARY, "old", "");
    ObjectUpload upload = writeTable(COMPONENTS, "extra", startedByRelease2 ? "" : RESULT_DIGESTS);

    cleanUpExport(
        startedByRelease2
            ? new ObjectUpload(upload.uploadId(), upload.previousEntityTag())
            // With server-side encryption, equal content has different entity tags.
            : new ObjectUpload(upload.uploadId(), "encrypted", upload.previousDigest(), null));

    assertThat(openObject(COMPONENTS).findObject().isPresent())
        .isEqualTo(previousDigest.equals("extra"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cleanupWithoutAPrimaryObjectKeepsTheTableOnlyForAnOpenUpload(boolean uploadOpen) {
    ObjectUpload upload = writeTable(COMPONENTS, "extra", RESULT_DIGESTS);
    if (uploadOpen) {
      openUpload(PRIMARY, "forest", RESULT_DIGESTS, null);
    }

    cleanUpExport(upload);

    assertThat(openObject(COMPONENTS).findObject().isPresent()).isEqualTo(uploadOpen);
  }

  @ParameterizedTest
  @CsvSource({"second, ''", "old, ''", "second, 'forest,extra'"})
  void cleanupKeepsTheEqualTableOfALaterResultOfRelease2(
      String primaryDigest, String tableResultDigests) {
    writeTable(PRIMARY, "old", "");
    ObjectUpload primaryUpload = openUpload(PRIMARY, "forest", tableResultDigests, null);
    ObjectUpload upload = writeTable(COMPONENTS, "extra", tableResultDigests);
    writeTable(PRIMARY, primaryDigest, "");

    cleanUpExport(upload, primaryUpload);

    assertThat(openObject(COMPONENTS).findObject()).isPresent();
  }

  @Test
  void preparationKeepsTheTableOfAPrimaryObjectThatAppearsMeanwhile() {
    writeTable(COMPONENTS, "extra", "first,extra");
    writeTable(PRIMARY, "first", "first,extra");
    ObjectUpload upload = openUpload(PRIMARY, "forest", "forest", null);
    var tables = List.of(new ExtraTable(COMPONENTS, null, false));
    var preparation =
        new ObjectOperation.PrepareCompletion(
            PRIMARY, upload.uploadId(), "forest", "forest", upload, false, tables);
    AtomicBoolean replaced = new AtomicBoolean();
    Function<String, S3ObjectWriter> opener =
        location -> {
          if (location.equals(COMPONENTS) && !replaced.getAndSet(true)) {
            writeTable(PRIMARY, "second", "second,extra");
          }
          return openObject(location);
        };

    new ObjectExporter(PRIMARY, opener, null, null, 0).executeOperation(preparation);

    assertThat(replaced).isTrue();
    assertThat(openObject(COMPONENTS).findObject()).isPresent();
  }

  @Test
  void equalEntityTagOfAnotherResultIsAReplacement() {
    writeTable(PRIMARY, "forest", "forest");
    ObjectUpload completedUpload = writeTable(PRIMARY, "forest", "forest");
    ObjectUpload upload = uploadTable(PRIMARY, "forest", "forest");
    writeTable(COMPONENTS, "extra", RESULT_DIGESTS);
    writeTable(PRIMARY, "forest", RESULT_DIGESTS);
    assertThat(openObject(PRIMARY).findObject().orElseThrow().entityTag())
        .isEqualTo(upload.previousEntityTag());

    assertThatThrownBy(() -> openUpload(PRIMARY, "forest", "forest", completedUpload))
        .hasMessageContaining("Another writer");
    assertThatThrownBy(() -> completeUpload(PRIMARY, "forest", upload))
        .hasMessageContaining("Another writer");
    assertReplacementDetected(upload);
  }

  @Test
  @ExpectedToFail(
      value = "No metadata shows which export of release 2.0.0 wrote a table",
      withExceptions = AssertionError.class)
  void cleanupDeletesAChangedTableOfRelease2() {
    writeTable(COMPONENTS, "other", "");
    writeTable(PRIMARY, "old", "");
    ObjectUpload upload = writeTable(COMPONENTS, "extra", "");

    cleanUpExport(new ObjectUpload(upload.uploadId(), upload.previousEntityTag()));

    assertThat(openObject(COMPONENTS).findObject()).isEmpty();
  }

  @Test
  void cleanupDeletesTheEqualTableOfTwoFailedExports() {
    writeTable(COMPONENTS, "other", "");
    writeTable(PRIMARY, "old", "");
    writeTable(COMPONENTS, "extra", "second,extra");

    cleanUpExport(writeTable(COMPONENTS, "extra", RESULT_DIGESTS));

    assertThat(openObject(COMPONENTS).findObject()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Only a running export restores a table that a concurrent export has deleted",
      withExceptions = AssertionError.class)
  void cleanupLeavesNoPrimaryObjectWithoutItsExtraTable() {
    ObjectUpload upload = writeTable(COMPONENTS, "extra", RESULT_DIGESTS);
    ObjectUpload primaryUpload = writeTable(PRIMARY, "forest", RESULT_DIGESTS);
    openObject(COMPONENTS).deleteObject();

    cleanUpExport(upload, primaryUpload);

    assertThat(openObject(COMPONENTS).findObject().isPresent())
        .isEqualTo(openObject(PRIMARY).findObject().isPresent());
  }

  @ParameterizedTest
  @CsvSource({", extra, false", "extra, extra, true", "extra, other, true"})
  void cleanupAfterSeveralFailedExportsKeepsOnlyTheContentOfRelease2(
      String originalDigest, String intermediateDigest, boolean expectedPresent) {
    if (originalDigest != null) {
      writeTable(COMPONENTS, originalDigest, "");
    }
    writeTable(PRIMARY, "old", "");
    writeTable(COMPONENTS, intermediateDigest, "second," + intermediateDigest);
    writeTable(COMPONENTS, intermediateDigest, "third," + intermediateDigest);

    cleanUpExport(writeTable(COMPONENTS, "extra", RESULT_DIGESTS));

    assertThat(openObject(COMPONENTS).findObject().isPresent()).isEqualTo(expectedPresent);
  }

  @ParameterizedTest
  @CsvSource({"old, ''", "second, ''", "second, 'second,extra'"})
  void cleanupKeepsTheEqualTableOfAResultThatReplacedOneOfRelease2(
      String primaryDigest, String primaryResultDigests) {
    writeTable(COMPONENTS, "other", "");
    writeTable(PRIMARY, "old", "");
    writeTable(COMPONENTS, "extra", primaryDigest + ",extra");
    writeTable(PRIMARY, primaryDigest, primaryResultDigests);

    cleanUpExport(writeTable(COMPONENTS, "extra", RESULT_DIGESTS));

    assertThat(openObject(COMPONENTS).findObject()).isPresent();
  }

  @Test
  void exportThatRelease2BeganRewritesTheEqualTableOfAnotherExport() {
    writeTable(PRIMARY, "old", "");
    ObjectUpload resumedUpload = uploadTable(PRIMARY, "old", "");
    ObjectUpload failedPrimaryUpload = openUpload(PRIMARY, "forest", RESULT_DIGESTS, null);
    ObjectUpload failedUpload = writeTable(COMPONENTS, "extra", RESULT_DIGESTS);
    completeUpload(PRIMARY, "old", resumedUpload);

    listMissingTables("old").forEach(location -> writeTable(location, "extra", "old,extra"));
    assertThat(listMissingTables("old")).isEmpty();
    cleanUpExport(failedUpload, failedPrimaryUpload);

    assertThat(openObject(COMPONENTS).findObject()).isPresent();
  }

  @Test
  void cleanupKeepsThePrimaryObjectOfAnEqualExportThatRestoresItsTable() {
    ObjectUpload primaryUpload = openUpload(PRIMARY, "forest", RESULT_DIGESTS, null);
    ObjectUpload upload = writeTable(COMPONENTS, "extra", RESULT_DIGESTS);
    openObject(PRIMARY).abortUpload(primaryUpload.uploadId());
    writeTable(PRIMARY, "forest", RESULT_DIGESTS);
    openObject(COMPONENTS).deleteObject();
    assertThat(listMissingTables("forest")).containsExactly(COMPONENTS);

    cleanUpExport(upload, primaryUpload);
    writeTable(COMPONENTS, "extra", RESULT_DIGESTS);

    assertThat(listMissingTables("forest")).isEmpty();
    assertThat(openObject(PRIMARY).findObject()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "forest"})
  void cleanupDeletesOnlyAManifestThatContradictsItsPrimaryObject(String listedDigest) {
    ObjectUpload upload = writeTable(COMPONENTS, "extra", RESULT_DIGESTS);
    ObjectUpload primaryUpload = writeTable(PRIMARY, "forest", RESULT_DIGESTS);
    S3ObjectWriter manifest = openObject("s3://bucket/_MANIFEST.json");
    manifest.putObject(
        "application/json",
        "{\"jobs\": [{\"file\": \"forest.csv\", \"digest\": \"%s\"}]}".formatted(listedDigest));

    cleanUpExport(upload, primaryUpload);

    assertThat(manifest.findObject().isPresent()).isEqualTo(listedDigest.equals("forest"));
  }

  @Test
  void cleanupDeletesTheProbeObject() {
    S3ObjectWriter probe =
        openObject(
            "s3://bucket/.winnow-"
                + UUID.nameUUIDFromBytes(PRIMARY.getBytes(StandardCharsets.UTF_8)));
    probe.putObject("text/plain", "");
    assertThat(probe.findObject()).isPresent();

    cleanUpExport(writeTable(COMPONENTS, "extra", RESULT_DIGESTS));

    assertThat(probe.findObject()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "An upload that was never logged cannot be told from that of another writer",
      withExceptions = AssertionError.class)
  void cleanupAbortsAnUploadWhoseCreationResponseWasLost() {
    server.setFaultSelector(
        exchange ->
            exchange.getRequestMethod().equals("POST") && server.getCreatedUploadCount() == 0
                ? MockS3Server.Fault.LOST_RESPONSE
                : MockS3Server.Fault.NONE);

    cleanUpExport(openUpload(COMPONENTS, "extra", RESULT_DIGESTS, null));

    assertThat(server.getOpenUploadIds()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "The verification spares the tables of every result with an equal primary table",
      withExceptions = AssertionError.class)
  void verificationDeletesTheTableOfAnotherResultWithAnEqualPrimaryTable() {
    writeTable(COMPONENTS, "extra", RESULT_DIGESTS);
    writeTable(PRIMARY, "forest", "forest");

    executeOperation(
        PRIMARY,
        new ObjectOperation.VerifyResult(
            "forest", "forest", List.of(new ExtraTable(COMPONENTS, null, false))));

    assertThat(openObject(COMPONENTS).findObject()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "An equal primary object of release 2.0.0 may belong to the failed export's result",
      withExceptions = AssertionError.class)
  void cleanupDeletesItsTableBesideAnEqualPrimaryObjectOfRelease2() {
    writeTable(COMPONENTS, "other", "");
    writeTable(PRIMARY, "forest", "");

    cleanUpExport(writeTable(COMPONENTS, "extra", RESULT_DIGESTS));

    assertThat(openObject(COMPONENTS).findObject()).isEmpty();
  }

  /** Cleans up an export whose primary upload began at the current primary object. */
  private void cleanUpExport(ObjectUpload upload) {
    ObjectUpload primaryUpload = openUpload(PRIMARY, "forest", RESULT_DIGESTS, null);
    openObject(PRIMARY).abortUpload(primaryUpload.uploadId());
    cleanUpExport(upload, primaryUpload);
  }

  private void cleanUpExport(ObjectUpload upload, ObjectUpload primaryUpload) {
    var deletion =
        new ObjectOperation.DeleteExtraTables(
            "forest",
            RESULT_DIGESTS,
            List.of(new ExtraTable(COMPONENTS, "extra", false)),
            Map.of(COMPONENTS, upload, PRIMARY, primaryUpload));
    new ObjectReplacement(PRIMARY, this::openObject)
        .cleanUpExport(
            new TaskMessage.CleanUpExport(PRIMARY, Map.of("components", upload), deletion));
  }

  private List<String> listMissingTables(String primaryDigest) {
    var verification =
        new ObjectOperation.VerifyResult(
            primaryDigest,
            primaryDigest + ",extra",
            List.of(new ExtraTable(COMPONENTS, "extra", true)));
    return RecordCodec.decode(MissingTables.class, executeOperation(PRIMARY, verification))
        .locations();
  }

  private ObjectUpload writeTable(String location, String digest, String resultDigests) {
    ObjectUpload upload = uploadTable(location, digest, resultDigests);
    completeUpload(location, digest, upload);
    return upload;
  }

  private void completeUpload(String location, String digest, ObjectUpload upload) {
    executeOperation(
        location, new ObjectOperation.CompleteUpload(upload, new long[] {digest.length()}));
  }

  private ObjectUpload uploadTable(String location, String digest, String resultDigests) {
    ObjectUpload upload = openUpload(location, digest, resultDigests, null);
    S3ObjectWriter writer = openObject(location);
    writer.uploadPart(
        upload.uploadId(),
        1,
        Payload.measureContent(sink -> sink.write(digest.getBytes(StandardCharsets.UTF_8))));
    return upload;
  }

  private ObjectUpload openUpload(
      String location, String digest, String resultDigests, ObjectUpload loggedUpload) {
    var operation = new ObjectOperation.OpenUpload(PRIMARY, digest, resultDigests, loggedUpload);
    return RecordCodec.decode(UploadState.class, executeOperation(location, operation)).upload();
  }

  private byte[] executeOperation(String location, ObjectOperation operation) {
    return new ObjectExporter(location, this::openObject, null, null, 0)
        .executeOperation(operation);
  }

  private S3ObjectWriter openObject(String location) {
    return store.openObject(location, () -> {});
  }
}
