package com.bilwater.winnow.server.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentDeletionTest {
  @TempDir Path directory;

  @Test
  void asksForARetryIfTheJobIsDeletedWhileItsInputIsCompared() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false);
        RpcServer<Message> worker =
            RpcServer.bind(
                "127.0.0.1:0",
                Message.class,
                cluster.credentials,
                TransportOptions.createDefault(false))) {
      worker.start(request -> deleteJobDuringListing(cluster, request));
      var registration =
          CoordinatorFixtures.createRegistration("a", 1, "127.0.0.1:" + worker.getPort());
      cluster.sendAcknowledged(registration);
      String submission = CoordinatorFixtures.createSubmissionJson("night", "");
      JobStatus status = cluster.callApi("POST", "/v1/jobs", submission, JobStatus.class);
      while (status.progress().driverWorkerId() == null) {
        cluster.callNodePort(
            0, CoordinatorFixtures.createHeartbeat(registration.worker(), null, List.of()));
        status = cluster.callApi("GET", "/v1/jobs/1?wait_millis=10", "", JobStatus.class);
      }
      cluster.sendAcknowledged(CoordinatorFixtures.createAcceptance(new JobLease(1, 1)));

      String body = cluster.callApi("POST", "/v1/jobs", submission, 503).body();

      assertTrue(body.contains("was deleted during its submission"), body);
      assertEquals("2", cluster.callApi("POST", "/v1/jobs", submission, JobStatus.class).id());
    }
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
