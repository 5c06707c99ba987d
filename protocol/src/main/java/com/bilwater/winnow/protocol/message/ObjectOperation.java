package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.data.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of writing a result to objects. Every step can be repeated, at any later time. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface ObjectOperation {
  /**
   * Looks beside the primary object for copies of the tables {@code knownTableNames}, and of those
   * that its metadata names. It changes no object. The summary is a {@link StoredCopies}.
   *
   * @param checksAccess whether it also fails unless the worker could write each object
   */
  record CheckOutput(ExportDescriptor export, List<String> knownTableNames, boolean checksAccess)
      implements ObjectOperation {}

  /** The extra tables of which a job has written a copy. */
  record StoredCopies(List<String> tableNames) {}

  /**
   * Resumes {@code loggedUpload} if possible, and otherwise creates an upload. The summary is an
   * {@link UploadState}.
   */
  record OpenUpload(
      ExportDescriptor export, String digest, int partCount, @Nullable ExportUpload loggedUpload)
      implements ObjectOperation {}

  /** The upload and the parts that it has. It is null if the object has already been written. */
  record UploadState(@Nullable ExportUpload upload, List<Integer> storedPartNumbers) {}

  /**
   * Formats {@code rows} as one part. The summary is a {@link PartSummary}.
   *
   * @param partNumber counts from 1
   * @param stored whether the upload has the part, so that only its summary is needed
   * @param precedingLayouts for the last part of a Parquet file, those of the earlier parts
   */
  record WritePart(
      String uploadId,
      int partNumber,
      boolean stored,
      List<Column> columns,
      List<BlockSlice> rows,
      @Nullable List<byte[]> precedingLayouts)
      implements ObjectOperation {}

  /** The size of a part, and its {@code layout}, which is opaque to the driver. */
  record PartSummary(long byteCount, byte[] layout) {}

  /**
   * Makes the object appear. For the primary object this is the commit, and the deletion of a
   * batch's manifest that would contradict the result precedes it.
   */
  record CompleteUpload(ExportDescriptor export, ExportUpload upload, long[] partSizes)
      implements ObjectOperation {}

  /** Follows the commit, and deletes what describes the result that it has replaced. */
  record DeleteReplacedObjects(ExportDescriptor export, ExportUpload primaryUpload)
      implements ObjectOperation {}

  /** Ends the uploads of an abandoned export if it can, and never fails. */
  record EndUploads(ExportLease lease) implements ObjectOperation {}
}
