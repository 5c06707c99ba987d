package com.bilwater.winnow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.result.PageStream;
import com.bilwater.winnow.protocol.api.ApiHeaders;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.BatchSubmission;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.ResultPartList;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadChunk;
import com.bilwater.winnow.protocol.api.UploadList;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.Addresses;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * Runs {@code run} and {@code batch} against a loopback server with fixed responses. {@code
 * bin/winnow} records the classes that this loads and builds its class data archive from them.
 */
public final class StartupTraining {
  /** The digest is that of the CSV form of {@link #encodeResult}. */
  private static final String JOB_JSON =
      """
      {"id": "1", "request_id": "REQUEST_ID", "name": "job", "type": "msf", "state": "STATE",
       "planned_rounds": 1, "input_location": INPUT, "side_input_locations": {},
       "input": {"columns": [], "notes": []}, "rounds": [{"name": "round"}],
       "progress": {"phase": "loading", "upload_required": true},
       "result": {"record_count": 0, "digest": "", "total_weight": 0.5, "tables": [{"name": "result",
         "segment_byte_counts": [],
         "digest": "6578246179d18656878fbe2cf57ac1c59fd2e6238c2340717282ee121d511270"}]}}
      """;

  private StartupTraining() {}

  /** The only argument is an empty directory, which the caller deletes. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    ClusterCredentials serverCredentials =
        ClusterCredentials.generateWithCertificates(directory, List.of());
    Path input = Files.writeString(directory.resolve("input.csv"), "\n");
    Path manifest =
        Files.writeString(
            directory.resolve("night.json"),
            "{\"jobs\": [{\"name\": \"job\", \"type\": \"msf\", \"input\": \"input.csv\"}]}");
    AtomicReference<String> requestId = new AtomicReference<>("");
    // HTTPS loads the classes of HTTP too.
    HttpsServer server =
        HttpsServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> sendResponse(exchange, input, requestId));
    server.setHttpsConfigurator(new HttpsConfigurator(serverCredentials.getSslContext()));
    server.start();
    try {
      String cluster =
          "--cluster=https://"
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
    int exitStatus =
        Main.runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--retry-timeout=10s"))
                .toArray(String[]::new));
    if (exitStatus != ExitStatus.SUCCESS) {
      throw new IOException("Command " + arguments[0] + " exited with status " + exitStatus);
    }
  }

  /** Returns a {@link PageStream} of one row. */
  private static byte[] encodeResult() throws IOException {
    List<Column> columns =
        List.of(new Column("id", ColumnType.INT64), new Column("weight", ColumnType.FLOAT64));
    RecordBatch batch = new RecordBatch(Column.getTypes(columns), 1);
    batch.getLongs(0)[0] = 1;
    batch.getDoubles(1)[0] = 0.5;
    batch.setRowCount(1);
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    stream.write(PageStream.encodeHeader(columns));
    PageStream.createPageWriter(stream).writeBatch(batch);
    stream.write(new byte[PageStream.MIN_PADDING_BYTES]);
    return stream.toByteArray();
  }

  private static void sendResponse(
      HttpExchange exchange, Path input, AtomicReference<String> requestId) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      String url = "https://" + exchange.getRequestHeaders().getFirst("Host");
      byte[] body;
      if (path.endsWith("/result")) {
        exchange.getResponseHeaders().set("Content-Type", PageStream.CONTENT_TYPE);
        body = encodeResult();
      } else if (path.endsWith("/uploads")) {
        UploadChunk chunk =
            new UploadChunk(
                input.toAbsolutePath().toString(),
                0,
                1,
                url + "/chunk",
                LocalInputFiles.listFiles(input.toAbsolutePath().toString()).getFirst());
        body = ApiJson.GSON.toJson(new UploadList(List.of(chunk))).getBytes(UTF_8);
      } else if (path.endsWith("/parts")) {
        ResultPartList.Part part = new ResultPartList.Part(0, 1, List.of(url), 0);
        body = ApiJson.GSON.toJson(new ResultPartList(List.of(part))).getBytes(UTF_8);
      } else {
        body = createJobReply(exchange, input, requestId).getBytes(UTF_8);
      }
      exchange.getResponseHeaders().set(ApiHeaders.VERSION, ApiHeaders.MAJOR_VERSION + ".0.0");
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(body);
    }
  }

  private static String createJobReply(
      HttpExchange exchange, Path input, AtomicReference<String> requestId) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    String template = "JOB";
    JobState state = JobState.SUCCEEDED;
    if (path.endsWith("/jobs") && !request.isEmpty()) {
      requestId.set(ApiJson.GSON.fromJson(request, SubmitRequest.class).requestId());
      state = JobState.LOADING;
    } else if (path.endsWith("/submit")) {
      requestId.set(ApiJson.GSON.fromJson(request, BatchSubmission.class).batchId() + "/job");
      state = JobState.LOADING;
      // A busy machine may list the input too late for the batch's request.
      template =
          request.contains("\"request_id\"")
              ? "{\"outcomes\": [{\"job\": JOB}]}"
              : "{\"outcomes\": []}";
    } else if (path.endsWith("/wait")) {
      template = "{\"jobs\": [JOB], \"absent_job_ids\": []}";
    }
    return template
        .replace("JOB", JOB_JSON)
        .replace("STATE", state.name())
        .replace("REQUEST_ID", requestId.get())
        .replace("INPUT", ApiJson.GSON.toJson(input.toAbsolutePath().toString()));
  }
}
