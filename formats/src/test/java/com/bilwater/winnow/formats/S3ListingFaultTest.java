package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.InputStore;
import com.bilwater.winnow.stores.source.MetadataStore;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists an unfinished export from a scripted ListObjectsV2 server on loopback. */
class S3ListingFaultTest {
  private static final String TEMPORARY_KEY = "pings/_temporary/0/part-1";

  private final Map<String, Instant> timesByKey = new ConcurrentSkipListMap<>();
  private volatile boolean emptyFirstPages;
  private volatile boolean commitAfterListing;

  /** Runs once between the two pages of the listing of pings/. */
  private volatile Runnable betweenPages;

  private volatile boolean appendOnListing;
  private volatile String deniedPrefix = "none";
  private final AtomicInteger remainingDenialCount = new AtomicInteger();
  private HttpServer server;
  private InputStore store;

  @BeforeEach
  void startServer() throws IOException {
    timesByKey.put("pings/part-0", Instant.EPOCH);
    timesByKey.put(TEMPORARY_KEY, Instant.EPOCH);
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::sendListing);
    server.start();
    store =
        InputStores.createUnrestricted(
            Map.of(
                "AWS_ENDPOINT_URL", "http://127.0.0.1:" + server.getAddress().getPort(),
                "AWS_ACCESS_KEY_ID", "test-key",
                "AWS_SECRET_ACCESS_KEY", "test-secret"));
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pings", "p*/part-*"})
  void neverReturnsTheListingFromBeforeACommit(String key) {
    commitAfterListing = true;
    try {
      assertThat(store.listFiles("s3://bucket/" + key)).hasSize(2);
    } catch (WinnowException refusal) {
      assertThat(refusal.getCode()).isEqualTo(ErrorCode.INPUT_INCOMPLETE);
      assertThat(timesByKey).containsKey(TEMPORARY_KEY);
    }
  }

  @Test
  void reportsEachAnsweredRequestAsProgress() {
    commitExport();
    AtomicInteger progressCount = new AtomicInteger();

    ScopedValue.where(InputStore.PROGRESS_LISTENER, progressCount::incrementAndGet)
        .run(
            () -> {
              MetadataStore metadata = store.getMetadataStore("s3://bucket/pings");
              assertThat(metadata.findFile("s3://bucket/pings/part-0")).isPresent();
              assertThat(progressCount).hasValue(1);
              assertThat(store.listFiles("s3://bucket/pings")).hasSize(2);
            });

    assertThat(progressCount).hasValueGreaterThan(2);
  }

  @Test
  void followsEmptyTruncatedPages() {
    emptyFirstPages = true;
    MemoryInput.assertRefused(
        () -> store.listFiles("s3://bucket/pings/part-*"),
        ErrorCode.INPUT_INCOMPLETE,
        "_temporary");

    commitExport();
    assertThat(MemoryInput.listAwaitedFiles(store, "s3://bucket/pings/part-*")).hasSize(2);
    assertThat(MemoryInput.listAwaitedFiles(store, "s3://bucket/pings/part-0")).hasSize(1);
  }

  @Test
  void doesNotReadATableAsADirectoryAfterABriefDenial() {
    timesByKey.clear();
    timesByKey.put("pings/_delta_log/00000000000000000000.json", Instant.EPOCH);
    timesByKey.put("pings/part-0", Instant.EPOCH);
    remainingDenialCount.set(2);

    MemoryInput.assertRefused(
        () -> store.listFiles("s3://bucket/pings"), ErrorCode.INPUT_NOT_ALLOWED, "AccessDenied");
  }

  @Test
  void refusesTheDataDirectoryBesideDeniedMetadata() {
    timesByKey.put("probes/metadata/v1.metadata.json", Instant.EPOCH);
    timesByKey.put("probes/data/part-0", Instant.EPOCH);
    timesByKey.put("probes/export/part-0", Instant.EPOCH);
    deniedPrefix = "probes/metadata/";

    MemoryInput.assertRefused(
        () -> store.listFiles("s3://bucket/probes/data"),
        ErrorCode.INPUT_AMBIGUOUS,
        "probes/metadata/ may not be listed");
    assertThat(store.listFiles("s3://bucket/probes/export")).hasSize(1);
  }

  @Test
  void doesNotTakeADeniedLookupForAFinishedExport() {
    deniedPrefix = "pings/_temporary/";
    MemoryInput.assertRefused(
        () -> store.listFiles("s3://bucket/pings/part-*"),
        ErrorCode.INPUT_NOT_ALLOWED,
        "AccessDenied");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pings", "pings/part-0"})
  void rejectsTheMarkerOfAnEarlierExport(String key) {
    commitExport();
    timesByKey.put("pings/part-0", Instant.EPOCH.plusSeconds(3600));
    MemoryInput.assertRefused(
        () -> store.requireMarker("s3://bucket/" + key, true), ErrorCode.INPUT_NOT_READY, "part-0");
  }

  @Test
  void listsAllPartsOfANestedExportThatCommitsBetweenPages() {
    timesByKey.clear();
    timesByKey.put("pings/eu/1", Instant.EPOCH);
    timesByKey.put("pings/eu/_temporary/0", Instant.EPOCH);
    betweenPages =
        () -> {
          timesByKey.put("pings/eu/0", Instant.EPOCH);
          timesByKey.remove("pings/eu/_temporary/0");
        };

    assertThat(store.listFiles("s3://bucket/pings")).hasSize(2);
    assertThat(betweenPages).isNull();
  }

  @Test
  void refusesAnInputThatGrowsDuringEveryListing() {
    commitExport();
    emptyFirstPages = true;
    appendOnListing = true;
    MemoryInput.assertRefused(
        () -> store.listFiles("s3://bucket/pings"), ErrorCode.INPUT_CHANGED, "5 listings");
  }

  @ParameterizedTest
  @CsvSource({"pings/part-0, 1", TEMPORARY_KEY + ", 61"})
  void rejectsAnOldMarkerBesideAnExportThatAppends(String newKey, int delaySeconds) {
    timesByKey.put("pings/_SUCCESS", Instant.EPOCH);
    assertThat(store.listFiles("s3://bucket/pings")).hasSize(1);

    timesByKey.put(newKey, Instant.EPOCH.plusSeconds(delaySeconds));
    MemoryInput.assertRefused(
        () -> store.listFiles("s3://bucket/pings"), ErrorCode.INPUT_INCOMPLETE, "not older than");
    MemoryInput.assertRefused(
        () -> MemoryInput.listAwaitedFiles(store, "s3://bucket/pings"),
        ErrorCode.INPUT_NOT_READY,
        "not older than");
  }

  @Test
  void acceptsAPartitionWithItsOwnMarkerUntilTheTablesExportAddsAPart() {
    timesByKey.put("pings/day=1/a", Instant.EPOCH);
    timesByKey.put("pings/day=1/_SUCCESS", Instant.EPOCH);
    assertThat(store.listFiles("s3://bucket/pings/day=1")).hasSize(1);

    timesByKey.put("pings/day=1/b", Instant.EPOCH.plusSeconds(1));
    MemoryInput.assertRefused(
        () -> store.listFiles("s3://bucket/pings/day=1"), ErrorCode.INPUT_INCOMPLETE, "_temporary");
  }

  @Test
  void refusesAKeyThatIsBothAnObjectAndAPrefix() {
    commitExport();
    timesByKey.put("pings", Instant.EPOCH);

    MemoryInput.assertRefused(
        () -> store.listFiles("s3://bucket/pings"), ErrorCode.INPUT_AMBIGUOUS, "pings/part-0");
    assertThat(store.listFiles("s3://bucket/pings/")).hasSize(2);
    timesByKey.keySet().removeIf(key -> key.contains("part"));
    assertThat(store.listFiles("s3://bucket/pings")).hasSize(1);
  }

  private void commitExport() {
    timesByKey.put("pings/part-1", Instant.EPOCH);
    timesByKey.remove(TEMPORARY_KEY);
    timesByKey.put("pings/_SUCCESS", Instant.EPOCH);
  }

  private void sendListing(HttpExchange exchange) throws IOException {
    String query = exchange.getRequestURI().getQuery();
    String prefix = query.replaceFirst(".*prefix=([^&]*).*", "$1");
    boolean scan = prefix.equals("pings/") && !query.matches(".*max-keys=1(&.*)?");
    if (scan && appendOnListing) {
      timesByKey.put("pings/part-" + timesByKey.size(), Instant.EPOCH);
    }
    // The first page ends before the entries that start with an underscore.
    boolean firstPage = scan && betweenPages != null;
    boolean secondPage = query.contains("continuation-token=_");
    String pageEnd =
        firstPage
            ? "<IsTruncated>true</IsTruncated><NextContinuationToken>_</NextContinuationToken>"
            : "<IsTruncated>false</IsTruncated>";
    String content =
        emptyFirstPages && !query.contains("continuation-token")
            ? "<IsTruncated>true</IsTruncated><NextContinuationToken>2</NextContinuationToken>"
            : timesByKey.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(prefix))
                .filter(entry -> entry.getKey().contains("/_") ? !firstPage : !secondPage)
                .map(
                    entry ->
                        "<Contents><Key>%s</Key><Size>4</Size><ETag>1</ETag><LastModified>%s</LastModified></Contents>"
                            .formatted(entry.getKey(), entry.getValue()))
                .collect(Collectors.joining("", pageEnd, ""));
    if (firstPage) {
      betweenPages.run();
      betweenPages = null;
    }
    if (commitAfterListing && content.contains("pings/part-0")) {
      commitExport();
    }
    boolean denied = prefix.equals(deniedPrefix) || remainingDenialCount.getAndDecrement() > 0;
    String body =
        denied
            ? "<Error><Code>AccessDenied</Code><Message>Denied</Message></Error>"
            : "<ListBucketResult>" + content + "</ListBucketResult>";
    try (exchange) {
      exchange.sendResponseHeaders(denied ? 403 : 200, body.length());
      exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    }
  }
}
