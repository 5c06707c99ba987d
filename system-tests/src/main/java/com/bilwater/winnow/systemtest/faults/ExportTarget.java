package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.mocks3.MockS3Server;
import com.sun.net.httpserver.HttpExchange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** The S3 server that a campaign's jobs export to, which fails one in five requests. */
final class ExportTarget implements AutoCloseable {
  static final String ROOT = "s3://bucket/";
  static final String PART_NOTE = " sends a part of ";

  private static final int REQUESTS_PER_FAULT = 5;

  /** Keeps an export running until the fault that its part has triggered starts. */
  private static final Duration PART_DELAY = Duration.ofMillis(500);

  private static final List<MockS3Server.Fault> FAULTS =
      List.of(
          MockS3Server.Fault.CLOSED_CONNECTION,
          MockS3Server.Fault.LOST_RESPONSE,
          MockS3Server.Fault.INTERNAL_ERROR,
          MockS3Server.Fault.SLOW_DOWN);

  private final MockS3Server server;
  private final ClusterLog log;
  private final Random random;
  private final AtomicInteger failedRequestCount = new AtomicInteger();

  /** Directs the workers of {@code cluster} to a new server, from their next start. */
  ExportTarget(FaultCluster cluster, long seed) throws IOException {
    server = new MockS3Server(new InetSocketAddress(cluster.getClientHost(), 0));
    log = cluster.getLog();
    random = new Random(seed);
    server.setFaultSelector(this::selectFault);
    for (NodeProcess worker : cluster.getWorkers()) {
      worker.setVariables(server.getEnvironment());
      // The access key identifies the sender of a request.
      worker.setVariables(Map.of("AWS_ACCESS_KEY_ID", worker.getId()));
    }
  }

  private MockS3Server.Fault selectFault(HttpExchange exchange) {
    if (!MockS3Server.getParameter(exchange, "partNumber").isEmpty()) {
      log.appendLine(
          MockS3Server.getAccessKey(exchange),
          Instant.now() + PART_NOTE + exchange.getRequestURI().getPath());
      LockSupport.parkNanos(PART_DELAY.toNanos());
    }
    if (random.nextInt(REQUESTS_PER_FAULT) > 0) {
      return MockS3Server.Fault.NONE;
    }
    failedRequestCount.incrementAndGet();
    return FaultSchedule.drawElement(random, FAULTS);
  }

  int getFailedRequestCount() {
    return failedRequestCount.get();
  }

  static JobSpec addOutput(JobSpec job, long seed) {
    return job.toBuilder().output(ROOT + getKey(job.name(), seed)).build();
  }

  private static String getKey(String jobName, long seed) {
    return "seed-" + seed + "/" + jobName + ".csv";
  }

  /**
   * Deletes the objects of a schedule, and returns a violation for each absent or wrong one.
   *
   * @param expectedDigests from {@link ExpectedResults#computeDigests}
   */
  List<String> checkObjects(Map<String, String> expectedDigests, long seed) throws IOException {
    List<String> violations = new ArrayList<>();
    for (Map.Entry<String, String> expected : expectedDigests.entrySet()) {
      List<String> keys = new ArrayList<>(List.of(getKey(expected.getKey(), seed)));
      String[] names = expected.getKey().split("\\.", -1);
      if (names.length > 1) {
        keys.add(findImmutableKey(getKey(names[0], seed), names[1]));
      }
      for (String key : keys) {
        byte[] content = server.findObject(key).orElse(null);
        String digest =
            content == null ? null : RawClient.computeDigest(new ByteArrayInputStream(content), 0);
        if (!expected.getValue().equals(digest)) {
          violations.add(
              "P5: object %s has digest %s, expected %s"
                  .formatted(key, digest, expected.getValue()));
        }
      }
    }
    server.listKeys("seed-" + seed + "/").forEach(server::deleteObject);
    return violations;
  }

  /** Follows the metadata of a primary object, as a reader that polls it must. */
  private String findImmutableKey(String primaryKey, String tableName) {
    String directory = primaryKey.substring(0, primaryKey.lastIndexOf('/') + 1);
    return Stream.of(
            server.findMetadata(primaryKey, "winnow-extra-tables").orElse("").split(",", -1))
        .filter(entry -> entry.startsWith(tableName + "="))
        .map(entry -> entry.substring(tableName.length() + 1))
        .map(key -> directory + URLDecoder.decode(key, StandardCharsets.UTF_8))
        .findFirst()
        .orElse("for the table " + tableName + " of " + primaryKey);
  }

  @Override
  public void close() {
    server.close();
  }
}
