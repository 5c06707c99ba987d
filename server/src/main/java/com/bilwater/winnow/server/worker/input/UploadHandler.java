package com.bilwater.winnow.server.worker.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.UploadChunk;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.server.http.HttpCall;
import com.bilwater.winnow.server.http.HttpEndpoint;
import com.bilwater.winnow.server.storage.StorageService;
import com.bilwater.winnow.server.worker.membership.CoordinatorClient;
import com.bilwater.winnow.server.worker.membership.MembershipAgent;
import java.io.IOException;
import java.time.Duration;

/**
 * Stores a chunk of an uploaded file. The job's driver must first confirm that it expects this
 * chunk here, so a client can neither overwrite another block nor raise a job's epoch.
 */
public final class UploadHandler implements HttpEndpoint.Handler {
  public static final String PATH = "/v1/uploads/{job}/{epoch}/{block}";
  private static final Duration DRIVER_TIMEOUT = Duration.ofSeconds(5);

  private final String baseUrl;
  private final RpcClient<Message> client;
  private final MembershipAgent membership;
  private final StorageService storage;

  public UploadHandler(
      String baseUrl,
      RpcClient<Message> client,
      MembershipAgent membership,
      StorageService storage) {
    this.baseUrl = baseUrl;
    this.client = client;
    this.membership = membership;
    this.storage = storage;
  }

  @Override
  public void handleCall(HttpCall call) throws IOException {
    JobLease lease =
        new JobLease(call.getLongPathParameter("job"), (int) call.getLongPathParameter("epoch"));
    long blockId = call.getLongPathParameter("block");
    String driverId = String.valueOf(call.getQueryParameter("driver"));
    WorkerInfo driver = membership.getView().workers().get(driverId);
    if (driver == null) {
      throw new WinnowException(
          ErrorCode.STALE_EPOCH, "Worker " + driverId + " is unknown; list the uploads again");
    }
    UploadChunk chunk = findPendingChunk(driver, lease, call);
    String contentLength = call.getExchange().getRequestHeaders().getFirst("Content-Length");
    if (!Long.toString(chunk.length()).equals(contentLength)) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "Content-Length is " + contentLength + " but the chunk's length is " + chunk.length());
    }
    long byteCount = storage.storeRawBlock(lease, blockId, call.openRequestBody());
    callDriver(
        driver, new DriverMessage.UploadStored(lease, blockId, byteCount), Message.Ack.class);
    call.sendJson(200, "{}");
  }

  private UploadChunk findPendingChunk(WorkerInfo driver, JobLease lease, HttpCall call) {
    String urlPrefix = baseUrl + call.getExchange().getRequestURI().getRawPath() + "?";
    Message request = new DriverMessage.ListUploads(lease, false);
    for (UploadChunk chunk :
        callDriver(driver, request, DriverMessage.PendingUploads.class).chunks()) {
      if (chunk.url().startsWith(urlPrefix)) {
        return chunk;
      }
    }
    throw new WinnowException(
        ErrorCode.STALE_EPOCH,
        "Job " + lease.jobId() + " does not expect this chunk here; list the uploads again");
  }

  private <T extends Message> T callDriver(WorkerInfo driver, Message request, Class<T> replyType) {
    try {
      return CoordinatorClient.requireReply(
          client.call(driver.address(), request, DRIVER_TIMEOUT), replyType);
    } catch (TransportException e) {
      throw new WinnowException(
          ErrorCode.CLUSTER_UNAVAILABLE, e.getMessage() + "; list the uploads again", e);
    }
  }
}
