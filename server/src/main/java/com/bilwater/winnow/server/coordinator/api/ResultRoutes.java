package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.service.CoordinatorService;
import com.bilwater.winnow.server.http.HttpCall;
import com.bilwater.winnow.server.http.ResultAbsentException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The requests for a published result, which a worker serves. */
final class ResultRoutes {
  private static final long MAX_CENTERS_BYTES = 4 << 20;

  /** The heap for decoding the manifest of the widest result. */
  private static final long MANIFEST_BYTES = 3 << 20;

  private final CoordinatorService service;
  private final HttpRelay relay;

  ResultRoutes(CoordinatorService service, HttpRelay relay) {
    this.service = service;
    this.relay = relay;
  }

  void redirectDownload(HttpCall call) throws IOException {
    StoredResult result = readResult(call);
    String query = call.getExchange().getRequestURI().getRawQuery();
    call.sendRedirect(
        selectDownloadUrl(JobRoutes.getJobId(call), result) + (query == null ? "" : "?" + query));
  }

  void listParts(HttpCall call) throws IOException {
    StoredResult result = readResult(call);

    List<WorkerInfo> workers =
        service.callLeader(leader -> leader.getFleet().listDownloadWorkers(result));
    Map<String, String> machineIds =
        service.callLeader(
            leader ->
                leader.getCatalog().getWorkers().getEntries().stream()
                    .filter(worker -> result.isHeldBy(worker.getId()))
                    .collect(
                        Collectors.toMap(
                            WorkerEntry::getId, worker -> worker.getInfo().machineId())));
    String tableName = call.getQueryParameter("table");
    JsonBodies.sendValue(
        call,
        readManifest(
            result,
            manifest ->
                ResultPartPlanner.planParts(
                    manifest, manifest.getTable(tableName), workers, machineIds)));
  }

  /** Bounds the manifests that are decoded at once, so {@code reader} must not wait. */
  private static <T> T readManifest(StoredResult result, Function<ResultManifest, T> reader)
      throws IOException {
    try (var _ = new RequestHeap(HeapUse.METADATA).reserveBytes(MANIFEST_BYTES)) {
      return reader.apply(result.decodeManifest());
    }
  }

  private static boolean hasFewCenters(ResultManifest manifest) {
    ResultManifest.Table table = manifest.tables().getFirst();
    return table.columns().getFirst().name().equals("center")
        && table.csvBytes() <= MAX_CENTERS_BYTES;
  }

  private StoredResult readResult(HttpCall call) {
    long jobId = JobRoutes.getJobId(call);
    StoredResult result =
        ResultAbsentException.requireResult(
            () -> service.readLinearizable(leader -> leader.getCatalog().getResult(jobId)));
    String tableName = call.getQueryParameter("table");
    return service.callLeader(
        leader -> {
          leader.getCatalog().requireTableAvailable(jobId, tableName);
          return result;
        });
  }

  /**
   * Relays a small table of centers to the web page, whose browser may not reach the workers.
   * Centers are not input records, which never pass through a coordinator.
   */
  void relayCenters(HttpCall call) throws IOException {
    long jobId = JobRoutes.getJobId(call);
    StoredResult result = readResult(call);
    if (!readManifest(result, ResultRoutes::hasFewCenters)) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "The result of job %d is not a table of centers of at most %d bytes; download the result"
              .formatted(jobId, MAX_CENTERS_BYTES));
    }
    relay.relayResponse(call, selectDownloadUrl(jobId, result), ErrorCode.BLOCK_UNAVAILABLE);
  }

  private String selectDownloadUrl(long jobId, StoredResult result) {
    return service
            .callLeader(leader -> leader.getFleet().listDownloadWorkers(result))
            .getFirst()
            .httpUrl()
        + "/v1/jobs/"
        + jobId
        + "/result";
  }
}
