package com.bilwater.winnow.server.worker.result;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.formats.result.FilePart;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.formats.result.RowSource;
import com.bilwater.winnow.formats.source.Payload;
import com.bilwater.winnow.formats.source.S3ObjectWriter;
import com.bilwater.winnow.formats.source.S3ObjectWriter.StoredObject;
import com.bilwater.winnow.formats.source.S3ObjectWriter.StoredPart;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.ObjectOperation.MissingTables;
import com.bilwater.winnow.protocol.message.ObjectOperation.PartSummary;
import com.bilwater.winnow.protocol.message.ObjectOperation.UploadState;
import com.bilwater.winnow.protocol.message.ObjectUpload;
import com.bilwater.winnow.server.storage.ReadSession;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes one {@link ObjectOperation}. */
public final class ObjectExporter {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectExporter.class);
  private static final int READ_BUFFER_BYTES = 1 << 20;

  private final String location;
  private final Function<String, S3ObjectWriter> objectOpener;
  private final S3ObjectWriter writer;
  private final ObjectReplacement replacement;
  private final ReadSession session;
  private final TaskMemory memory;
  private final long bufferedRecords;

  /** Creates an exporter that holds at most {@code bufferedRecords} rows. */
  public ObjectExporter(
      String location,
      Function<String, S3ObjectWriter> objectOpener,
      ReadSession session,
      TaskMemory memory,
      long bufferedRecords) {
    this.location = location;
    this.objectOpener = objectOpener;
    writer = objectOpener.apply(location);
    replacement = new ObjectReplacement(location, objectOpener);
    this.session = session;
    this.memory = memory;
    this.bufferedRecords = bufferedRecords;
  }

  public static long getMemoryBytes(ObjectOperation operation) {
    return operation instanceof ObjectOperation.WritePart ? 2 * READ_BUFFER_BYTES : 0;
  }

  /** Returns the attempt's summary. */
  public byte[] executeOperation(ObjectOperation operation) {
    switch (operation) {
      case ObjectOperation.OpenUpload open -> {
        return RecordCodec.encode(UploadState.class, openUpload(open));
      }
      case ObjectOperation.WritePart part -> {
        return RecordCodec.encode(PartSummary.class, writePart(part));
      }
      case ObjectOperation.CheckAccess _ -> checkAccess();
      case ObjectOperation.CompleteUpload complete ->
          writer.completeUpload(
              complete.upload().uploadId(),
              complete.partSizes(),
              object -> complete.upload().canReplace(object.entityTag(), object.resultDigests()));
      case ObjectOperation.PrepareCompletion work -> {
        return encodeMissingTables(replacement.prepareCompletion(work));
      }
      case ObjectOperation.VerifyResult work -> {
        return encodeMissingTables(replacement.verifyResult(work));
      }
      case ObjectOperation.DeleteExtraTables work -> deleteExtraTables(work);
      case ObjectOperation.AbortUpload abort -> abortUpload(abort.upload());
    }
    return new byte[0];
  }

  private static byte[] encodeMissingTables(List<String> locations) {
    return RecordCodec.encode(MissingTables.class, new MissingTables(locations));
  }

  /** Uses each permission that an export needs. */
  private void checkAccess() {
    String uploadId = createUpload("none", "none", "");
    try {
      var _ = writer.listParts(uploadId);
      var _ = writer.findObject();
    } finally {
      writer.abortUpload(uploadId);
    }
  }

  private String createUpload(String digest, String resultDigests, String originalDigest) {
    return writer.createUpload(
        ResultFormat.fromLocation(location).getContentType(),
        digest,
        resultDigests,
        originalDigest);
  }

  private UploadState openUpload(ObjectOperation.OpenUpload open) {
    ObjectUpload logged = open.loggedUpload();
    // The parts are listed first, so that the object shows a completion that ended the upload.
    Optional<List<StoredPart>> parts =
        logged == null ? Optional.empty() : writer.listParts(logged.uploadId());
    StoredObject object = writer.findObject().orElse(new StoredObject("", 0, "", "", ""));
    if (logged != null) {
      boolean replaced =
          !object.entityTag().isEmpty()
              && !logged.canReplace(object.entityTag(), object.resultDigests());
      if (isCompleted(open, object, replaced) && (replaced || parts.isEmpty())) {
        parts.ifPresent(_ -> abortUpload(logged));
        return new UploadState(null, List.of());
      }
      if (replaced) {
        throw writer.createChangeFailure();
      }
      if (parts.isPresent()) {
        return new UploadState(logged, parts.get().stream().map(StoredPart::partNumber).toList());
      }
    }
    String originalDigest =
        location.equals(open.primaryLocation())
            ? ""
            : new ObjectReplacement(open.primaryLocation(), objectOpener)
                .findOriginalDigest(object);
    return new UploadState(
        new ObjectUpload(
            createUpload(open.digest(), open.resultDigests(), originalDigest),
            object.entityTag(),
            originalDigest.isEmpty() ? object.digest() : originalDigest,
            location.equals(open.primaryLocation()) ? object.resultDigests() : null),
        List.of());
  }

  /** A replaced extra table counts beside its own primary object: VerifyResult restores it. */
  private boolean isCompleted(
      ObjectOperation.OpenUpload open, StoredObject object, boolean replaced) {
    if (location.equals(open.primaryLocation())) {
      return ObjectReplacement.isPrimaryOf(object, open.resultDigests());
    }
    return object.digest().equals(open.digest())
        || (replaced
            && new ObjectReplacement(open.primaryLocation(), objectOpener)
                .findOwnPrimary(open.resultDigests())
                .isPresent());
  }

  /** Formats the part twice, because the cap may not allow buffering its 5 MiB or more. */
  private PartSummary writePart(ObjectOperation.WritePart work) {
    TableRows rows = new TableRows(work.rows());
    FilePart part =
        new FilePart(
            ResultFormat.fromLocation(location),
            work.columns(),
            rows.getRowCount(),
            work.partNumber() == 1,
            work.precedingLayouts());
    RowSource source = createSource(rows);
    RowSource repeatedSource = createSource(rows);
    AtomicReference<byte[]> layout = new AtomicReference<>();
    Payload payload =
        Payload.measureContent(
            output ->
                layout.set(part.writePart(source, repeatedSource, bufferedRecords / 3, output)));
    if (!work.stored()) {
      writer.uploadPart(work.upload().uploadId(), work.partNumber(), payload);
    }
    return new PartSummary(payload.byteCount(), Objects.requireNonNull(layout.get()));
  }

  /** The two sources and the formatter each hold a third of the task's rows. */
  private RowSource createSource(TableRows rows) {
    MemorySegment buffer = memory.allocateBytes("input buffer", READ_BUFFER_BYTES);
    return (firstRow, rowCount) ->
        session.openRuns(rows.selectRows(firstRow, rowCount, 0), buffer, bufferedRecords / 3);
  }

  private void deleteExtraTables(ObjectOperation.DeleteExtraTables work) {
    try {
      replacement.deleteExtraTables(work);
    } catch (WinnowException e) {
      LOG.warn(
          "The extra tables of the failed export to {} were not deleted: {}",
          location,
          e.getMessage());
    }
  }

  private void abortUpload(ObjectUpload upload) {
    try {
      writer.abortUpload(upload.uploadId());
    } catch (WinnowException e) {
      LOG.warn(
          "The parts of upload {} of {} were not deleted: {}",
          upload.uploadId(),
          location,
          e.getMessage());
    }
  }
}
