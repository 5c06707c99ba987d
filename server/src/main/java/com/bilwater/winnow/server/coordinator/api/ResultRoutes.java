package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.coordinator.service.CoordinatorService;
import com.bilwater.winnow.server.http.HttpCall;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import javax.net.ssl.HttpsURLConnection;

/** The requests for a published result, which a worker serves. */
final class ResultRoutes {
  private static final long MAX_CENTERS_BYTES = 4 << 20;
  private static final int WORKER_TIMEOUT_MILLIS = 10_000;

  private final CoordinatorService service;
  private final ClusterCredentials credentials;

  ResultRoutes(CoordinatorService service, ClusterCredentials credentials) {
    this.service = service;
    this.credentials = credentials;
  }

  void redirectDownload(HttpCall call) throws IOException {
    long jobId = JobRoutes.getJobId(call);
    try {
      StoredResult result =
          service.readLinearizable(leader -> leader.getCatalog().getResult(jobId));
      String query = call.getExchange().getRequestURI().getRawQuery();
      call.sendRedirect(selectDownloadUrl(jobId, result) + (query == null ? "" : "?" + query));
    } catch (WinnowException failure) {
      if (failure.getCode() == ErrorCode.JOB_NOT_FOUND
          || failure.getCode() == ErrorCode.CLUSTER_UNAVAILABLE) {
        throw failure;
      }
      call.sendError(409, failure.getReason());
    }
  }

  /**
   * Relays a small table of centers to the web page, whose browser may not reach the workers.
   * Centers are not input records, which never pass through a coordinator.
   */
  void relayCenters(HttpCall call) throws IOException {
    long jobId = JobRoutes.getJobId(call);
    StoredResult result = service.readLinearizable(leader -> leader.getCatalog().getResult(jobId));
    ResultManifest.Table table = result.decodeManifest().tables().getFirst();
    if (!table.columns().getFirst().name().equals("center")
        || table.csvBytes() > MAX_CENTERS_BYTES) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "The result of job %d is not a table of centers of at most %d bytes; download the result"
              .formatted(jobId, MAX_CENTERS_BYTES));
    }
    var connection =
        URI.create(selectDownloadUrl(jobId, result)).toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection httpsConnection) {
      httpsConnection.setSSLSocketFactory(credentials.getSslContext().getSocketFactory());
    }
    connection.setConnectTimeout(WORKER_TIMEOUT_MILLIS);
    connection.setReadTimeout(WORKER_TIMEOUT_MILLIS);
    connection.setRequestProperty("Authorization", "Bearer " + credentials.getClientToken());
    try (InputStream input = connection.getInputStream()) {
      input.transferTo(call.startResponse(200, "text/csv; charset=utf-8", table.csvBytes()));
    } catch (IOException exception) {
      throw new WinnowException(
          ErrorCode.BLOCK_UNAVAILABLE,
          "Cannot read the centers of job " + jobId + ": " + exception.getMessage(),
          exception);
    }
  }

  private String selectDownloadUrl(long jobId, StoredResult result) {
    return service.callLeader(leader -> leader.getFleet().selectDownloadWorker(result)).httpUrl()
        + "/v1/jobs/"
        + jobId
        + "/result";
  }
}
