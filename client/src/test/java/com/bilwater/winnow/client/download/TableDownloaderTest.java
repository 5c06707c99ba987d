package com.bilwater.winnow.client.download;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.client.http.CoordinatorConnection;
import com.bilwater.winnow.client.http.HttpTransport;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.result.DigestSink;
import com.bilwater.winnow.core.result.PageStream;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.api.ApiHeaders;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.ResultPartList;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Downloads from scripted loopback servers, each of which is a coordinator and a worker. */
@Timeout(120)
class TableDownloaderTest {
  private static final List<Column> COLUMNS =
      List.of(new Column("id", ColumnType.INT64), new Column("höst, name", ColumnType.STRING));
  private static final int PART_ROW_COUNT = 200;

  /** Sends a response whose correct body is {@code body}. */
  private interface Responder {
    void sendBody(HttpExchange exchange, byte[] body) throws IOException, InterruptedException;
  }

  @TempDir Path directory;
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> workerUrls = new ArrayList<>();
  private final CountDownLatch testEnded = new CountDownLatch(1);
  private int rowCount = 40 * PART_ROW_COUNT + 7;
  private boolean sendsPages;
  private List<Long> segmentByteCounts = List.of();
  private int segmentRowCount = Integer.MAX_VALUE;

  @BeforeEach
  void createCredentials() throws IOException {
    ClusterCredentials.generate(directory);
  }

  @AfterEach
  void stopServers() {
    testEnded.countDown();
    servers.forEach(server -> server.stop(0));
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, true", "120001, false", "120001, true"})
  void writesSameFileFromPagesAndFromCsvDespiteTruncatedResponses(int rowCount, boolean sendsPages)
      throws Exception {
    this.rowCount = rowCount;
    this.sendsPages = sendsPages;
    startWorker(
        (exchange, body) -> {
          exchange.getResponseHeaders().set(ApiHeaders.VERSION, ApiHeaders.MAJOR_VERSION + ".0.0");
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(body, 0, body.length / 2);
          exchange.getResponseBody().flush();
          throw new IOException("Dropped connection");
        });
    startWorker(TableDownloaderTest::sendWholeBody);
    assertThat(downloadFile("result.csv")).hasBinaryContent(formatCsv(0, rowCount));
    if (sendsPages) {
      assertThat(downloadFile("result.parquet")).hasBinaryContent(formatParquet());
    } else {
      assertThatThrownBy(() -> downloadFile("result.parquet"))
          .hasFieldOrPropertyWithValue("code", ErrorCode.INCOMPATIBLE_VERSION);
    }
  }

  @Test
  void avoidsWorkerThatNeverFinishesAResponse() throws Exception {
    AtomicInteger requestCount = new AtomicInteger();
    startWorker(
        (exchange, _) -> {
          requestCount.incrementAndGet();
          exchange.getResponseHeaders().set(ApiHeaders.VERSION, ApiHeaders.MAJOR_VERSION + ".0.0");
          exchange.sendResponseHeaders(200, 0);
          // No read times out, so only a second request can complete the range.
          while (!testEnded.await(20, TimeUnit.MILLISECONDS)) {
            exchange.getResponseBody().write('0');
            exchange.getResponseBody().flush();
          }
        });
    startWorker(TableDownloaderTest::sendWholeBody);
    assertThat(downloadFile("result.csv")).hasBinaryContent(formatCsv(0, rowCount));
    assertThat(requestCount.get()).isPositive();
  }

  @Test
  void retriesUntilTheOnlyWorkerResponds() throws Exception {
    AtomicInteger requestCount = new AtomicInteger();
    startWorker(
        (exchange, body) -> {
          if (requestCount.incrementAndGet() <= 20) {
            exchange.sendResponseHeaders(503, -1);
          } else {
            sendWholeBody(exchange, body);
          }
        });
    assertThat(downloadFile("result.csv")).hasBinaryContent(formatCsv(0, rowCount));
  }

  @ParameterizedTest
  @ValueSource(strings = {"result.csv", "result.parquet"})
  void replacesOutputOnlyWithMatchingDigest(String fileName) throws Exception {
    rowCount = 3;
    sendsPages = true;
    AtomicInteger corruptResponseCount = new AtomicInteger(5);
    startWorker(
        (exchange, body) -> {
          // This is in the last name.
          body[new String(body, StandardCharsets.ISO_8859_1).lastIndexOf("host")] ^=
              (byte) (corruptResponseCount.getAndDecrement() > 0 ? 1 : 0);
          sendWholeBody(exchange, body);
        });
    Path output = Files.writeString(directory.resolve(fileName), "earlier");
    assertThatThrownBy(() -> downloadFile(fileName)).hasMessageContaining("published digest");
    assertThat(output).hasContent("earlier");
    assertThat(downloadFile(fileName))
        .hasBinaryContent(fileName.endsWith(".csv") ? formatCsv(0, rowCount) : formatParquet());
    assertThat(directory).isDirectoryNotContaining("glob:**.tmp");
  }

  @ParameterizedTest
  @ValueSource(strings = {"result.csv", "result.parquet"})
  void rejectsIntactTableOfAnotherJob(String fileName) throws Exception {
    sendsPages = true;
    startWorker(TableDownloaderTest::sendWholeBody);
    assertThatThrownBy(() -> downloadFile(fileName, computeDigest(formatCsv(0, 1))))
        .hasFieldOrPropertyWithValue("code", ErrorCode.RESULT_LOST);
    assertThat(directory.resolve(fileName)).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"8007, false", "120001, false", "120001, true"})
  void checksATableThatWasHashedInSegments(int rowCount, boolean sendsPages) throws Exception {
    this.rowCount = rowCount;
    this.sendsPages = sendsPages;
    startWorker(TableDownloaderTest::sendWholeBody);
    String digest = divideIntoSegments();
    assertThat(downloadFile("result.csv", digest)).hasBinaryContent(formatCsv(0, rowCount));
    if (sendsPages) {
      assertThat(downloadFile("result.parquet", digest)).hasBinaryContent(formatParquet());
    }
  }

  @Test
  void rejectsSegmentsThatWouldOverlapInTheFile() throws Exception {
    startWorker(TableDownloaderTest::sendWholeBody);
    String digest = divideIntoSegments();
    segmentByteCounts = segmentByteCounts.stream().map(count -> count - 1).toList();
    assertThatThrownBy(() -> downloadFile("result.csv", digest))
        .hasFieldOrPropertyWithValue("code", ErrorCode.RESULT_LOST);
    assertThat(directory.resolve("result.csv")).doesNotExist();
  }

  @Test
  void rejectsALastSegmentThatWouldLeaveZerosInTheFile() throws Exception {
    rowCount = 8007;
    startWorker(TableDownloaderTest::sendWholeBody);
    String digest = divideIntoSegments();
    segmentByteCounts = new ArrayList<>(segmentByteCounts);
    segmentByteCounts.add(segmentByteCounts.removeLast() + 1);
    assertThatThrownBy(() -> downloadFile("result.csv", digest))
        .hasFieldOrPropertyWithValue("code", ErrorCode.RESULT_LOST);
    assertThat(directory.resolve("result.csv")).doesNotExist();
  }

  /** Returns the digest of the table in segments of 7 parts. */
  private String divideIntoSegments() {
    segmentRowCount = 7 * getPartRowCount();
    List<byte[]> segments =
        IntStream.iterate(0, row -> row < rowCount, row -> row + segmentRowCount)
            .mapToObj(row -> formatCsv(row, Math.min(segmentRowCount, rowCount - row)))
            .toList();
    segmentByteCounts = segments.stream().map(segment -> (long) segment.length).toList();
    String lines =
        segments.stream()
            .map(segment -> computeDigest(segment) + "\n")
            .collect(Collectors.joining());
    return computeDigest(lines.getBytes(UTF_8));
  }

  @Test
  void corruptPageStreamCausesOnlyRetryableFailures() throws IOException {
    byte[] pageStream = encodePages(0, 3);
    int rejectedCount = 0;
    for (int index = 0; index < pageStream.length; index++) {
      byte[] body = pageStream.clone();
      body[index] ^= 0x41;
      try {
        ByteArrayOutputStream csv = new ByteArrayOutputStream();
        PageStream.convertToCsv(new ByteArrayInputStream(body), csv, true);
        rejectedCount += Arrays.equals(csv.toByteArray(), formatCsv(0, 3)) ? 0 : 1;
      } catch (IOException retryableFailure) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(pageStream.length / 2);
  }

  @Test
  void refusesOutputUrl() {
    assertThatThrownBy(() -> AtomicFile.resolveTarget(Path.of("s3://results/today.csv")))
        .hasMessageContaining("scheme s3");
  }

  @Test
  void warmUpAcceptsItsOwnPagesAndRecords() {
    assertThatCode(() -> DownloadWarmUp.runWarmUp(true, true)).doesNotThrowAnyException();
  }

  private Path downloadFile(String fileName) throws Exception {
    return downloadFile(fileName, computeDigest(formatCsv(0, rowCount)));
  }

  private Path downloadFile(String fileName, String digest) throws Exception {
    HttpTransport transport = new HttpTransport(ClientCredentials.load(directory), false);
    CoordinatorConnection coordinators =
        new CoordinatorConnection(
            List.of(URI.create(workerUrls.getFirst())), transport, Duration.ofMinutes(1));
    JobStatus.Table table =
        new JobStatus.Table(
            "result",
            rowCount,
            formatCsv(0, rowCount).length,
            digest,
            segmentByteCounts,
            null,
            null);
    new TableDownloader(coordinators, transport, true)
        .downloadTable("7", table, directory.resolve(fileName));
    return directory.resolve(fileName);
  }

  private void startWorker(Responder responder) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext(
        "/v1/jobs/7/parts",
        exchange -> sendWholeBody(exchange, ApiJson.GSON.toJson(listParts()).getBytes(UTF_8)));
    server.createContext(
        "/v1/jobs/7/result",
        exchange -> {
          try {
            responder.sendBody(exchange, createBody(exchange));
            exchange.close();
          } catch (InterruptedException e) {
            throw new IOException(e);
          }
        });
    server.start();
    servers.add(server);
    workerUrls.add("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private int getPartRowCount() {
    return Math.max(PART_ROW_COUNT, rowCount / 30);
  }

  private ResultPartList listParts() {
    int partRowCount = getPartRowCount();
    return new ResultPartList(
        IntStream.iterate(0, row -> row == 0 || row < rowCount, row -> row + partRowCount)
            .mapToObj(
                row ->
                    new ResultPartList.Part(
                        row,
                        Math.min(partRowCount, rowCount - row),
                        workerUrls,
                        row / segmentRowCount))
            .toList());
  }

  private byte[] createBody(HttpExchange exchange) throws IOException {
    Matcher range =
        Pattern.compile("first_row=(\\d+)&row_count=(\\d+)")
            .matcher(exchange.getRequestURI().getQuery());
    assertThat(range.find()).isTrue();
    int firstRow = Integer.parseInt(range.group(1));
    int count = Integer.parseInt(range.group(2));
    exchange
        .getResponseHeaders()
        .set("Content-Type", sendsPages ? PageStream.CONTENT_TYPE : "text/csv");
    return sendsPages ? encodePages(firstRow, count) : formatCsv(firstRow, count);
  }

  private static void sendWholeBody(HttpExchange exchange, byte[] body) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set(ApiHeaders.VERSION, ApiHeaders.MAJOR_VERSION + ".0.0");
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(body);
    }
  }

  private static byte[] formatCsv(int firstRow, int count) {
    return IntStream.range(firstRow, firstRow + count)
        .mapToObj(row -> Hashing.mixBits(row) + ",host" + row + "\n")
        .collect(Collectors.joining("", firstRow == 0 ? "id,\"höst, name\"\n" : "", ""))
        .getBytes(UTF_8);
  }

  private static byte[] encodePages(int firstRow, int count) throws IOException {
    RecordBatch batch = new RecordBatch(Column.getTypes(COLUMNS), count);
    for (int index = 0; index < count; index++) {
      byte[] name = ("host" + (firstRow + index)).getBytes(UTF_8);
      batch.getLongs(0)[index] = Hashing.mixBits(firstRow + index);
      batch.getStrings(1).setValue(index, name, 0, name.length);
    }
    batch.setRowCount(count);
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    stream.write(PageStream.encodeHeader(COLUMNS));
    PageStream.createPageWriter(stream).writeBatch(batch);
    stream.write(new byte[PageStream.MIN_PADDING_BYTES]);
    return stream.toByteArray();
  }

  private byte[] formatParquet() throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    PageStream.copyRows(
            new ByteArrayInputStream(encodePages(0, rowCount)),
            columns -> ResultFormat.PARQUET.openWriter(columns, file))
        .finish();
    return file.toByteArray();
  }

  private static String computeDigest(byte[] bytes) {
    DigestSink sink = new DigestSink();
    sink.write(bytes);
    return sink.finishDigest();
  }
}
