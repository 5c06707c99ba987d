package com.bilwater.winnow.server.worker.result;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.formats.parquet.ParquetReader;
import com.bilwater.winnow.formats.source.FileSignature;
import com.bilwater.winnow.formats.source.OpenFile;
import com.bilwater.winnow.formats.source.S3ObjectWriter;
import com.bilwater.winnow.formats.source.S3ObjectWriter.StoredObject;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.ObjectOperation.ExtraTable;
import com.bilwater.winnow.protocol.message.ObjectUpload;
import com.bilwater.winnow.protocol.message.TaskMessage;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the objects beside a primary table consistent with it. Of several concurrent exports, the
 * one that completes the primary table owns them.
 */
public final class ObjectReplacement {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectReplacement.class);
  private static final String MANIFEST_NAME = "_MANIFEST.json";
  private static final String ABSENT_TABLE_DIGEST = "none";
  private static final long MAX_RESPONSE_AGE_NANOS = 200_000_000;
  private static final int HEADER_PREFIX_BYTES = 64;

  /** The first columns of every primary table of release 2.0.0, and of no extra table. */
  private static final List<String> PRIMARY_HEADER_PREFIXES = List.of("source,target", "center,");

  private final String primaryLocation;
  private final Function<String, S3ObjectWriter> objectOpener;

  public ObjectReplacement(String primaryLocation, Function<String, S3ObjectWriter> objectOpener) {
    this.primaryLocation = primaryLocation;
    this.objectOpener = objectOpener;
  }

  /** Returns the locations of the completed extra tables that have been deleted. */
  List<String> prepareCompletion(ObjectOperation.PrepareCompletion work) {
    Optional<StoredObject> primary = findExpectedPrimary(work);
    List<String> missingLocations = new ArrayList<>();
    for (ExtraTable table : work.extraTables()) {
      if (table.completed()) {
        S3ObjectWriter writer = objectOpener.apply(table.location());
        Optional<StoredObject> object = writer.findObject();
        if (object.isEmpty()) {
          missingLocations.add(table.location());
        } else if (!object.get().digest().equals(table.digest())) {
          throw writer.createChangeFailure();
        }
      }
    }
    BooleanSupplier stillRequired =
        () ->
            objectOpener.apply(work.uploadLocation()).listParts(work.uploadId()).isPresent()
                && objectOpener.apply(primaryLocation).findObject().equals(primary);
    // A table of any other result may be that of an export which completes its primary table first.
    String oldDigests = primary.map(StoredObject::resultDigests).orElse("");
    deleteObsoleteObjects(
        work.primaryDigest(),
        work.extraTables(),
        object -> object.resultDigests().equals(oldDigests),
        stillRequired);
    if (primary.isPresent()
        && !primary.get().digest().equals(work.primaryDigest())
        && !work.primaryIsInput()
        && work.extraTables().stream()
            .anyMatch(table -> table.digest() != null && !table.completed())
        && supportsConditionalDeletion()) {
      deleteObsoleteObject(primaryLocation, primary.get(), stillRequired);
      var _ = findExpectedPrimary(work);
    }
    return missingLocations;
  }

  /** Throws {@code OUTPUT_CHANGED} if another writer has replaced the primary object. */
  private Optional<StoredObject> findExpectedPrimary(ObjectOperation.PrepareCompletion work) {
    S3ObjectWriter writer = objectOpener.apply(primaryLocation);
    Optional<StoredObject> primary = writer.findObject();
    ObjectUpload upload = work.primaryUpload();
    if (primary.isPresent()
        && !isPrimaryOf(primary.get(), work.resultDigests())
        && !isPreviousObject(primary.get(), upload)) {
      throw writer.createChangeFailure();
    }
    return primary;
  }

  /** Returns the locations of the extra tables that have been deleted or replaced. */
  List<String> verifyResult(ObjectOperation.VerifyResult work) {
    Optional<StoredObject> primary = findOwnPrimary(work.resultDigests());
    if (primary.isEmpty()) {
      return List.of();
    }
    List<String> missingLocations = new ArrayList<>();
    for (ExtraTable table : work.extraTables()) {
      if (table.digest() != null) {
        abortUploads(table.location());
        if (findTable(table.location(), table.digest())
            .filter(object -> isProtectedFromCleanup(object, primary.get(), work.resultDigests()))
            .isEmpty()) {
          missingLocations.add(table.location());
        }
      }
    }
    if (!missingLocations.isEmpty()) {
      return findOwnPrimary(work.resultDigests()).isPresent() ? missingLocations : List.of();
    }
    deleteObsoleteObjects(
        work.primaryDigest(),
        work.extraTables(),
        // A concurrent export with an equal primary table succeeds too.
        object -> !object.resultDigests().startsWith(work.primaryDigest()),
        () -> isUnchanged(primaryLocation, primary.get()));
    return List.of();
  }

  /** Another result's cleanup may delete its own {@code table} unless {@code primary} lists it. */
  private static boolean isProtectedFromCleanup(
      StoredObject table, StoredObject primary, String resultDigests) {
    return !primary.resultDigests().isEmpty()
        || table.resultDigests().isEmpty()
        || table.resultDigests().equals(resultDigests);
  }

  /**
   * Returns the digest that a primary object of release 2.0.0 needs at the location of {@code
   * table}, which unfinished exports may have replaced. It is empty if unknown, and beside any
   * other primary object.
   *
   * @param table has an empty entity tag if the location has no object
   */
  String findOriginalDigest(StoredObject table) {
    StoredObject primary = objectOpener.apply(primaryLocation).findObject().orElse(null);
    if (primary == null || primary.digest().isEmpty() || !primary.resultDigests().isEmpty()) {
      return "";
    }
    if (table.entityTag().isEmpty()) {
      return ABSENT_TABLE_DIGEST;
    }
    boolean unfinished =
        !table.resultDigests().isEmpty() && !isPrimaryOf(primary, table.resultDigests());
    return unfinished ? table.originalDigest() : table.digest();
  }

  /** Results with equal primary tables may differ. Release 2.0.0 wrote only the table's digest. */
  static boolean isPrimaryOf(StoredObject object, String resultDigests) {
    return !object.digest().isEmpty()
        && resultDigests.startsWith(object.digest())
        && (object.resultDigests().isEmpty() || object.resultDigests().equals(resultDigests));
  }

  Optional<StoredObject> findOwnPrimary(String resultDigests) {
    return objectOpener
        .apply(primaryLocation)
        .findObject()
        .filter(object -> isPrimaryOf(object, resultDigests));
  }

  private Optional<StoredObject> findTable(String location, String digest) {
    return objectOpener
        .apply(location)
        .findObject()
        .filter(object -> object.digest().equals(digest));
  }

  /**
   * Prevents the delayed completions of overtaken exports. A later export creates another upload.
   */
  private void abortUploads(String location) {
    S3ObjectWriter writer = objectOpener.apply(location);
    try {
      writer.listUploadIds().orElse(List.of()).forEach(writer::abortUpload);
    } catch (WinnowException e) {
      requireDeniedAccess(e);
      LOG.warn(
          "A concurrent export could replace {}; allow s3:ListBucketMultipartUploads: {}",
          location,
          e.getMessage());
    }
  }

  private boolean isUnchanged(String location, StoredObject object) {
    return objectOpener.apply(location).findObject().equals(Optional.of(object));
  }

  /** Repeats a slow evaluation, because its response may predate a pause of this process. */
  private static boolean evaluateFreshly(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    return condition.getAsBoolean()
        && (System.nanoTime() - startNanos < MAX_RESPONSE_AGE_NANOS || condition.getAsBoolean());
  }

  /** Another job's primary table, or an object that no job wrote, may have such a location too. */
  private boolean isExtraTable(String location, StoredObject object) {
    if (object.resultDigests().isEmpty() && !object.digest().isEmpty()) {
      // Release 2.0.0 wrote no result digests.
      String header =
          objectOpener.apply(location).readObject(object, ObjectReplacement::readHeaderPrefix);
      return PRIMARY_HEADER_PREFIXES.stream().noneMatch(header::startsWith) && !header.isEmpty();
    }
    return !object.resultDigests().startsWith(object.digest());
  }

  private static String readHeaderPrefix(OpenFile file) {
    if (file.signature() == FileSignature.PARQUET) {
      return String.join(",", new ParquetReader(file).readColumnNames());
    }
    byte[] bytes = new byte[(int) Math.min(file.getSizeBytes(), HEADER_PREFIX_BYTES)];
    file.openRange(0, bytes.length).fillSegment(MemorySegment.ofArray(bytes));
    return new String(bytes, StandardCharsets.UTF_8);
  }

  /** Deletes everything that a failed export may have left. */
  public void cleanUpExport(TaskMessage.CleanUpExport request) {
    request
        .uploadsByTable()
        .forEach(
            (tableName, upload) ->
                objectOpener
                    .apply(ResultTable.formatLocation(primaryLocation, tableName))
                    .abortUpload(upload.uploadId()));
    deleteExtraTables(request.deletion());
    // The job may have failed between its last completion and verifyResult.
    findTable(primaryLocation, request.deletion().primaryDigest())
        .ifPresent(
            primary ->
                deleteManifest(
                    Map.of(primaryLocation, primary.digest()),
                    () -> isUnchanged(primaryLocation, primary)));
    if (findPermittedObject(getProbeLocation()).isPresent()) {
      objectOpener.apply(getProbeLocation()).deleteObject();
    }
  }

  /** Deletes a failed export's extra tables unless a primary object may need them. */
  void deleteExtraTables(ObjectOperation.DeleteExtraTables work) {
    S3ObjectWriter writer = objectOpener.apply(primaryLocation);
    Optional<StoredObject> primary = writer.findObject();
    if (primary.isPresent() && isPrimaryOf(primary.get(), work.resultDigests())) {
      return;
    }
    // The uploads are listed first, so that the object shows a completion that ended one.
    BooleanSupplier stillRequired =
        () ->
            (primary.isPresent() || !mayHaveOpenUpload(writer))
                && writer.findObject().equals(primary);
    String requiredDigests = primary.map(StoredObject::resultDigests).orElse("");
    for (ExtraTable table : work.extraTables()) {
      StoredObject object = findPermittedObject(table.location()).orElse(null);
      if (object == null || !object.digest().equals(table.digest())) {
        continue;
      }
      ObjectUpload upload = work.uploadsByLocation().get(table.location());
      boolean changed = upload != null && hasChangedContent(object, upload);
      boolean owned =
          object.resultDigests().isEmpty()
              ? changed
              : object.resultDigests().equals(work.resultDigests());
      // The other result may have an equal table.
      boolean required =
          requiredDigests.isEmpty() ? !changed : requiredDigests.contains(object.digest());
      // An export of release 2.0.0 may have written either object since this export began.
      boolean ambiguous =
          primary.isPresent()
              && !primary.get().digest().isEmpty()
              && requiredDigests.isEmpty()
              && (object.resultDigests().isEmpty()
                  || !isPreviousObject(
                      primary.get(), work.uploadsByLocation().get(primaryLocation)));
      if (owned && !required && !ambiguous) {
        deleteObsoleteObject(table.location(), object, stillRequired);
      }
    }
  }

  private static boolean isPreviousObject(StoredObject object, @Nullable ObjectUpload upload) {
    return upload != null && upload.canReplace(object.entityTag(), object.resultDigests());
  }

  /** Compares {@code object} with the one that existed when {@code upload} began. */
  private static boolean hasChangedContent(StoredObject object, ObjectUpload upload) {
    String previousDigest = upload.previousDigest();
    return (previousDigest == null || previousDigest.isEmpty())
        ? !object.entityTag().equals(upload.previousEntityTag())
        : !object.digest().equals(previousDigest);
  }

  private static boolean mayHaveOpenUpload(S3ObjectWriter writer) {
    try {
      return writer.listUploadIds().map(uploadIds -> !uploadIds.isEmpty()).orElse(true);
    } catch (WinnowException e) {
      requireDeniedAccess(e);
      return true;
    }
  }

  /**
   * Deletes a batch's manifest that contradicts the result, and then those extra tables which the
   * result lacks and {@code isObsolete} accepts.
   */
  private void deleteObsoleteObjects(
      String primaryDigest,
      List<ExtraTable> extraTables,
      Predicate<StoredObject> isObsolete,
      BooleanSupplier stillRequired) {
    Map<String, String> digestsByLocation = new HashMap<>(Map.of(primaryLocation, primaryDigest));
    Map<String, StoredObject> obsoleteObjectsByLocation = new HashMap<>();
    for (ExtraTable table : extraTables) {
      String location = table.location();
      if (table.digest() != null) {
        digestsByLocation.put(location, table.digest());
        continue;
      }
      Optional<StoredObject> object = findPermittedObject(location);
      object
          .filter(found -> isObsolete.test(found) && isExtraTable(location, found))
          .ifPresent(found -> obsoleteObjectsByLocation.put(location, found));
      if (object.isEmpty() || obsoleteObjectsByLocation.containsKey(location)) {
        digestsByLocation.put(location, "");
      }
    }
    deleteManifest(digestsByLocation, stillRequired);
    obsoleteObjectsByLocation.forEach(
        (location, object) -> deleteObsoleteObject(location, object, stillRequired));
  }

  /** Deletes a batch's manifest if it lists one of the locations with another digest. */
  private void deleteManifest(
      Map<String, String> digestsByLocation, BooleanSupplier stillRequired) {
    Pattern mismatch =
        Pattern.compile(
            digestsByLocation.entrySet().stream()
                .map(table -> formatMismatchPattern(table.getKey(), table.getValue()))
                .collect(Collectors.joining("|", "\"file\":\\s*(?:", ")")));
    String location = resolveSibling(MANIFEST_NAME);
    findPermittedObject(location)
        .filter(_ -> objectOpener.apply(location).containsMatch(mismatch))
        .ifPresent(manifest -> deleteObsoleteObject(location, manifest, stillRequired));
  }

  private static String formatMismatchPattern(String location, String digest) {
    byte[] nameBytes =
        ApiJson.GSON
            .toJson(location.substring(location.lastIndexOf('/') + 1))
            .getBytes(StandardCharsets.UTF_8);
    return "%s,\\s*\"digest\":\\s*\"(?!%s\")\\w+\""
        .formatted(Pattern.quote(new String(nameBytes, StandardCharsets.ISO_8859_1)), digest);
  }

  /** Without the condition, a delayed request could delete the new primary table. */
  private boolean supportsConditionalDeletion() {
    try {
      S3ObjectWriter probe = objectOpener.apply(getProbeLocation());
      // This fails without the permission, before there is an object to delete.
      probe.deleteObject();
      probe.putObject("text/plain", "");
      boolean conditionIgnored = probe.deleteObject('"' + "0".repeat(32) + '"');
      probe.deleteObject();
      return !conditionIgnored;
    } catch (WinnowException e) {
      requireDeniedAccess(e);
      return false;
    }
  }

  /** The name is fixed, so that the next attempt deletes the probe of a killed one. */
  private String getProbeLocation() {
    return resolveSibling(
        ".winnow-" + UUID.nameUUIDFromBytes(primaryLocation.getBytes(StandardCharsets.UTF_8)));
  }

  /** No job has written an object to which the workers have no access. */
  private Optional<StoredObject> findPermittedObject(String location) {
    try {
      return objectOpener.apply(location).findObject();
    } catch (WinnowException e) {
      requireDeniedAccess(e);
      return Optional.empty();
    }
  }

  /** Spares an object that has replaced {@code object}, also if the server ignores If-Match. */
  private void deleteObsoleteObject(
      String location, StoredObject object, BooleanSupplier stillRequired) {
    S3ObjectWriter writer = objectOpener.apply(location);
    try {
      var _ =
          writer.deleteObject(
              object.entityTag(),
              () ->
                  evaluateFreshly(
                      () -> stillRequired.getAsBoolean() && isUnchanged(location, object)));
    } catch (WinnowException e) {
      requireDeniedAccess(e);
      throw new WinnowException(
          e.getCode(),
          "%s would stay beside another result; delete it, or allow s3:DeleteObject: %s"
              .formatted(location, e.getReason().message()),
          e);
    }
  }

  private static void requireDeniedAccess(WinnowException failure) {
    if (failure.getCode() != ErrorCode.OUTPUT_NOT_ALLOWED) {
      throw failure;
    }
  }

  private String resolveSibling(String name) {
    return primaryLocation.substring(0, primaryLocation.lastIndexOf('/') + 1) + name;
  }
}
