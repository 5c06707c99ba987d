package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.data.Column;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One step of writing a table to an object. Every step can be repeated. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface ObjectOperation {
  /** Fails unless the worker could write the object, and leaves it unchanged. */
  record CheckAccess() implements ObjectOperation {}

  /**
   * Resumes {@code loggedUpload} if possible, and otherwise creates an upload. The summary is an
   * {@link UploadState}.
   */
  record OpenUpload(
      String primaryLocation,
      String digest,
      String resultDigests,
      @Nullable ObjectUpload loggedUpload)
      implements ObjectOperation {}

  /** The upload and the parts that it has. It is null if the object has already been written. */
  record UploadState(@Nullable ObjectUpload upload, List<Integer> storedPartNumbers) {}

  /**
   * Formats {@code rows} as one part. The summary is a {@link PartSummary}.
   *
   * @param partNumber counts from 1
   * @param stored whether the upload has the part, so that only its summary is needed
   * @param precedingLayouts for the last part of a Parquet file, those of the earlier parts
   */
  record WritePart(
      ObjectUpload upload,
      int partNumber,
      boolean stored,
      List<Column> columns,
      List<BlockSlice> rows,
      @Nullable List<byte[]> precedingLayouts)
      implements ObjectOperation {}

  /** The size of a part, and its {@code layout}, which is opaque to the driver. */
  record PartSummary(long byteCount, byte[] layout) {}

  /** An object beside the primary table. {@code digest} is null if the result lacks that table. */
  record ExtraTable(String location, @Nullable String digest, boolean completed) {}

  /**
   * Precedes each completion, at the primary table's location. It fails if another writer has
   * replaced a table, and deletes the objects that would describe the earlier result, except the
   * job's input. The summary is a {@link MissingTables}.
   *
   * @param uploadId the upload at {@code uploadLocation} that is completed next. Once it has ended,
   *     the attempt is stale and deletes nothing.
   * @param primaryUpload null once the primary table is complete
   */
  record PrepareCompletion(
      String uploadLocation,
      String uploadId,
      String primaryDigest,
      String resultDigests,
      @Nullable ObjectUpload primaryUpload,
      boolean primaryIsInput,
      List<ExtraTable> extraTables)
      implements ObjectOperation {}

  /**
   * Follows the last completion, at the primary table's location. Unless that table has been
   * replaced again, it aborts the other uploads of the extra tables, and deletes the objects that
   * describe another result. The summary is a {@link MissingTables}.
   */
  record VerifyResult(String primaryDigest, String resultDigests, List<ExtraTable> extraTables)
      implements ObjectOperation {}

  /** The completed extra tables that have to be written again. */
  record MissingTables(List<String> locations) {}

  /** Deletes a failed export's extra tables that no primary table needs, and never fails. */
  record DeleteExtraTables(
      String primaryDigest,
      String resultDigests,
      List<ExtraTable> extraTables,
      Map<String, ObjectUpload> uploadsByLocation)
      implements ObjectOperation {}

  /** Makes the object appear. */
  record CompleteUpload(ObjectUpload upload, long[] partSizes) implements ObjectOperation {}

  /** Deletes the parts if it can, and never fails. */
  record AbortUpload(ObjectUpload upload) implements ObjectOperation {}
}
