package com.bilwater.winnow.server.worker.export;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.message.ExportDescriptor;
import com.bilwater.winnow.protocol.message.ExportUpload;
import com.bilwater.winnow.stores.s3.S3ObjectWriter;
import com.bilwater.winnow.stores.s3.S3ObjectWriter.Metadata;
import com.bilwater.winnow.stores.s3.S3ObjectWriter.StoredObject;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** The objects of one export, which it recognizes by the export id in their metadata. */
public record ExportObjects(
    ExportDescriptor export, Function<String, S3ObjectWriter> objectOpener) {
  S3ObjectWriter openObject(String location) {
    return objectOpener.apply(location);
  }

  /** Returns the directory of the primary object, with its trailing slash. */
  String getDirectory() {
    return export.output().substring(0, export.output().lastIndexOf('/') + 1);
  }

  /** Returns the id of a new upload. That of the primary object names the immutable keys. */
  String createUpload(String location, String digest) {
    Map<String, String> keysByTable = new HashMap<>();
    if (location.equals(export.output())) {
      for (String name : export.listExtraTableNames()) {
        keysByTable.put(
            name, export.formatImmutableLocation(name).substring(getDirectory().length()));
      }
    }
    return openObject(location)
        .createUpload(
            ResultFormat.fromLocation(location).getContentType(),
            new Metadata(digest, export.formatDigests(), export.exportId(), keysByTable));
  }

  /** An export of a release before 4.0.0 has an empty id, and owns no object. */
  boolean isOwnObject(StoredObject object) {
    return !export.exportId().isEmpty() && object.metadata().exportId().equals(export.exportId());
  }

  /** Returns whether the primary object is this export's. */
  boolean isCommitted() {
    return openObject(export.output()).findObject().filter(this::isOwnObject).isPresent();
  }

  /**
   * Rethrows {@code failure} unless it is specific to its key. With revoked credentials the primary
   * object is denied too, and another worker has to do the task.
   */
  void requireDeniedKey(WinnowException failure) {
    S3ObjectWriter.requireDeniedAccess(failure);
    var _ = isCommitted();
  }

  /** Throws {@code OUTPUT_CHANGED} unless each reusable key has its table, from any export. */
  public void requireTables() {
    for (ExportDescriptor.Table table : export.tables()) {
      String location = export.formatLocation(table.name());
      if (openObject(location).findObject().stream()
          .noneMatch(object -> object.metadata().isTable(table.digest(), export.formatDigests()))) {
        throw new WinnowException(ErrorCode.OUTPUT_CHANGED, location + " was deleted or replaced");
      }
    }
  }

  /**
   * Throws if {@code object}, at a reusable key of this export, is a table of a current result with
   * another output, which would then be mixed.
   */
  void requireNoOtherResult(String location, StoredObject object) {
    Metadata metadata = object.metadata();
    boolean primaryKey = location.equals(export.output());
    if (metadata.resultDigests().isEmpty() || metadata.isExtraTable() != primaryKey) {
      return;
    }
    String otherOutput = primaryKey ? ResultTable.findPrimaryLocation(location) : location;
    if (otherOutput != null
        && S3ObjectWriter.findPermittedObject(objectOpener, otherOutput)
            .filter(primary -> primary.metadata().resultDigests().equals(metadata.resultDigests()))
            .isPresent()) {
      throw new WinnowException(
          ErrorCode.OUTPUT_NOT_ALLOWED,
          "%s would replace a table of the result whose output is %s; delete that result, or choose another --output"
              .formatted(location, otherOutput));
    }
  }

  /**
   * Returns whether {@code upload} may replace {@code object}: if it existed when the upload began,
   * or is a late copy of an export, by another cluster, whose primary object this one has replaced.
   * Equal content has an equal entity tag, so the export ids are compared too.
   */
  boolean canReplace(ExportUpload upload, StoredObject object) {
    Metadata metadata = object.metadata();
    return (object.entityTag().equals(upload.previousEntityTag())
            && metadata.exportId().equals(upload.previousExportId()))
        || (metadata.isExtraTable() && !isOwnObject(object) && isCommitted());
  }

  void completeUpload(String location, ExportUpload upload, long[] partSizes) {
    openObject(location)
        .completeUpload(upload.uploadId(), partSizes, object -> canReplace(upload, object));
  }
}
