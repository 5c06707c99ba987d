package com.bilwater.winnow.systemtest.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.mocks3.MockS3Server.Fault;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.InputStore;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class S3ScannerTest {
  private static final String BUCKET = "s3://bucket/";

  private final Queue<String> queries = new ConcurrentLinkedQueue<>();
  private MockS3Server server;
  private InputStore store;

  @BeforeEach
  void startServer() throws IOException {
    server = new MockS3Server();
    store = InputStores.createUnrestricted(server.getEnvironment());
    server.setFaultSelector(
        exchange -> {
          queries.add(exchange.getRequestURI().getQuery());
          return Fault.NONE;
        });
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void prunesDirectoriesThatTheGlobCannotMatch() {
    putObjects(
        60_000,
        index -> "t/region=%d/day=%d/part-%d".formatted(index % 3, index / 3 % 200, index / 600));

    assertListed("t/region=*/day=7", "t/region=./day=7/.*", 300);
    // Two scans without pruning take 120 pages.
    assertThat(queries).hasSizeLessThan(45);

    server.putObject("t/region=2/_temporary/0/part-0", new byte[1]);
    assertThatThrownBy(() -> store.listFiles(BUCKET + "t/region=*/day=7"))
        .hasMessageContaining("t/region=2/ has _temporary");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsEachObjectOfDividedListing(boolean optionsIgnored) {
    server.setListingOptionsIgnored(optionsIgnored);
    Random random = new Random(1);
    putObjects(4500, "t/numbered/part-%05d"::formatted);
    // These equal boundaries.
    putObjects(10, "t/numbered/part-0%d"::formatted);
    putObjects(2500, _ -> "t/random/%016x".formatted(random.nextLong()));
    putObjects(2500, "t/z/%d/part"::formatted);

    assertListed("t", ".*", 9510);
    assertThat(queries).hasSizeLessThan(optionsIgnored ? 35 : 100);
    assertListed("t/numbered", "t/numbered/.*", 4510);
    assertThat(
            queries.stream()
                .anyMatch(query -> query.matches(".*start-after=t/numbered/part-03(&.*)?")))
        .isEqualTo(!optionsIgnored);
  }

  @Test
  void pagesThroughManySmallDirectoriesAfterLargeOne() {
    putObjects(1100, "t/a/part-%d"::formatted);
    putObjects(3000, "t/b%d/part"::formatted);

    assertListed("t", ".*", 4100);
    assertThat(queries).hasSizeLessThan(100);
  }

  private void putObjects(int objectCount, IntFunction<String> keys) {
    IntStream.range(0, objectCount)
        .forEach(index -> server.putObject(keys.apply(index), new byte[1]));
  }

  /** Limits the listing to its exact size, which an object that is found twice would exceed. */
  private void assertListed(String glob, String keyPattern, int expectedCount) {
    queries.clear();
    List<String> expectedLocations =
        server.listKeys("").stream()
            .filter(key -> key.matches(keyPattern))
            .map(BUCKET::concat)
            .toList();
    String version = "\"20\"";
    long listingBytes =
        InputFile.getListingBytes(
            expectedLocations.stream()
                .map(location -> new InputFile(location, 1, version))
                .toList());
    assertThat(
            store.listFiles(BUCKET + glob, listingBytes).stream().map(InputFile::location).toList())
        .hasSize(expectedCount)
        .isEqualTo(expectedLocations);
  }
}
