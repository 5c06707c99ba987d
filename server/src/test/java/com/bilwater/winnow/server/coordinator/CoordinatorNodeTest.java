package com.bilwater.winnow.server.coordinator;

import static com.bilwater.winnow.server.coordinator.CoordinatorFixtures.createRegistration;
import static com.bilwater.winnow.server.coordinator.CoordinatorFixtures.createSubmissionJson;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.BatchList;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.BatchSelector;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobEventList;
import com.bilwater.winnow.protocol.api.JobList;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadChunk;
import com.bilwater.winnow.protocol.api.UploadList;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.api.WorkerSelector;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoordinatorNodeTest {
  @TempDir Path directory;

  @ParameterizedTest(name = "tlsEnabled={0}")
  @ValueSource(booleans = {false, true})
  void servesAJobAcrossTheReplacementOfTheLeader(boolean tlsEnabled) throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 3, tlsEnabled)) {
      cluster.sendAcknowledged(createRegistration("a", 1, cluster.workerAddress));
      String submission =
          createSubmissionJson("night", "'seed': -9223372036854775807, 'parameters': {'k': 5},");
      assertEquals("1", cluster.callApi("POST", "/v1/jobs", submission, JobStatus.class).id());

      int oldLeader = cluster.waitForLeader();
      int follower = (oldLeader + 1) % 3;
      var redirect =
          cluster.sendRequest(
              follower,
              "GET",
              "/v1/jobs/1?until=accepted",
              "",
              cluster.credentials.getClientToken());
      assertEquals(
          cluster.nodes.get(oldLeader).getHttpUrl() + "/v1/jobs/1?until=accepted",
          redirect.headers().firstValue("Location").orElseThrow());
      assertEquals(
          new MembershipMessage.NotLeader(cluster.nodes.get(oldLeader).getNodeAddress()),
          cluster.callNodePort(follower, new CatalogMessage.GetResult(1)));
      byte[] query = RecordCodec.encode(Message.class, new MembershipMessage.FindLeader());
      assertEquals(
          new Message.Ack(), cluster.callNodePort(follower, new MembershipMessage.Relay(query)));

      cluster.nodes.remove(oldLeader).close();
      assertEquals(
          "DOWN",
          cluster
              .callApi("GET", "/v1/cluster", "", ClusterStatus.class)
              .nodes()
              .get(oldLeader)
              .state());
      cluster.startWithEmptyDisk(oldLeader);
      cluster.nodes.remove(cluster.waitForLeader()).close();
      assertEquals("1", cluster.callApi("POST", "/v1/jobs", submission, JobStatus.class).id());
      cluster.callApi("POST", "/v1/jobs", submission.replace("807", "806"), 409);

      int leader = cluster.waitForLeader();
      cluster.nodes.keySet().stream()
          .filter(index -> index != leader)
          .forEach(index -> cluster.nodes.get(index).close());
      assertEquals(
          503,
          cluster
              .sendRequest(leader, "GET", "/v1/jobs/1", "", cluster.credentials.getClientToken())
              .statusCode());
    }
  }

  @Test
  void answersEveryOperationAsDescribed() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false);
        var executor = Executors.newSingleThreadExecutor()) {
      var registration = createRegistration("a", 1, cluster.workerAddress);
      cluster.sendAcknowledged(registration);
      cluster.callApi("POST", "/v1/jobs", createSubmissionJson("first", ""), 200);
      while (cluster
              .callApi("GET", "/v1/jobs/1?wait_millis=10", "", JobStatus.class)
              .progress()
              .driverWorkerId()
          == null) {
        cluster.callNodePort(
            0, CoordinatorFixtures.createHeartbeat(registration.worker(), null, List.of()));
      }
      assertEquals(
          List.of(), cluster.callApi("GET", "/v1/jobs/1/uploads", "", UploadList.class).chunks());
      cluster.callApi("GET", "/v1/jobs/1/result", "", 409);
      cluster.callApi("DELETE", "/v1/jobs/1", "", 409);

      Future<JobStatus> finished =
          executor.submit(
              () -> cluster.callApi("GET", "/v1/jobs/1?wait_millis=999999", "", JobStatus.class));
      JobLease lease = new JobLease(1, 1);
      var publication = CoordinatorFixtures.createPublication(lease, "a");
      for (Message request :
          List.of(
              CoordinatorFixtures.createAcceptance(lease),
              CoordinatorFixtures.createCommit(lease, 0),
              publication)) {
        cluster.sendAcknowledged(request);
      }
      assertEquals(publication.manifest().metrics(), finished.get().result().metrics());
      assertEquals(
          new CatalogMessage.PublishedResult(publication.manifest(), Long.MAX_VALUE, false),
          cluster.callNodePort(0, new CatalogMessage.GetResult(1)));
      cluster.callNodePort(
          0, CoordinatorFixtures.createHeartbeat(registration.worker(), null, List.of()));
      assertEquals(
          "http://" + cluster.workerAddress + "/v1/jobs/1/result?format=csv",
          cluster
              .callApi("GET", "/v1/jobs/1/result?format=csv", "", 307)
              .headers()
              .firstValue("Location")
              .orElseThrow());
      cluster.callApi("GET", "/v1/jobs/1/parts", "", 200);
      checkBatchOperations(cluster);
      cluster.callApi("GET", "/v1/jobs/1/centers", "", 400);
      assertEquals(
          JobState.SUCCEEDED,
          cluster.callApi("POST", "/v1/jobs/1/cancel", "", JobStatus.class).state());
      assertEquals(
          "SUCCEEDED",
          cluster
              .callApi("GET", "/v1/jobs/1/events", "", JobEventList.class)
              .events()
              .getLast()
              .type());
      assertTrue(
          cluster
              .callApi("GET", "/metrics", "", 200)
              .body()
              .contains("winnow_jobs{state=\"SUCCEEDED\"} 1\n"));
      cluster.callApi("DELETE", "/v1/jobs/1", "", 204);
      cluster.callApi("GET", "/v1/jobs/1", "", 404);

      String rack = "{\"rack\": \"rack-a\"}";
      cluster.callApi("POST", "/v1/workers/remove", rack, 400);
      cluster.callApi("POST", "/v1/workers/undrain", rack, 200);
      assertEquals(
          "DRAINED",
          cluster
              .callApi("POST", "/v1/workers/drain", rack, ClusterStatus.class)
              .nodes()
              .getFirst()
              .state());
      cluster.callApi("POST", "/v1/workers/remove", rack, 200);
      assertEquals(
          1, cluster.callApi("GET", "/v1/cluster", "", ClusterStatus.class).nodes().size());

      cluster.callApi("POST", "/v1/jobs", createSubmissionJson("second", ""), 200);
      cluster.callApi("POST", "/v1/jobs/2/cancel", "", 200);
      for (String resource : List.of("result", "parts", "centers")) {
        cluster.callApi("GET", "/v1/jobs/2/" + resource, "", 409);
      }
      assertEquals(
          JobState.CANCELLED,
          cluster.callApi("GET", "/v1/jobs?limit=1", "", JobList.class).jobs().getFirst().state());

      JobSpec spec = ApiJson.GSON.fromJson(createSubmissionJson("", ""), SubmitRequest.class).job();
      assertEquals(JobSpec.DEFAULT_MAX_ROUNDS, spec.maxRounds());
      cluster.openApi.checkRecord(
          new SubmitRequest(
              "id",
              spec,
              new UploadOffer(List.of(new InputFile("/input", 1, "1")), List.of(), false)));
      cluster.openApi.checkRecord(
          new UploadChunk("/input", 0, 1, "url", new InputFile("/input", 1, "1")));
      cluster.openApi.checkRecord(new WorkerSelector("a", null));
    }
  }

  private static void checkBatchOperations(CoordinatorCluster cluster) throws Exception {
    cluster.callApi(
        "POST",
        "/v1/batches",
        ApiJson.GSON.toJson(new BatchRun("night", "run", List.of("job"))),
        204);
    cluster.callApi("POST", "/v1/batches", "{}", 400);
    cluster.callApi(
        "POST",
        "/v1/batches/cancel",
        ApiJson.GSON.toJson(new BatchSelector("night", "cancellation")),
        204);
    assertEquals(
        1,
        cluster
            .callApi("GET", "/v1/batches", "", BatchList.class)
            .batches()
            .getFirst()
            .unsubmittedCount());
  }

  @Test
  void recognizesRestartByTheLogDirectory() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      assertTrue(CoordinatorNode.isRestart(cluster.getDataDirectory(0)));
      assertFalse(CoordinatorNode.isRestart(directory));
    }
  }

  @Test
  void rejectsMalformedAndOversizedRequests() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      for (String body :
          List.of(
              "",
              "{",
              "[]",
              "null",
              "{}",
              "{'job': 1}",
              "{'job': {}} {}",
              "{'job': {'parameters': {'k': null}}}",
              "{'job': {'sead': 1}}",
              "{'job': {}, 'requestId': 'a'}",
              "{'job': {}, 'request_id': 1}",
              "{'job': {'seed': '1'}}",
              "{'job': {'name': true}}",
              "{'job': {'max_input_fraction': '0.5'}}",
              "{'job': {'parameters': [['k', '5']]}}",
              "{'job': {'input_options': {'header': 'yes'}}}",
              "{'job': {'input_options': {'columns': 'a,b'}}}",
              "{'job': {'input_options': {'columns': [null]}}}",
              "{'job': {}, 'upload': {'files': [], 'forced': 'yes'}}",
              "{'job': {}, 'manifest_entry': {}, 'base_directory': '/'}",
              "{'manifest_entry': {}, 'base_directory': 'night'}",
              "{'job': {'seed': 1.5}}",
              "{'job': {'max_rounds': 4294967302}}",
              "{'job': {'max_input_fraction': 'x'}}",
              "{'job': {'input_options': {'delimeter': ','}}}",
              "{'job': {}, 'upload': {'files': [{}]}}",
              "{'job': {'parameters': " + "[".repeat(10_000))) {
        assertEquals(
            ErrorCode.INVALID_PARAMETER,
            ApiJson.GSON
                .fromJson(
                    cluster.callApi("POST", "/v1/jobs", body.replace('\'', '"'), 400).body(),
                    Reason.class)
                .code());
      }
      cluster.callApi("POST", "/v1/jobs", " ".repeat((8 << 20) + 1), 413);
      cluster.callApi("POST", "/v1/jobs", "{\"job\": [" + "{},".repeat(1_000_000), 413);
      cluster.callApi("GET", "/v1/jobs/x", "", 404);
      cluster.callApi("GET", "/v1/jobs/1?until=never", "", 400);
      cluster.callApi("POST", "/v1/workers/drain", "{\"rack\": \"\"}", 400);
      assertEquals(List.of(), cluster.callApi("GET", "/v1/jobs", "", JobList.class).jobs());
      assertEquals(
          JobState.REFUSED,
          cluster
              .callApi("POST", "/v1/jobs", "{\"job\": {\"type\": \"other\"}}", JobStatus.class)
              .state());
    }
  }

  @Test
  void acceptsEachLimitAtItsValueAndRejectsOneMore() throws Exception {
    String file = "{'location': '/a', 'size_bytes': 1, 'version': '1'}";
    List<IntFunction<String>> bodiesByExcess =
        List.of(
            excess -> "{'job': {}}" + " ".repeat((8 << 20) - 11 + excess),
            excess -> "{'job': {'name': '" + "😀".repeat(512 + excess) + "'}}",
            excess -> "{'job': {}, 'request_id': '" + "😀".repeat(1024 + excess) + "'}",
            excess ->
                "{'job': {}, 'upload': {'files': ["
                    + file
                    + ("," + file).repeat(49_999 + excess)
                    + "]}}",
            // The document, job and 299,998 members, of which Gson keeps the last.
            excess -> "{'job': {'seed': 1" + ", 'seed': 1".repeat(299_997 + excess) + "}}");
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      String token = cluster.credentials.getClientToken();
      cluster.waitForLeader();
      for (IntFunction<String> bodyByExcess : bodiesByExcess) {
        cluster.callApi("POST", "/v1/jobs", bodyByExcess.apply(0).replace('\'', '"'), 200);
        String body = bodyByExcess.apply(1).replace('\'', '"');
        int status = cluster.sendRequest(0, "POST", "/v1/jobs", body, token).statusCode();
        assertTrue(status == 400 || status == 413, "status " + status);
      }
    }
  }

  @Test
  void requiresTheRightCredentialOnEachPort() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      cluster.waitForLeader();
      String nodeSecret = Files.readString(directory.resolve("credentials/node.secret")).strip();
      for (var path : cluster.openApi.getPaths().entrySet()) {
        for (var operation : path.getValue().getAsJsonObject().entrySet()) {
          for (String token : Arrays.asList(null, "wrong", nodeSecret)) {
            var response =
                cluster.sendRequest(
                    0,
                    operation.getKey().toUpperCase(Locale.ROOT),
                    path.getKey().replace("{job}", "1"),
                    "",
                    token);
            assertEquals(
                operation.getValue().getAsJsonObject().has("security") ? 200 : 401,
                response.statusCode(),
                path.getKey());
          }
        }
      }

      Path clientDirectory = directory.resolve("client");
      ClusterCredentials.generate(clientDirectory);
      Files.writeString(
          clientDirectory.resolve("node.secret"), cluster.credentials.getClientToken());
      try (var client =
          RpcClient.create(
              Message.class,
              ClusterCredentials.load(clientDirectory),
              TransportOptions.createDefault(false))) {
        for (String address :
            List.of(cluster.raftAddresses.getFirst(), cluster.nodes.get(0).getNodeAddress())) {
          var failure =
              assertThrows(
                  TransportException.class,
                  () -> client.call(address, new Message.Ack(), CoordinatorCluster.TIMEOUT));
          assertEquals(TransportException.Kind.AUTHENTICATION_FAILED, failure.getKind());
        }
      }
    }
  }
}
