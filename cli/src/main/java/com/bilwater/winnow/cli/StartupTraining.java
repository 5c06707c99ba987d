package com.bilwater.winnow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.Addresses;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Runs {@code run} and {@code batch} against a loopback server with fixed responses. {@code
 * bin/winnow} records the classes that this loads and builds its class data archive from them.
 */
public final class StartupTraining {
  /** The digest is that of the empty response. */
  private static final String JOB_JSON =
      """
      {"id": "1", "name": "job", "type": "msf", "state": "STATE", "planned_rounds": 1,
       "input": {"columns": []}, "rounds": [{"name": "round"}],
       "result": {"record_count": 0, "digest": "", "total_weight": 0.5, "tables": [{"name": "result",
         "digest": "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"}]}}
      """;

  private StartupTraining() {}

  /** The only argument is an empty directory, which the caller deletes. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    ClusterCredentials.generate(directory);
    Path input = Files.writeString(directory.resolve("input.csv"), "");
    Path manifest =
        Files.writeString(
            directory.resolve("night.json"),
            "{\"jobs\": [{\"name\": \"job\", \"type\": \"msf\", \"input\": \"input.csv\"}]}");
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            StartupTraining::sendResponse);
    server.start();
    try {
      String cluster =
          "--cluster=http://"
              + Addresses.formatAddress(
                  InetAddress.getLoopbackAddress().getHostAddress(), server.getAddress().getPort());
      String credentials = "--credentials=" + directory;
      runCommand(
          "run",
          "msf",
          "--input=" + input,
          "--output=" + directory.resolve("job.csv"),
          cluster,
          credentials);
      runCommand(
          "batch", manifest.toString(), "--output=" + directory, "--json", cluster, credentials);
    } finally {
      server.stop(0);
    }
  }

  private static void runCommand(String... arguments) throws IOException {
    int exitStatus = Main.runCommand(arguments);
    if (exitStatus != ExitStatus.SUCCESS) {
      throw new IOException("Command " + arguments[0] + " exited with status " + exitStatus);
    }
  }

  private static void sendResponse(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      if (!exchange.getRequestURI().getPath().endsWith("/result")) {
        JobState state =
            exchange.getRequestMethod().equals("POST") ? JobState.LOADING : JobState.SUCCEEDED;
        exchange.getResponseBody().write(JOB_JSON.replace("STATE", state.name()).getBytes(UTF_8));
      }
    }
  }
}
