package com.bilwater.winnow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.cli.options.BatchManifest;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.result.ResultWriter;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The commands that need no cluster. {@code DIR} in an argument stands for the temporary directory.
 */
class MainTest {
  private static final String WORKER =
      "worker --id w --machine-id w --advertise w --data-directory DIR --credentials DIR"
          + " --coordinators 127.0.0.1";

  private static final String VERIFY_COMPONENTS =
      "verify msf --input DIR/edges.csv --result DIR/forest.csv --list-components --max-weight 5";
  private static final String VERIFY_UNMATCHED =
      "verify matching --input DIR/edges.csv --result DIR/pairs.csv --list-unmatched";

  @TempDir Path directory;

  /** Returns standard output and standard error, interleaved. */
  private String runCommand(int expectedStatus, String arguments) {
    PrintStream stdout = System.out;
    PrintStream stderr = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (PrintStream stream = new PrintStream(output, true, UTF_8)) {
      System.setOut(stream);
      System.setErr(stream);
      int status = Main.runCommand(arguments.replace("DIR", directory.toString()).split(" "));
      assertThat(status).as("%s", output).isEqualTo(expectedStatus);
      return output.toString(UTF_8);
    } finally {
      System.setOut(stdout);
      System.setErr(stderr);
    }
  }

  private void writeFile(String name, String content) throws IOException {
    Files.writeString(directory.resolve(name), content);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2 | bach | Did you mean
          2 | cluster | Missing required subcommand
          2 | run forest --input a --output DIR/b | msf, matching, kmeans
          2 | run msf --input a --output DIR/b --task-memory much | is not a size
          2 | run msf --input a --output DIR/b --cluster DIR --workers 2 | temporary cluster
          2 | run msf --input a --output gs://results/today | has the scheme gs
          2 | run msf --input a --output s3://results/today/ | must be s3://BUCKET/KEY
          2 | submit msf --input a --output DIR/b | must be s3://BUCKET/KEY
          2 | batch DIR/night.json --output s3://Results | must be s3://BUCKET/KEY
          2 | batch DIR/night.json --output gs://results | has the scheme gs
          2 | result 1 --output file:/tmp/a.csv | has the scheme file
          2 | generate night --output s3://inputs | has the scheme s3
          2 | cluster up DIR --workers 1 | --workers is 1
          2 | cluster up DIR --coordinators 2 | 1, 3 or 5
          2 | cluster up DIR --memory 64m | --memory 64m
          2 | cluster up DIR --max-input-fraction NaN | above 0
          2 | cluster configure --cluster DIR --retention 0s | retention is 0 ms
          2 | list --cluster ftp://127.0.0.1 | not a URL
          2 | coordinator --data-directory DIR --coordinators 127.0.0.1 --index 1 | from 0 to 0
          2 | plan msf --records -1 --workers 4 --memory 1g | --records is -1
          5 | list --cluster DIR | not a cluster directory
          3 | plan msf --records 30000000000 --vertices 4000000 --workers 2000 --memory 256m --max-rounds 1 | Refused
          0 | cluster drain --help | --rack
          2 | cluster drain --rack a --zone b | exactly one
          2 | cluster up DIR/zones --racks 2 --zones 3 | --zones is 3
          2 | plan msf --records 100 --vertices 10 --workers 4 --memory 1g --input-replicas 4 | 2 or 3
          """)
  void reportsStatusAndCause(int expectedStatus, String arguments, String expectedText) {
    assertThat(runCommand(expectedStatus, arguments))
        .contains(expectedText)
        .doesNotContain("Exception");
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          msf --records 30000000000 --vertices 4000000
          msf --records 30000000000 --vertices 125000000
          msf --records 30000000000 --vertices 125000000 --sparse-ids
          msf --records 300000000000 --vertices 1000000000
          msf --records 300000000000 --vertices 1000000000 --sparse-ids
          matching --records 30000000000 --vertices 4000000 --edge-order random
          matching --records 30000000000 --vertices 4000000 --sparse-ids
          kmeans --records 2000000000 --k 5000 --metric geographic
          kmeans --records 20000000000 --k 5000
          """)
  void plansProductionJobWithinSixRounds(String job) {
    assertThat(
            runCommand(
                0,
                "plan "
                    + job
                    + " --workers 2000 --memory 64GB --tls --max-input-fraction 0.01 --json"))
        .containsPattern("\"planned_rounds\": ?[1-6],");
  }

  @ParameterizedTest
  @CsvSource({"msf, 4000000, 5200000", "matching --maximize-pairs, 2000000, 2600000"})
  void planAddsTheMarginOfTheVertexSketch(String job, long acceptedCount, long refusedCount) {
    String plan =
        "plan %s --records 3900000 --sparse-ids --workers 4 --memory 256m --cores 1 --vertices "
            .formatted(job);
    runCommand(0, plan + acceptedCount);
    assertThat(runCommand(3, plan + refusedCount)).contains("MEMORY_LIMIT_EXCEEDED");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0 | msf --vertices 3000000 --previous p | keep previous links
          3 | msf --vertices 4000000 --previous p | MEMORY_LIMIT_EXCEEDED
          0 | msf --vertices 90000 --id-type string --previous p | 89,999 rows
          0 | matching --vertices 4000000 --previous p | 2,000,000 rows
          0 | matching --vertices 4000000 --vertex-table t --different a,b | 4,000,000 rows
          0 | matching --vertices 90000 --id-type string --vertex-table t --different a | 90,000 rows
          3 | matching --vertices 4000000 --vertex-table t --different a --attribute-values 4000000 | --vertex-table
          2 | matching --vertices 10 --vertex-table t --different a --side-rows 9 | --side-rows is 9
          3 | matching --vertices 10 --vertex-table t | --different is missing
          0 | kmeans --k 5000 --previous p | survey
          0 | kmeans --k 5000 --initial-centers p | 5,000 rows
          0 | kmeans --k 5000 --candidates c --previous p --max-load 9 | 20,000 rows
          3 | kmeans --k 5000 --candidates c --side-rows 2000000 | MEMORY_LIMIT_EXCEEDED
          """)
  void planAssumesTheSizeOfASideInput(int expectedStatus, String job, String expectedText) {
    assertThat(
            runCommand(
                expectedStatus,
                "plan %s --records 30000000 --workers 4 --memory 256m --cores 1".formatted(job)))
        .contains(expectedText);
  }

  /** A matching of more than 4 edges per vertex takes several rounds. */
  @ParameterizedTest
  @CsvSource({"--sparse-ids --vertices 100000", "--sparse-ids", "--id-type integer"})
  void planCoversTheFewestVerticesThatLoadingCanFind(String options) {
    String plan = "plan matching --records 435000 --workers 2 --memory 256m " + options;

    assertThat(runCommand(0, plan)).contains("sample weights");
    assertThat(runCommand(3, plan + " --max-rounds 2")).contains("ROUND_LIMIT_EXCEEDED");
  }

  @Test
  void planNamesTheInputFractionThatAnUploadNeeds() {
    String plan =
        "plan kmeans --records 1000000 --k 10 --workers 10 --memory 256m --max-input-fraction ";
    assertThat(runCommand(0, plan + "0.3")).contains("needs --max-input-fraction 0.422");
    assertThat(runCommand(0, plan + "0.422")).doesNotContain("upload");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"name": "a", "type": "msf", "input": "i",} | not valid JSON at line 1
          {"name": "a", "type": "msf"} | is required
          {"name": "../a", "type": "msf", "input": "i"} | must be a file name
          {"name": "a", "type": "msf", "input": "i", "max_round": 2} | unknown key
          {"name": "a", "type": "msf", "input": "i", "seed": 1.5} | 1.5
          {"name": "a", "type": "msf", "input": "i"}, {"name": "A", "type": "msf", "input": "i"} | job 2: name
          """)
  void rejectsInvalidManifest(String jobs, String expectedText) throws IOException {
    writeFile("night.json", "\uFEFF{\"jobs\": [" + jobs + "]}");
    assertThat(runCommand(2, "batch DIR/night.json --output DIR/results")).contains(expectedText);
  }

  @Test
  void neverOverwritesInput() throws IOException {
    ClusterCredentials.generate(directory);
    writeFile("links.csv", "1,2");
    writeFile(
        "night.json",
        "{\"jobs\": [{\"name\": \"links\", \"type\": \"msf\", \"input\": \"*.csv\"}]}");
    try (ServerSocket coordinator = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      String cluster =
          " --credentials DIR --cluster http://127.0.0.1:" + coordinator.getLocalPort();
      assertThat(runCommand(2, "batch DIR/night.json --output DIR" + cluster))
          .contains("is an input");
      assertThat(runCommand(2, "run msf --input DIR/links.csv --output DIR/./links.csv" + cluster))
          .contains("is an input");
    }
    assertThat(directory.resolve("links.csv")).hasContent("1,2");
  }

  @Test
  void acceptsManifestAtItsLimitsAndRejectsOneMore() throws IOException {
    String job = "{\"name\": \"%s\", \"type\": \"msf\", \"input\": \"i\"}";
    List<IntFunction<String>> jobsByExcess =
        List.of(
            excess -> job.formatted("é".repeat(100) + "a".repeat(excess)),
            excess -> " ".repeat((16 << 20) - "{\"jobs\": []}".length() + excess),
            excess ->
                IntStream.range(0, 1000 + excess)
                    .mapToObj(job::formatted)
                    .collect(Collectors.joining(",")));
    Path manifest = directory.resolve("night.json");
    for (IntFunction<String> jobs : jobsByExcess) {
      writeFile("night.json", "{\"jobs\": [" + jobs.apply(0) + "]}");
      assertThat(BatchManifest.readJobs(manifest)).hasSizeLessThanOrEqualTo(1000);
      writeFile("night.json", "{\"jobs\": [" + jobs.apply(1) + "]}");
      assertThatThrownBy(() -> BatchManifest.readJobs(manifest)).isInstanceOf(UsageException.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"401, 401, 1, results", "503, 503, 5, results", "200, 503, 5, results/_previous"})
  void batchKeepsEarlierResultsUnlessTheClusterEndsTheirJobs(
      int listStatus, int submissionStatus, int exitStatus, String expectedDirectory)
      throws IOException {
    ClusterCredentials.generate(directory);
    Files.createDirectory(directory.resolve("results"));
    writeFile("results/links.csv", "earlier result");
    writeFile("results/_MANIFEST.json", "earlier manifest");
    writeFile(
        "night.json", "{\"jobs\": [{\"name\": \"links\", \"type\": \"msf\", \"input\": \"i\"}]}");
    HttpServer coordinator =
        HttpServer.create(
            new InetSocketAddress("127.0.0.1", 0),
            0,
            "/",
            exchange -> {
              boolean submitting =
                  exchange.getRequestMethod().equals("POST")
                      && exchange.getRequestURI().getPath().equals("/v1/batches/submit");
              exchange.sendResponseHeaders(submitting ? submissionStatus : listStatus, -1);
              exchange.close();
            });
    coordinator.start();
    try {
      runCommand(
          exitStatus,
          "batch DIR/night.json --output DIR/results --retry-timeout 0 --credentials DIR"
              + " --cluster http://127.0.0.1:"
              + coordinator.getAddress().getPort());
    } finally {
      coordinator.stop(0);
    }
    assertThat(directory.resolve(expectedDirectory, "links.csv")).hasContent("earlier result");
    assertThat(directory.resolve(expectedDirectory, "_MANIFEST.json"))
        .hasContent("earlier manifest");
  }

  @Test
  void verifiesEachManifestJobWithItsOwnOptions() throws IOException {
    writeFile("pings.csv", "ms,from,to\n-1,a,c\n1,a,b\n2,b,c\n9,d,e\n");
    writeFile("filtered.csv", "source,target,weight\na,b,1\nb,c,2\n");
    writeFile("all.csv", "source,target,weight\na,c,-1\na,b,1\nd,e,9\n");
    writeFile(
        "night.json",
        """
        {"jobs": [
          {"name": "filtered", "type": "msf", "input": "pings.csv", "columns": ["from", "to", "ms"], "min_weight": 0, "max_weight": 2},
          {"name": "all", "type": "msf", "input": "pings.csv", "columns": "2,3,1", "seed": null}]}
        """);
    runCommand(0, "verify-batch DIR/night.json --results DIR");
    assertThat(
            runCommand(
                1, "verify msf --input DIR/pings.csv --columns 2,3,1 --result DIR/filtered.csv"))
        .contains("(a, c, weight -1.0) should replace");
  }

  @Test
  void refusesToVerifyAResultThatHasReplacedItsPreviousOne() throws IOException {
    writeFile("edges.csv", "source,target\n1,2\n");
    writeFile("forest.csv", "source,target\n1,2\n");
    writeFile(
        "night.json",
        """
        {"jobs": [{"name": "forest", "type": "msf", "input": "edges.csv", "previous": "forest.csv"}]}
        """);
    for (String command :
        List.of(
            "verify-batch DIR/night.json --results DIR",
            "verify msf --input DIR/edges.csv --previous DIR/forest.csv --result"
                + " DIR/./forest.csv")) {
      assertThat(runCommand(2, command)).contains("pass a copy").doesNotContain("INVALID.");
    }
  }

  @Test
  void verifiesWeightedCenters() throws IOException {
    writeFile("points.csv", "x,traffic\n0,2\n3,1\n");
    writeFile("centers.csv", "center,x,point_count\n0,1,2\n");
    String command =
        "verify kmeans --input DIR/points.csv --weight-column traffic --result DIR/centers.csv --k"
            + " ";
    assertThat(runCommand(0, command + 1)).contains("cost 6.0");
    assertThat(runCommand(1, command + 2)).contains("k is 2");
    writeFile("centers.csv", "center,x,point_count,total_weight\n0,1,2,3\n");
    assertThat(runCommand(0, command + 1)).contains("cost 6.0");
    writeFile("centers.csv", "center,x,point_count,total_weight\n0,1,2,2\n");
    assertThat(runCommand(1, command + 1)).contains("has total_weight 2.0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0,0,0 1,0,2 2,1,0 | 0 | valid
          0,0,0 1,1,2 2,1,0 | 1 | 1 rows are assigned to it
          0,1,4 1,0,2 2,1,0 | 1 | nearest to center 0
          0,0,0 1,0,2.1 2,1,0 | 1 | at distance 2.1
          0,0,0 2,1,0 1,0,2 | 1 | assignment of row 1
          0,0,0 1,0,2 | 1 | end after 2 rows
          0,0,0 1,0,2 2,1,0 3,1,0 | 1 | have row 3
          """)
  void verifiesAssignments(String rows, int exitCode, String expectedText) throws IOException {
    writeFile("points.csv", "x\n0\n2\n4\n");
    writeFile("centers.csv", "center,x,point_count\n0,0,2\n1,4,1\n");
    writeFile("centers.assignments.csv", ("row,center,distance " + rows + " ").replace(' ', '\n'));
    String command =
        "verify kmeans --input DIR/points.csv --result DIR/centers.csv --list-assignments";
    assertThat(runCommand(exitCode, command)).contains(expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          string  | viewer,center,distance 007,0,0 8,0,2 9,1,0 | 0 | valid
          integer | viewer,center,distance 7,0,0 8,0,2 9,1,0   | 0 | valid
          string  | viewer,center,distance 7,0,0 8,0,2 9,1,0   | 1 | id '7' but must have '007'
          integer | viewer,center,distance 8,0,0 7,0,2 9,1,0   | 1 | id '8' but must have '7'
          string  | row,center,distance 007,0,0 8,0,2 9,1,0    | 1 | must have [viewer, center, distance]
          """)
  void verifiesTheIdsOfAssignments(String idType, String lines, int exitCode, String expectedText)
      throws IOException {
    writeFile("points.csv", "viewer,x\n007,0\n8,2\n10,\n9,4\n");
    writeFile("centers.csv", "center,x,point_count\n0,0,2\n1,4,1\n");
    writeFile("centers.assignments.csv", lines.replace(' ', '\n'));
    String command =
        "verify kmeans --input DIR/points.csv --result DIR/centers.csv --list-assignments"
            + " --max-invalid-fraction 0.3 --id-column viewer --id-type ";
    assertThat(runCommand(exitCode, command + idType)).contains(expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          msf | source,target,weight 1,2,1 2,3,2 | source,target,weight 2,1,1 2,3,2 | source greater
          msf | source,target,weight a,b,1 b,c,2 | source,target,weight b,c,2 a,b,1 | precedes
          matching | source,target,weight a,b,1 b,c,2 | source,target,weight b,c,2 | weight order
          kmeans | x,y 1,5 9,5 | center,y,x,point_count 0,1,5,1 1,9,5,1 | must be 'x'
          kmeans | x 0 2 | center,x,point_count,mean_distance,max_distance 0,1,2,2,1 | mean distance
          """)
  void verifyNamesTheDefect(String type, String input, String result, String expectedText)
      throws IOException {
    writeFile("input.csv", input.replace(' ', '\n'));
    writeFile("result.csv", result.replace(' ', '\n'));
    assertThat(runCommand(1, "verify " + type + " --input DIR/input.csv --result DIR/result.csv"))
        .contains(expectedText);
  }

  @ParameterizedTest
  @CsvSource({
    "2, --config DIR/absent.conf, absent.conf",
    "2, --log-level verbose, --log-level",
    "2, --machine-id=, --machine-id",
    "0, --log-level DEBUG, log-level=DEBUG"
  })
  void validatesANodeConfiguration(int expectedStatus, String option, String expectedText) {
    String command =
        option.startsWith("--machine-id") ? WORKER.replace(" --machine-id w", "") : WORKER;
    assertThat(runCommand(expectedStatus, command + " " + option)).contains(expectedText);
  }

  @Test
  void flagsOverrideConfigurationFile() throws IOException {
    ClusterCredentials.generate(directory);
    writeFile(
        "worker.conf",
        "\uFEFF# comment\r\nmemory = 1g\r\nRack = \"row 4\" # comment\r\nmax_disk=2g\r\n");
    assertThat(runCommand(0, WORKER + " --config DIR/worker.conf --memory 512m").split("\0"))
        .contains("memory=512m", "rack=row 4", "max-disk=2g");
    assertThat(runCommand(2, WORKER + " --memory 100m")).contains("--memory 100m");
    writeFile("worker.conf", "memroy = 1g");
    assertThat(runCommand(2, WORKER + " --config DIR/worker.conf")).contains("'memroy'");
  }

  @Test
  void verifyReportsAnInfiniteTotalWeightAsAString() throws IOException {
    writeFile("heavy.csv", "source,target,weight\n1,2,1e308\n3,4,1e308\n");
    for (String type : new String[] {"msf", "matching"}) {
      assertThat(
              runCommand(
                  0, "verify " + type + " --input DIR/heavy.csv --result DIR/heavy.csv --json"))
          .containsPattern("\"total_weight\": ?\"Infinity\"");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, vertex 5 3 4, valid",
    "1, vertex 3 4, omits",
    "1, vertex 3 5, omits",
    "1, vertex 3 4 5 2, matched or listed twice",
    "1, vertex 3 4 5 3, matched or listed twice",
    "1, vertex 3 4 5 6, not in the input",
    "1, vertex 3 4 x, not a signed 64-bit integer",
    "1, 3 4 5, header"
  })
  void verifyChecksTheUnmatchedList(int expectedStatus, String lines, String expectedText)
      throws IOException {
    writeFile("edges.csv", "source,target,weight\n1,2,1\n2,3,2\n4,4,1\n3,5,9\n");
    writeFile("pairs.csv", "source,target,weight\n1,2,1\n");
    writeFile("pairs.unmatched.csv", lines.replace(' ', '\n'));
    assertThat(runCommand(expectedStatus, VERIFY_UNMATCHED + " --max-weight 5"))
        .contains(expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          integer | 1,1 2,1 3,3 4,4 5,5 6,6     | : valid
          string  | 6,6 2,2 1,2 3,3 4,4 5,5     | : valid
          integer | 1,1 2,1 3,3 4,4 5,5         | omits an endpoint
          string  | 1,1 2,1 3,3 5,5 6,6         | omits an endpoint
          integer | 1,1 2,1 3,3 4,4 5,5 6,6 7,7 | not in the input
          integer | 1,1 2,1 2,1 3,3 4,4 5,5 6,6 | listed twice
          integer | 1,1 2,1 4,4 3,3 5,5 6,6     | follows a greater vertex
          integer | 1,2 2,2 3,3 4,4 5,5 6,6     | not the lowest vertex
          string  | 1,x 2,x 3,3 4,4 5,5 6,6     | not the lowest vertex
          integer | 1,1 2,2 3,3 4,3 5,5 6,6     | separates the endpoints
          integer | 1,1 2,1 3,1 4,4 5,5 6,6     | has 4 components, but the input has 5
          """)
  void verifyChecksTheComponentTable(String idType, String rows, String expectedText)
      throws IOException {
    writeFile("edges.csv", "source,target,weight\n1,2,1\n2,3,9\n4,4,1\n3,5,NaN\n,6,1\n");
    writeFile("forest.csv", "source,target,weight\n1,2,1\n");
    writeFile("forest.components.csv", "vertex,component\n" + rows.replace(' ', '\n'));
    assertThat(
            runCommand(
                expectedText.equals(": valid") ? 0 : 1,
                VERIFY_COMPONENTS + " --max-invalid-fraction 0.5 --id-type " + idType))
        .contains(expectedText);
  }

  @Test
  void verifyAcceptsResultRowsThatEqualTheirHeader() throws IOException {
    writeFile("edges.csv", "src,dst,weight\nvertex,component,1\n");
    writeFile("forest.csv", "source,target,weight\nvertex,component,1\n");
    writeFile("forest.components.csv", "vertex,component\ncomponent,component\nvertex,component\n");
    assertThat(runCommand(0, VERIFY_COMPONENTS)).contains(": valid");

    writeFile("edges.csv", "src,dst\nsource,target\ntarget,vertex\n");
    writeFile("pairs.csv", "source,target\nsource,target\n");
    writeFile("pairs.unmatched.csv", "vertex\nvertex\n");
    assertThat(runCommand(0, VERIFY_UNMATCHED + " --format rfc4180")).contains(": valid");
  }

  @ParameterizedTest
  @CsvSource({"INT64, integer, 3, 0", "STRING, string, 3, 0", "INT64, integer, 4, 1"})
  void verifyReadsAParquetUnmatchedList(
      ColumnType type, String idType, String listedId, int expectedStatus) throws IOException {
    writeFile("edges.csv", "source,target\n1,2\n2,3\n");
    writeParquetRow("pairs.parquet", type, List.of("source", "target"), "1", "2");
    writeParquetRow("pairs.unmatched.parquet", type, List.of("vertex"), listedId);
    String arguments = VERIFY_UNMATCHED.replace("pairs.csv", "pairs.parquet");
    assertThat(runCommand(expectedStatus, arguments + " --id-type " + idType))
        .contains(expectedStatus == 0 ? "valid" : "omits");
  }

  private void writeParquetRow(
      String fileName, ColumnType type, List<String> columnNames, String... ids)
      throws IOException {
    List<Column> columns = columnNames.stream().map(name -> new Column(name, type)).toList();
    RecordBatch batch = new RecordBatch(columns.stream().map(Column::type).toList());
    for (int column = 0; column < ids.length; column++) {
      if (type == ColumnType.STRING) {
        byte[] bytes = ids[column].getBytes(UTF_8);
        batch.getStrings(column).setValue(0, bytes, 0, bytes.length);
      } else {
        batch.getLongs(column)[0] = Long.parseLong(ids[column]);
      }
    }
    batch.setRowCount(1);
    try (OutputStream output = Files.newOutputStream(directory.resolve(fileName))) {
      ResultWriter writer = ResultFormat.PARQUET.openWriter(columns, output);
      writer.writeBatch(batch);
      writer.finish();
    }
  }

  @Test
  void verifyReadsQuotedNamesInTheUnmatchedList() throws IOException {
    writeFile("edges.csv", "source,target\na,b\nb,\"c,\"\"d\"\n");
    writeFile("pairs.csv", "source,target\na,b\n");
    assertThat(runCommand(1, VERIFY_UNMATCHED + " --id-type string")).contains("does not exist");
    writeFile("pairs.unmatched.csv", "vertex\n\"c,\"\"d\"\n");
    assertThat(runCommand(0, VERIFY_UNMATCHED + " --id-type string")).contains("valid");
  }

  @Test
  void failsIfItsJsonCannotBeWritten() {
    PrintStream stdout = System.out;
    PrintStream closedStream = new PrintStream(new ByteArrayOutputStream(), true, UTF_8);
    closedStream.close();
    String command = "plan msf --records 1000 --vertices 100 --workers 4 --memory 1g --json";
    runCommand(0, command);
    System.setOut(closedStream);
    try {
      assertThat(Main.runCommand(command.split(" "))).isEqualTo(1);
    } finally {
      System.setOut(stdout);
    }
  }
}
