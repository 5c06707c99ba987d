package com.bilwater.winnow.server.worker.export;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.formats.result.FilePart;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.formats.result.RowSource;
import com.bilwater.winnow.protocol.message.ExportDescriptor;
import com.bilwater.winnow.protocol.message.ExportLease;
import com.bilwater.winnow.protocol.message.ExportUpload;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.ObjectOperation.PartSummary;
import com.bilwater.winnow.protocol.message.ObjectOperation.StoredCopies;
import com.bilwater.winnow.protocol.message.ObjectOperation.UploadState;
import com.bilwater.winnow.server.storage.read.ReadSession;
import com.bilwater.winnow.server.worker.result.TableRows;
import com.bilwater.winnow.stores.s3.Payload;
import com.bilwater.winnow.stores.s3.S3ObjectWriter;
import com.bilwater.winnow.stores.s3.S3ObjectWriter.Metadata;
import com.bilwater.winnow.stores.s3.S3ObjectWriter.StoredObject;
import com.bilwater.winnow.stores.s3.S3ObjectWriter.StoredPart;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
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
      case ObjectOperation.CheckOutput check -> {
        if (check.checksAccess()) {
          checkAccess(check.export());
        }
        return RecordCodec.encode(StoredCopies.class, listCopies(check.knownTableNames()));
      }
      case ObjectOperation.CompleteUpload completion -> completeUpload(completion);
      case ObjectOperation.DeleteReplacedObjects deletion ->
          new ExportCleanup(deletion.export(), objectOpener)
              .deleteReplacedObjects(deletion.primaryUpload());
      case ObjectOperation.EndUploads cleanup -> endUploads(cleanup.lease());
    }
    return new byte[0];
  }

  /** Uses each permission that an export needs. */
  private void checkAccess(ExportDescriptor export) {
    ExportObjects objects = new ExportObjects(export, objectOpener);
    List<String> locations = new ArrayList<>(export.listReusableLocations());
    export
        .listExtraTableNames()
        .forEach(name -> locations.add(export.formatImmutableLocation(name)));
    for (String checkedLocation : locations) {
      S3ObjectWriter checkedWriter = objects.openObject(checkedLocation);
      String uploadId = objects.createUpload(checkedLocation, "none");
      try {
        var _ = checkedWriter.listParts(uploadId);
        checkedWriter
            .findObject()
            .ifPresent(object -> objects.requireNoOtherResult(checkedLocation, object));
      } finally {
        checkedWriter.abortUpload(uploadId);
      }
    }
  }

  private StoredCopies listCopies(List<String> knownTableNames) {
    Set<String> tableNames = new TreeSet<>(knownTableNames);
    writer
        .findObject()
        .ifPresent(primary -> tableNames.addAll(primary.metadata().keysByTable().keySet()));
    tableNames.removeIf(
        name ->
            S3ObjectWriter.findPermittedObject(
                    objectOpener, ResultTable.formatLocation(location, name))
                .filter(object -> object.metadata().isExtraTable())
                .isEmpty());
    return new StoredCopies(List.copyOf(tableNames));
  }

  private UploadState openUpload(ObjectOperation.OpenUpload open) {
    ExportObjects objects = new ExportObjects(open.export(), objectOpener);
    ExportUpload logged = open.loggedUpload();
    // The parts are listed first, so that the object shows a completion that ended the upload.
    Optional<List<StoredPart>> parts =
        logged == null ? Optional.empty() : writer.listParts(logged.uploadId());
    Optional<StoredObject> object = writer.findObject();
    if (object.filter(objects::isOwnObject).isPresent()) {
      if (logged != null && parts.isPresent()) {
        writer.abortUpload(logged.uploadId());
      }
      return new UploadState(null, List.of());
    }
    if (logged != null) {
      if (object.isPresent() && !objects.canReplace(logged, object.get())) {
        throw writer.createChangeFailure();
      }
      if (parts.isPresent()) {
        return new UploadState(logged, parts.get().stream().map(StoredPart::partNumber).toList());
      }
    }
    object.ifPresent(stored -> objects.requireNoOtherResult(location, stored));
    Metadata previous = object.map(StoredObject::metadata).orElse(Metadata.NONE);
    return new UploadState(
        new ExportUpload(
            objects.createUpload(location, open.digest()),
            open.partCount(),
            object.map(StoredObject::entityTag).orElse(""),
            previous.exportId(),
            List.copyOf(previous.keysByTable().keySet())),
        List.of());
  }

  private void completeUpload(ObjectOperation.CompleteUpload completion) {
    ExportObjects objects = new ExportObjects(completion.export(), objectOpener);
    ExportUpload upload = completion.upload();
    if (location.equals(completion.export().output())) {
      ManifestInvalidation.deleteContradictingManifest(
          objects,
          upload,
          () ->
              !writer.listParts(upload.uploadId()).orElse(List.of()).isEmpty()
                  && writer.findObject().stream()
                      .allMatch(object -> objects.canReplace(upload, object)));
    }
    objects.completeUpload(location, upload, completion.partSizes());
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
      writer.uploadPart(work.uploadId(), work.partNumber(), payload);
    }
    return new PartSummary(payload.byteCount(), Objects.requireNonNull(layout.get()));
  }

  /** The two sources and the formatter each hold a third of the task's rows. */
  private RowSource createSource(TableRows rows) {
    MemorySegment buffer = memory.allocateBytes("input buffer", READ_BUFFER_BYTES);
    return (firstRow, rowCount) ->
        session.openRuns(rows.selectRows(firstRow, rowCount, 0), buffer, bufferedRecords / 3);
  }

  private void endUploads(ExportLease lease) {
    try {
      new ExportCleanup(lease.export(), objectOpener).endUploads(lease.uploadsByLocation());
    } catch (WinnowException e) {
      LOG.warn(
          "The cleanup of the failed export to {} is left to the leader: {}",
          location,
          e.getMessage());
    }
  }
}
