package com.bilwater.winnow.server.worker.export;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.message.ExportDescriptor;
import com.bilwater.winnow.protocol.message.ExportUpload;
import com.bilwater.winnow.stores.s3.S3ObjectWriter;
import com.bilwater.winnow.stores.s3.S3ObjectWriter.StoredObject;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/** Deletes the {@code _MANIFEST.json} of a batch whose result an export replaces. */
final class ManifestInvalidation {
  private static final String MANIFEST_NAME = "_MANIFEST.json";

  private ManifestInvalidation() {}

  /**
   * Deletes the manifest if it lists one of the export's keys with another digest, or an immutable
   * key of the result that {@code primaryUpload} replaces.
   *
   * @param exportCurrent is false in a stale attempt, which may have read a later batch's manifest
   */
  static void deleteContradictingManifest(
      ExportObjects objects, ExportUpload primaryUpload, BooleanSupplier exportCurrent) {
    String location = objects.getDirectory() + MANIFEST_NAME;
    Optional<StoredObject> manifest;
    try {
      manifest = objects.openObject(location).findObject();
    } catch (WinnowException e) {
      objects.requireDeniedKey(e);
      return;
    }
    if (manifest.isEmpty()) {
      return;
    }
    S3ObjectWriter writer = objects.openObject(location);
    if (!writer.containsMatch(compileContradiction(objects, primaryUpload))) {
      return;
    }
    try {
      // The second comparison spares a later manifest on a server that ignores If-Match.
      writer.deleteObject(
          manifest.get().entityTag(),
          () -> exportCurrent.getAsBoolean() && writer.findObject().equals(manifest));
    } catch (WinnowException e) {
      S3ObjectWriter.requireDeniedAccess(e);
      throw new WinnowException(
          e.getCode(),
          "%s would stay beside another result; delete it, or allow s3:DeleteObject: %s"
              .formatted(location, e.getReason().message()),
          e);
    }
  }

  private static Pattern compileContradiction(ExportObjects objects, ExportUpload primaryUpload) {
    StringJoiner alternatives = new StringJoiner("|");
    for (ExportDescriptor.Table table : objects.export().tables()) {
      String file =
          objects.export().formatLocation(table.name()).substring(objects.getDirectory().length());
      byte[] fileBytes = ApiJson.GSON.toJson(file).getBytes(StandardCharsets.UTF_8);
      alternatives.add(
          "\"file\":\\s*%s,\\s*\"digest\":\\s*\"(?!%s\")\\w+\""
              .formatted(
                  Pattern.quote(new String(fileBytes, StandardCharsets.ISO_8859_1)),
                  table.digest()));
    }
    if (!primaryUpload.previousTableNames().isEmpty()) {
      alternatives.add(Pattern.quote("/" + primaryUpload.previousExportId() + "/"));
    }
    return Pattern.compile(alternatives.toString());
  }
}
