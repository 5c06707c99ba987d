package com.bilwater.winnow.server.worker.download;

import static com.bilwater.winnow.core.error.ParameterChecks.requireValid;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.MappedList;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.PackedRows;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.http.HttpCall;
import com.bilwater.winnow.server.http.HttpEndpoint;
import com.bilwater.winnow.server.http.ResultAbsentException;
import com.bilwater.winnow.server.storage.StorageService;
import com.bilwater.winnow.server.worker.membership.CoordinatorClient;
import com.bilwater.winnow.server.worker.membership.MembershipAgent;
import com.bilwater.winnow.server.worker.result.TableRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Serves the tables of published results. */
public final class DownloadHandler implements HttpEndpoint.Handler {
  public static final String PATH = "/v1/jobs/{job}/result";

  private static final Duration MIGRATION_POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration TIME_SLICE = Duration.ofMillis(100);

  /** About twice what a download without a slot keeps for its connection and one batch. */
  private static final long HEAP_BYTES_PER_DOWNLOAD = 600 << 10;

  /** Further Parquet downloads read each row group again, in several passes. */
  private static final int MAX_BUFFERED_ROW_GROUPS = 2;

  /** A row group has 1 MiB, in pages that grow by doubling. */
  private static final int ROW_GROUP_BUFFER_BYTES = 2 << 20;

  private static final int MAX_RANGE_BUFFER_BYTES = 5 << 20;

  /** The buffers take at most an eighth of the heap, so a worker of 256 MiB has none. */
  private static final int MAX_BUFFERED_RANGES =
      (int) Math.min(12, Runtime.getRuntime().maxMemory() / 8 / MAX_RANGE_BUFFER_BYTES);

  private final UnaryOperator<Message> leaderCall;
  private final MembershipAgent membership;
  private final StorageService storage;
  private final DownloadSlots slots;
  private final ManifestCache manifests =
      new ManifestCache(this::requestResult, NodeRuntime.getCurrent()::getTimeNanos);
  private final Semaphore downloadPermits =
      new Semaphore((int) (Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_DOWNLOAD));
  private final DownloadHeap heap =
      new DownloadHeap(HeapAccount.getInstance(), DownloadSession.QUEUE_TIMEOUT);
  private final Semaphore rangePermits = new Semaphore(MAX_BUFFERED_RANGES);
  private final Semaphore rowGroupPermits = new Semaphore(MAX_BUFFERED_ROW_GROUPS);

  public DownloadHandler(
      UnaryOperator<Message> leaderCall,
      MembershipAgent membership,
      StorageService storage,
      int coreCount) {
    this.leaderCall = leaderCall;
    this.membership = membership;
    this.storage = storage;
    slots = new DownloadSlots(3 + coreCount, TIME_SLICE);
  }

  @Override
  public void handleCall(HttpCall call) throws IOException {
    if (!downloadPermits.tryAcquire()) {
      throw DownloadSession.createBusyFailure();
    }
    try {
      sendMigratedTable(call);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, "The worker is stopping", e);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      downloadPermits.release();
    }
  }

  /** Waits while a table of an earlier release has no checksums, which every read must name. */
  private void sendMigratedTable(HttpCall call) throws IOException, InterruptedException {
    // The client of a later range has already asked the leader, for the list of parts.
    boolean cached = call.getLongQueryParameter("first_row", 0) > 0;
    long maxPollCount = DownloadSession.QUEUE_TIMEOUT.dividedBy(MIGRATION_POLL_INTERVAL);
    for (int pollCount = 0; !trySendTable(call, cached && pollCount == 0); pollCount++) {
      if (pollCount == maxPollCount) {
        throw new WinnowException(
            ErrorCode.CLUSTER_UNAVAILABLE,
            "The result of job %d is from an earlier release, and is being checked against its digest; retry"
                .formatted(call.getLongPathParameter("job")));
      }
      NodeRuntime.getCurrent().sleep(MIGRATION_POLL_INTERVAL);
    }
  }

  /** Returns false, and sends nothing, if a block of the table has no checksum. */
  private boolean trySendTable(HttpCall call, boolean cached)
      throws IOException, InterruptedException {
    long jobId = call.getLongPathParameter("job");
    ResultFormat format = parseFormat(call.getQueryParameter("format"));
    String tableName = call.getQueryParameter("table");
    try (DownloadHeap.Reservation reservation =
        heap.reserveDownload(
            () -> cached ? manifests.getResult(jobId) : requestResult(jobId),
            result ->
                DownloadHeap.estimateBytes(
                    result.manifest(), result.manifest().getTable(tableName), format))) {
      if (reservation == null) {
        throw DownloadSession.createBusyFailure();
      }
      ResultManifest manifest = reservation.result.manifest();
      if (!manifest
          .streamBlocks(manifest.getTable(tableName))
          .allMatch(replicas -> replicas.block().hasChecksum())) {
        return false;
      }
      sendTable(call, jobId, reservation.result, format);
      return true;
    }
  }

  private void sendTable(
      HttpCall call, long jobId, CatalogMessage.PublishedResult result, ResultFormat format)
      throws IOException {
    ResultManifest.Table table = result.manifest().getTable(call.getQueryParameter("table"));
    long firstRow = getRowParameter(call, "first_row", 0, table.recordCount());
    long remainingRowCount = table.recordCount() - firstRow;
    long rowCount = getRowParameter(call, "row_count", remainingRowCount, remainingRowCount);
    DownloadLimits limits = DownloadLimits.create(result);
    TableRows rows = new TableRows(locateSlices(result.manifest(), table));
    try (DownloadSession session = new DownloadSession(jobId, rows, limits, slots, storage)) {
      boolean sendsPages =
          format == ResultFormat.CSV
              && call.getLongQueryParameter("page_version", -1) == PageFormat.VERSION;
      TableResponse response = new TableResponse(call, table, session, sendsPages);
      if (format == ResultFormat.PARQUET) {
        requireValid(
            rowCount == table.recordCount(), "row_count", rowCount, "all rows with format=parquet");
        sendParquet(response, limits, call.getBooleanQueryParameter("trailer"));
      } else {
        sendRange(response, limits, firstRow, rowCount, sendsPages);
      }
    }
  }

  private CatalogMessage.PublishedResult requestResult(long jobId) {
    Message reply = leaderCall.apply(new CatalogMessage.GetResult(jobId));
    return ResultAbsentException.requireResult(
        () -> CoordinatorClient.requireReply(reply, CatalogMessage.PublishedResult.class));
  }

  private void sendRange(
      TableResponse response, DownloadLimits limits, long firstRow, long rowCount, boolean asPages)
      throws IOException {
    long bufferBytes = response.estimateBufferBytes(rowCount, asPages);
    // Like a row group, a buffered range outlasts a preemption, and so needs a share of its own.
    boolean buffered =
        bufferBytes > 0
            && bufferBytes <= MAX_RANGE_BUFFER_BYTES
            && rowCount <= 4 * limits.bufferRecords()
            && limits.maxDownloadCount()
                >= slots.getSlotCount() + MAX_BUFFERED_ROW_GROUPS + MAX_BUFFERED_RANGES
            && rangePermits.tryAcquire();
    try (var bufferHeap = buffered ? heap.tryReserveOptionalBuffer(bufferBytes) : null) {
      byte[] buffer = new byte[bufferHeap == null ? 0 : (int) bufferBytes];
      if (asPages) {
        response.sendPages(firstRow, rowCount, buffer);
      } else {
        response.sendCsv(firstRow, rowCount, buffer);
      }
    } finally {
      rangePermits.release(buffered ? 1 : 0);
    }
  }

  private void sendParquet(TableResponse response, DownloadLimits limits, boolean hasTrailer)
      throws IOException {
    // A preempted download keeps its row group, which therefore needs a share of the cap of its
    // own.
    boolean buffered =
        limits.maxDownloadCount() >= slots.getSlotCount() + MAX_BUFFERED_ROW_GROUPS
            && rowGroupPermits.tryAcquire();
    try (var bufferHeap = buffered ? heap.tryReserveOptionalBuffer(ROW_GROUP_BUFFER_BYTES) : null) {
      response.sendParquet(
          bufferHeap == null ? 0 : 2 * limits.bufferRecords(),
          () -> bufferHeap != null && heap.tryReleaseOptionalBuffer(bufferHeap),
          hasTrailer);
    } finally {
      rowGroupPermits.release(buffered ? 1 : 0);
    }
  }

  private static long getRowParameter(HttpCall call, String name, long defaultValue, long max) {
    long value = call.getLongQueryParameter(name, defaultValue);
    requireValid(value >= 0 && value <= max, name, value, "from 0 to " + max);
    return value;
  }

  private List<BlockSlice> locateSlices(ResultManifest manifest, ResultManifest.Table table) {
    Map<String, WorkerInfo> workers = membership.getView().workers();
    PackedRows.View<ResultManifest.Replicas> blocks = manifest.blocks();
    List<BlockSlice> slices = table.slices();
    return new MappedList<>(
        slices.size(),
        index -> {
          BlockSlice slice = slices.get(index);
          ResultManifest.Replicas replicas = blocks.getByKey(slice.blockId());
          return slice.withReplicas(
              replicas.workerIds().stream()
                  .map(workers::get)
                  .filter(Objects::nonNull)
                  .map(WorkerInfo::address)
                  .toList(),
              replicas.block().checksum());
        });
  }

  private static ResultFormat parseFormat(@Nullable String name) {
    for (ResultFormat format : ResultFormat.values()) {
      if (format.name().equalsIgnoreCase(name == null ? "csv" : name)) {
        return format;
      }
    }
    throw new WinnowException(
        ErrorCode.INVALID_PARAMETER, "format is '" + name + "' but must be csv or parquet");
  }
}
