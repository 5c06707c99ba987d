package com.bilwater.winnow.server.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ListingDigest;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConcurrentDeletionTest {
  @TempDir Path directory;

  @Test
  void asksForARetryIfTheJobIsDeletedWhileItsInputIsCompared() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false);
        RpcServer<Message> worker = bindWorker(cluster)) {
      worker.start(request -> deleteJobDuringListing(cluster, request));
      String submission = startJob(cluster, worker);
      cluster.sendAcknowledged(CoordinatorFixtures.createAcceptance(new JobLease(1, 1)));

      String body = cluster.callApi("POST", "/v1/jobs", submission, 503).body();

      assertTrue(body.contains("was deleted during its submission"), body);
      assertEquals("2", cluster.callApi("POST", "/v1/jobs", submission, JobStatus.class).id());
    }
  }

  /** The driver reports no listing and is replaced, but its successor keeps the logged snapshot. */
  @ParameterizedTest
  @CsvSource({"0, 200", "1, 409"})
  void comparesTheLoggedSnapshotOfAJobWithoutAListing(String currentSnapshotId, int expectedStatus)
      throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false);
        RpcServer<Message> worker = bindWorker(cluster)) {
      worker.start(
          request -> {
            if (Message.ForCatalog.unwrapRequest(request) instanceof Message.ForProcess wrapper
                && Message.decodeMessage(wrapper.request())
                    instanceof TaskMessage.DigestInput digest) {
              String snapshotId =
                  Objects.requireNonNullElse(digest.selection().snapshotId(), currentSnapshotId);
              return new TaskMessage.InputDigest(
                  FileSetDigest.ofFile(new InputFile("/input/" + snapshotId, 1, "")),
                  new long[0],
                  0,
                  1);
            }
            return new Message.Ack();
          });
      String submission = startJob(cluster, worker);
      cluster.sendAcknowledged(
          new CatalogMessage.RecordListing(
              new JobLease(1, 1), "/input", ListingDigest.ofSnapshot("0")));

      var response =
          new FutureTask<>(() -> cluster.callApi("POST", "/v1/jobs", submission, expectedStatus));
      Thread thread = Thread.startVirtualThread(response);
      do {
        sendHeartbeat(cluster, worker);
      } while (!thread.join(Duration.ofMillis(50)));
      response.get();
    }
  }

  private static RpcServer<Message> bindWorker(CoordinatorCluster cluster) throws Exception {
    return RpcServer.bind(
        "127.0.0.1:0", Message.class, cluster.credentials, TransportOptions.createDefault(false));
  }

  private static MembershipMessage.RegisterWorker createRegistration(RpcServer<Message> worker) {
    return CoordinatorFixtures.createRegistration("a", 1, "127.0.0.1:" + worker.getPort());
  }

  private static void sendHeartbeat(CoordinatorCluster cluster, RpcServer<Message> worker)
      throws Exception {
    cluster.callNodePort(
        0,
        CoordinatorFixtures.createHeartbeat(createRegistration(worker).worker(), null, List.of()));
  }

  /** Returns the submission of job 1, once it has a driver. */
  private static String startJob(CoordinatorCluster cluster, RpcServer<Message> worker)
      throws Exception {
    cluster.sendAcknowledged(createRegistration(worker));
    String submission = CoordinatorFixtures.createSubmissionJson("night", "");
    JobStatus status = cluster.callApi("POST", "/v1/jobs", submission, JobStatus.class);
    while (status.progress().driverWorkerId() == null) {
      sendHeartbeat(cluster, worker);
      status = cluster.callApi("GET", "/v1/jobs/1?wait_millis=10", "", JobStatus.class);
    }
    return submission;
  }

  private static Message deleteJobDuringListing(CoordinatorCluster cluster, Message request)
      throws Exception {
    if (Message.ForCatalog.unwrapRequest(request) instanceof Message.ForProcess wrapper
        && Message.decodeMessage(wrapper.request()) instanceof TaskMessage.DigestInput) {
      cluster.callApi("POST", "/v1/jobs/1/cancel", "", 200);
      cluster.callApi("DELETE", "/v1/jobs/1", "", 204);
      return new Message.Failure(new Reason(ErrorCode.INPUT_NOT_FOUND, "/input does not exist"));
    }
    return new Message.Ack();
  }
}
