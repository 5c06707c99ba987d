package com.bilwater.winnow.server.worker.result;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.formats.parquet.ParquetReader;
import com.bilwater.winnow.formats.source.FileSignature;
import com.bilwater.winnow.formats.source.OpenFile;
import com.bilwater.winnow.formats.source.S3ObjectWriter;
import com.bilwater.winnow.formats.source.S3ObjectWriter.StoredObject;
import com.bilwater.winnow.protocol.message.ObjectOperation;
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

/** Deletes the objects beside a primary table that would describe another result. */
public final class ObjectReplacement {
  private static final String MANIFEST_NAME = "_MANIFEST.json";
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

  void prepareCompletion(ObjectOperation.PrepareCompletion work) {
    S3ObjectWriter primaryWriter = objectOpener.apply(primaryLocation);
    Optional<StoredObject> oldPrimary =
        primaryWriter.findObject().filter(object -> !object.digest().equals(work.primaryDigest()));
    if (oldPrimary.isPresent() && !oldPrimary.get().entityTag().equals(work.previousEntityTag())) {
      throw primaryWriter.createChangeFailure();
    }
    List<StoredObject> oldObjects = new ArrayList<>(oldPrimary.stream().toList());
    Map<String, StoredObject> obsoleteObjectsByLocation = new HashMap<>();
    for (ObjectOperation.ExtraTable table : work.extraTables()) {
      if (table.digest() == null) {
        findPermittedObject(table.location())
            .filter(object -> isExtraTable(table.location(), object))
            .ifPresent(object -> obsoleteObjectsByLocation.put(table.location(), object));
      } else {
        S3ObjectWriter writer = objectOpener.apply(table.location());
        Optional<StoredObject> object = writer.findObject();
        if (!table.digest().equals(object.map(StoredObject::digest).orElse(""))) {
          if (table.completed()) {
            throw writer.createChangeFailure();
          }
          object.ifPresent(oldObjects::add);
        }
      }
    }
    oldObjects.addAll(obsoleteObjectsByLocation.values());
    BooleanSupplier stillRequired = () -> isUploadOpen(work);
    deleteManifest(oldObjects, stillRequired);
    obsoleteObjectsByLocation.forEach(
        (location, object) -> deleteObsoleteObject(location, object, stillRequired));
    if (oldPrimary.isPresent()
        && !work.primaryIsInput()
        && work.extraTables().stream()
            .anyMatch(table -> table.digest() != null && !table.completed())
        && supportsConditionalDeletion()) {
      deleteObsoleteObject(primaryLocation, oldPrimary.get(), stillRequired);
    }
  }

  private boolean isUploadOpen(ObjectOperation.PrepareCompletion work) {
    S3ObjectWriter writer = objectOpener.apply(work.uploadLocation());
    return evaluateFreshly(() -> writer.listParts(work.uploadId()).isPresent());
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

  /** Deletes a failed export's extra tables if they are beside another result's primary table. */
  void deleteExtraTables(ObjectOperation.DeleteExtraTables work) {
    Optional<StoredObject> primary = objectOpener.apply(primaryLocation).findObject();
    if (primary.isEmpty() || primary.get().digest().equals(work.primaryDigest())) {
      return;
    }
    BooleanSupplier primaryUnchanged =
        () ->
            evaluateFreshly(() -> objectOpener.apply(primaryLocation).findObject().equals(primary));
    for (ObjectOperation.ExtraTable table : work.extraTables()) {
      findPermittedObject(table.location())
          .filter(object -> object.digest().equals(table.digest()))
          .filter(object -> object.resultDigests().equals(work.resultDigests()))
          // The other result may have an equal table.
          .filter(object -> !primary.get().resultDigests().contains(object.digest()))
          .ifPresent(object -> deleteObsoleteObject(table.location(), object, primaryUnchanged));
    }
  }

  /** Deletes a batch's manifest if it has the digest of one of {@code oldObjects}. */
  private void deleteManifest(List<StoredObject> oldObjects, BooleanSupplier stillRequired) {
    List<String> digests =
        oldObjects.stream().map(StoredObject::digest).filter(digest -> !digest.isEmpty()).toList();
    String location = resolveSibling(MANIFEST_NAME);
    Optional<StoredObject> manifest =
        digests.isEmpty() ? Optional.empty() : findPermittedObject(location);
    if (manifest.isPresent() && objectOpener.apply(location).containsAnyText(digests)) {
      deleteObsoleteObject(location, manifest.get(), stillRequired);
    }
  }

  /** Without the condition, a delayed request could delete the new primary table. */
  private boolean supportsConditionalDeletion() {
    try {
      // The name is fixed, so that the next attempt deletes the probe of a killed one.
      UUID probeId = UUID.nameUUIDFromBytes(primaryLocation.getBytes(StandardCharsets.UTF_8));
      S3ObjectWriter probe = objectOpener.apply(resolveSibling(".winnow-" + probeId));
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

  /** No job has written an object to which the workers have no access. */
  private Optional<StoredObject> findPermittedObject(String location) {
    try {
      return objectOpener.apply(location).findObject();
    } catch (WinnowException e) {
      requireDeniedAccess(e);
      return Optional.empty();
    }
  }

  private void deleteObsoleteObject(
      String location, StoredObject object, BooleanSupplier stillRequired) {
    S3ObjectWriter writer = objectOpener.apply(location);
    try {
      if (!writer.deleteObject(object.entityTag(), stillRequired)) {
        throw writer.createChangeFailure();
      }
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
