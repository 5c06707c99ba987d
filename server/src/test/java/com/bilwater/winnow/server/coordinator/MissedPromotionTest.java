package com.bilwater.winnow.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.security.CredentialRotation;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node returns with both generations of the credentials after the others have promoted one. */
@Timeout(120)
class MissedPromotionTest {
  @TempDir Path directory;

  @Test
  void aWorkerRefusesTheRevokedToken() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      String revokedToken = cluster.credentials.getClientToken();
      try (var worker = cluster.startWorker(rotateCredentials(cluster))) {
        while (!worker.isReady()) {
          Thread.sleep(20);
        }

        String url = worker.getWorkerInfo().httpUrl();
        assertThat(getMetricsStatus(url, cluster.credentials.getClientToken())).isEqualTo(200);
        assertThat(getMetricsStatus(url, revokedToken)).isEqualTo(401);
      }
    }
  }

  @Test
  void aRunningWorkerRefusesTheRevokedToken() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      String revokedToken = cluster.credentials.getClientToken();
      try (var worker = cluster.startWorker(addNextCredentials())) {
        while (!worker.isReady()) {
          Thread.sleep(20);
        }
        String url = worker.getWorkerInfo().httpUrl();
        assertThat(getMetricsStatus(url, revokedToken)).isEqualTo(200);

        promoteCredentials(cluster);

        while (getMetricsStatus(url, revokedToken) != 401) {
          Thread.sleep(100);
        }
        assertThat(getMetricsStatus(url, cluster.credentials.getClientToken())).isEqualTo(200);
      }
    }
  }

  @Test
  void aCoordinatorRefusesTheRevokedTokenAndReportsItsFiles() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 3, false)) {
      String revokedToken = cluster.credentials.getClientToken();
      cluster.waitForLeader();
      cluster.nodes.remove(2).close();
      var staleCredentials = ClusterCredentials.load(rotateCredentials(cluster));
      String staleId = staleCredentials.getCredentialsId();
      assertThat(staleCredentials.isClientToken(revokedToken)).isTrue();

      cluster.startNode(2, CoordinatorCluster.SETTINGS, null, staleCredentials);

      assertThat(cluster.callApi("GET", "/v1/cluster", "", 200).body()).contains(staleId);
      assertThat(getMetricsStatus(cluster.nodes.get(2).getHttpUrl(), revokedToken)).isEqualTo(401);
    }
  }

  /** Rotates every credential, and returns a copy of the directory from before the promotion. */
  private Path rotateCredentials(CoordinatorCluster cluster) throws Exception {
    Path stale = addNextCredentials();
    promoteCredentials(cluster);
    return stale;
  }

  /** Adds a generation of every credential, and returns a copy of the directory. */
  private Path addNextCredentials() throws Exception {
    Path current = directory.resolve("credentials");
    Path stale = directory.resolve("stale-credentials");
    CredentialRotation.addNext(current, EnumSet.allOf(CredentialRotation.Credential.class), null);
    try (Stream<Path> paths = Files.walk(current)) {
      for (Path path : paths.toList()) {
        Files.copy(path, stale.resolve(current.relativize(path)));
      }
    }
    return stale;
  }

  private void promoteCredentials(CoordinatorCluster cluster) throws Exception {
    Path current = directory.resolve("credentials");
    CredentialRotation.promoteNext(current);
    String promotedId = ClusterCredentials.load(current).getCredentialsId();
    while (!cluster.credentials.getCredentialsId().equals(promotedId)) {
      Thread.sleep(20);
    }
  }

  private static int getMetricsStatus(String url, String token) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/metrics"))
            .header("Authorization", "Bearer " + token)
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }
}
