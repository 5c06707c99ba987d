package com.bilwater.winnow.systemtest.cli;

import com.google.gson.JsonParser;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentConnectionsIT {
  /** Exceeds the connection limit of a coordinator of 256 MiB. */
  private static final int CONNECTION_COUNT = 800;

  private final List<Socket> sockets = new ArrayList<>();
  private CommandRunner runner;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    runner = new CommandRunner(directory);
    runner.runWinnow(
        0,
        "cluster up cluster --workers 2 --coordinators 1 --worker-option warm-up=false"
            + " --coordinator-option memory=256m");
  }

  @AfterEach
  void stopCluster() throws Exception {
    for (Socket socket : sockets) {
      socket.close();
    }
    runner.runWinnow(0, "cluster down cluster");
  }

  @Test
  void servesAClientBesideConnectionsThatSendNothing() throws Exception {
    int nodePort =
        JsonParser.parseString(Files.readString(runner.directory().resolve("cluster/cluster.json")))
            .getAsJsonObject()
            .getAsJsonArray("coordinators")
            .get(0)
            .getAsJsonObject()
            .get("node_port")
            .getAsInt();
    while (sockets.size() < CONNECTION_COUNT) {
      sockets.add(new Socket("127.0.0.1", nodePort - 1));
    }

    runner.runWinnow(0, "cluster status --cluster cluster --retry-timeout 0");
  }
}
