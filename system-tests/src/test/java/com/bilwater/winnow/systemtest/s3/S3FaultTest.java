package com.bilwater.winnow.systemtest.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.result.ResultWriter;
import com.bilwater.winnow.formats.InputLayout;
import com.bilwater.winnow.formats.InputReader;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.mocks3.MockS3Server.Fault;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.ByteRange;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.InputStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The S3 reader against the failures and irregularities of real servers. */
class S3FaultTest {
  private static final String BUCKET = "s3://bucket/";

  private final byte[] content = new byte[200_000];
  private final AtomicInteger requestCount = new AtomicInteger();
  private MockS3Server server;
  private InputStore store;

  @BeforeEach
  void startServer() throws IOException {
    new Random(1).nextBytes(content);
    server = new MockS3Server();
    server.putObject("parts/0", content);
    store = InputStores.createUnrestricted(server.getEnvironment());
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "CLOSED_CONNECTION",
        "TRUNCATED_BODY",
        "WRONG_RANGE",
        "REQUEST_TIMEOUT",
        "STALE_SIGNATURE",
        "EXPIRED_TOKEN",
        "INTERNAL_ERROR",
        "SLOW_DOWN",
        "GATEWAY_TIMEOUT"
      })
  void retriesListingAndRange(Fault fault) throws IOException {
    injectFaults(fault, 2);
    InputFile file = listPart();
    injectFaults(fault, 2);
    assertThat(readFrom(file, 7)).isEqualTo(Arrays.copyOfRange(content, 7, content.length));
  }

  @ParameterizedTest
  @EnumSource(names = {"CLOSED_CONNECTION", "TRUNCATED_BODY", "WRONG_RANGE", "SLOW_DOWN"})
  void retriesAnnouncedRange(Fault fault) throws IOException {
    InputFile file = listPart();
    injectFaults(fault, 2);
    assertThat(readFrom(file, 7, List.of(new ByteRange(7, 50_000), new ByteRange(50_000, 150_000))))
        .isEqualTo(Arrays.copyOfRange(content, 7, content.length));
  }

  @Test
  void retriesThrottledRequestMoreThanFourTimes() {
    injectFaults(Fault.SLOW_DOWN, 5);
    assertThat(listKeys("parts")).containsExactly("parts/0");
  }

  @Test
  void failsAfterMaxAttempts() {
    Map<String, String> environment = new HashMap<>(server.getEnvironment());
    environment.put("AWS_MAX_ATTEMPTS", "2");
    store = InputStores.createUnrestricted(environment);
    injectFaults(Fault.SLOW_DOWN, 2);
    assertRefused(this::listPart, ErrorCode.INPUT_THROTTLED, "SlowDown");
    assertThat(requestCount).hasValue(2);
    injectFaults(Fault.EXPIRED_TOKEN, 2);
    assertRefused(this::listPart, ErrorCode.CREDENTIALS_EXPIRED, "renew the session token");
    injectFaults(Fault.INTERNAL_ERROR, 2);
    assertRefused(this::listPart, ErrorCode.INPUT_UNREADABLE, "InternalError");
  }

  @Test
  void doesNotRetryDeniedRequest() {
    InputFile file = listPart();
    injectFaults(Fault.ACCESS_DENIED, 1);
    assertRefused(() -> readFrom(file, 0), ErrorCode.INPUT_NOT_ALLOWED, "AccessDenied");
  }

  @Test
  void detectsReplacedObjectIfServerIgnoresPrecondition() {
    InputFile file = listPart();
    server.putObject("parts/0", new byte[content.length]);
    injectFaults(Fault.IGNORED_PRECONDITION, 1);
    assertRefused(() -> readFrom(file, 0), ErrorCode.INPUT_CHANGED, "parts/0");
  }

  @Test
  void switchesToBucketRegionOnce() throws IOException {
    server.setFaultSelector(
        exchange -> {
          exchange.getResponseHeaders().set("x-amz-bucket-region", "eu-west-1");
          if (exchange.getRequestHeaders().getFirst("Authorization").contains("/eu-west-1/")) {
            return Fault.NONE;
          }
          requestCount.incrementAndGet();
          return Fault.WRONG_REGION;
        });
    assertThat(readFrom(listPart(), 0)).isEqualTo(content);
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void skipsDirectoryMarkers() {
    for (String key : List.of("parts", "parts/", "parts/day=1/", "empty.csv")) {
      server.putObject(key, new byte[0]);
    }
    assertThat(listKeys("parts")).containsExactly("parts/0");
    assertThat(listKeys("empty.csv")).containsExactly("empty.csv");
  }

  @Test
  void listsDirectoryWithoutPagingThroughItsSiblings() {
    for (int index = 0; index < 3000; index++) {
      server.putObject("parts-old/" + index, new byte[1]);
    }
    injectFaults(Fault.NONE, 0);
    assertThat(listKeys("parts")).containsExactly("parts/0");
    assertThat(requestCount).as("the object, two directories, _temporary and one page").hasValue(5);
  }

  @Test
  void listsDirectoryIfPolicyRequiresTrailingSlash() {
    server.setFaultSelector(
        exchange ->
            MockS3Server.getParameter(exchange, "prefix").startsWith("parts/")
                ? Fault.NONE
                : Fault.ACCESS_DENIED);
    assertThat(listKeys("parts")).containsExactly("parts/0");
  }

  @Test
  void readsWideParquetOnceWithFewRequests() {
    List<Column> columns =
        IntStream.range(0, 100)
            .mapToObj(index -> new Column("c" + index, ColumnType.FLOAT64))
            .toList();
    ByteArrayOutputStream parquet = new ByteArrayOutputStream();
    ResultWriter writer = ResultFormat.PARQUET.openWriter(columns, parquet);
    RecordBatch batch = new RecordBatch(Column.getTypes(columns));
    batch.setRowCount(100);
    for (int index = 0; index < 100; index++) {
      writer.writeBatch(batch);
    }
    writer.finish();
    server.putObject("wide.parquet", parquet.toByteArray());
    List<InputFile> files = store.listFiles(BUCKET + "wide.parquet");
    InputReader reader = new InputReader(store);
    InputLayout layout = reader.inspectInput(files, InputShape.POINTS, InputOptions.DEFAULTS);
    AtomicLong requestedBytes = new AtomicLong();
    server.setFaultSelector(
        exchange -> {
          String[] range = exchange.getRequestHeaders().getFirst("Range").split("[=-]", 0);
          requestedBytes.addAndGet(Long.parseLong(range[2]) + 1 - Long.parseLong(range[1]));
          requestCount.incrementAndGet();
          return Fault.NONE;
        });

    assertThat(reader.readSplit(layout, files.getFirst(), 0, parquet.size(), _ -> {}))
        .isEqualTo(10_000);

    assertThat(requestCount).hasValue(1);
    assertThat(requestedBytes).hasValueLessThan(parquet.size() * 102L / 100);
  }

  private void injectFaults(Fault fault, int faultCount) {
    requestCount.set(0);
    server.setFaultSelector(_ -> requestCount.getAndIncrement() < faultCount ? fault : Fault.NONE);
  }

  private InputFile listPart() {
    return store.listFiles(BUCKET + "parts/").getFirst();
  }

  private List<String> listKeys(String key) {
    return store.listFiles(BUCKET + key).stream()
        .map(file -> file.location().substring(BUCKET.length()))
        .toList();
  }

  private byte[] readFrom(InputFile file, long startByte) throws IOException {
    return readFrom(file, startByte, List.of());
  }

  private byte[] readFrom(InputFile file, long startByte, List<ByteRange> announcedRanges)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate((int) (file.sizeBytes() - startByte));
    try (ByteSource source = store.openFile(file)) {
      source.announceRanges(announcedRanges);
      while (bytes.hasRemaining()) {
        source.readBytes(startByte + bytes.position(), bytes);
      }
    }
    return bytes.array();
  }

  private static void assertRefused(
      ThrowingCallable call, ErrorCode expectedCode, String expectedText) {
    assertThatThrownBy(call)
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            WinnowException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }
}
