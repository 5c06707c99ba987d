package com.bilwater.winnow.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoordinatorReplacementTest {
  @TempDir Path directory;

  @Test
  void aReplacementAtANewAddressCatchesUpBeforeTheOthersRestart() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 3, false)) {
      cluster.waitForLeader();
      try (var reservation = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        cluster.raftAddresses.set(2, "127.0.0.1:" + reservation.getLocalPort());
      }
      cluster.nodes.remove(2).close();
      cluster.startWithEmptyDisk(2);

      for (int index = 0; index < 2; index++) {
        cluster.waitForLeader();
        cluster.nodes.remove(index).close();
        cluster.startNode(index, CoordinatorCluster.SETTINGS, null);
      }

      assertThat(cluster.waitForLeader()).isBetween(0, 2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOriginalReturnsAfterAReplacementThatNeverCaughtUp(boolean fullRestart) throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 3, false)) {
      cluster.waitForLeader();
      cluster.stopNodes();
      cluster.saveDisk(2);
      cluster.startNode(0, CoordinatorCluster.SETTINGS, null);
      cluster.startNode(1, CoordinatorCluster.SETTINGS, null);
      String oldAddress = cluster.raftAddresses.get(2);
      try (var reservation = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        cluster.raftAddresses.set(2, "127.0.0.1:" + reservation.getLocalPort());
      }
      cluster.startWithEmptyDisk(2);
      waitForContact(cluster, 0, 2);

      cluster.nodes.remove(2).close();
      cluster.raftAddresses.set(2, oldAddress);
      if (fullRestart) {
        cluster.stopNodes();
        cluster.startNode(0, CoordinatorCluster.SETTINGS, null);
        cluster.startNode(1, CoordinatorCluster.SETTINGS, null);
      }
      cluster.startWithSavedDisk(2);

      assertThat(cluster.waitForLeader()).isBetween(0, 2);
    }
  }

  @Test
  void aReplacementThatOnlyAnIsolatedCoordinatorSawDoesNotEvictTheOriginal() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 5, false)) {
      cluster.waitForLeader();
      List<String> originalAddresses = List.copyOf(cluster.raftAddresses);
      cluster.resizeList(10);
      List<String> unusedAddresses = List.copyOf(cluster.raftAddresses.subList(5, 10));
      cluster.resizeList(5);
      cluster.nodes.remove(0).close();
      cluster.nodes.remove(4).close();
      cluster.saveDisk(4);

      // Coordinator 0 and the replacement list unused ports for the others, as in a partition.
      Collections.copy(cluster.raftAddresses, unusedAddresses.subList(0, 4));
      cluster.startNode(0, CoordinatorCluster.SETTINGS, null);
      cluster.raftAddresses.set(4, unusedAddresses.get(4));
      cluster.startWithEmptyDisk(4);
      waitForContact(cluster, 0, 4);
      cluster.nodes.remove(0).close();
      cluster.nodes.remove(4).close();

      Collections.copy(cluster.raftAddresses, originalAddresses);
      cluster.startWithSavedDisk(4);
      cluster.waitForLeader();
      cluster.startNode(0, CoordinatorCluster.SETTINGS, null);
      cluster.waitForLeader();
      cluster.nodes.remove(1).close();
      cluster.nodes.remove(2).close();

      assertThat(cluster.waitForLeader()).isIn(0, 3, 4);
    }
  }

  /**
   * Waits until the readiness of {@code index} no longer lists {@code peerIndex} as unreachable.
   */
  private static void waitForContact(CoordinatorCluster cluster, int index, int peerIndex)
      throws Exception {
    long deadlineNanos = System.nanoTime() + CoordinatorCluster.TIMEOUT.toNanos();
    while (cluster
        .sendRequest(index, "GET", "/ready", "", null)
        .body()
        .matches("(?s).*" + peerIndex + " cannot be reached.*")) {
      assertThat(System.nanoTime()).isLessThan(deadlineNanos);
      Thread.sleep(20);
    }
  }

  @Test
  void aRestartJustAfterAReplacementIsReadyRejectsTheOriginal() throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 3, false)) {
      cluster.waitForLeader();
      cluster.stopNodes();
      cluster.saveDisk(0);
      cluster.saveDisk(2);
      for (int index = 0; index < 3; index++) {
        cluster.startNode(index, CoordinatorCluster.SETTINGS, null);
      }
      cluster.waitForLeader();
      String oldAddress = cluster.raftAddresses.get(2);
      try (var reservation = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        cluster.raftAddresses.set(2, "127.0.0.1:" + reservation.getLocalPort());
      }
      cluster.nodes.remove(2).close();
      cluster.startWithEmptyDisk(2);
      cluster.waitForLeader();
      cluster.stopNodes();
      Path replacementDisk = Files.move(cluster.getDataDirectory(2), directory.resolve("new"));

      String newAddress = cluster.raftAddresses.set(2, oldAddress);
      cluster.startWithSavedDisk(0);
      cluster.startNode(1, CoordinatorCluster.SETTINGS, null);
      cluster.startWithSavedDisk(2);
      for (int attempt = 0; attempt < 50; attempt++) {
        assertThat(cluster.sendRequest(2, "GET", "/ready", "", null).statusCode()).isEqualTo(503);
        Thread.sleep(100);
      }

      cluster.nodes.remove(2).close();
      Files.move(cluster.getDataDirectory(2), directory.resolve("old"));
      Files.move(replacementDisk, cluster.getDataDirectory(2));
      cluster.raftAddresses.set(2, newAddress);
      cluster.startNode(2, CoordinatorCluster.SETTINGS, null);
      assertThat(cluster.waitForLeader()).isBetween(0, 2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartWithAnOutdatedListUsesTheReplacement(boolean emptyDisk) throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 3, false)) {
      cluster.waitForLeader();
      String oldAddress = cluster.raftAddresses.get(2);
      try (var reservation = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        cluster.raftAddresses.set(2, "127.0.0.1:" + reservation.getLocalPort());
      }
      cluster.nodes.remove(2).close();
      cluster.startWithEmptyDisk(2);
      cluster.waitForLeader();

      cluster.raftAddresses.set(2, oldAddress);
      cluster.nodes.remove(0).close();
      if (emptyDisk) {
        cluster.startWithEmptyDisk(0);
      } else {
        cluster.startNode(0, CoordinatorCluster.SETTINGS, null);
      }
      cluster.waitForLeader();
      cluster.nodes.remove(1).close();

      assertThat(cluster.waitForLeader()).isIn(0, 2);
    }
  }
}
