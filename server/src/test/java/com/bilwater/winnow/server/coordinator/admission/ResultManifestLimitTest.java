package com.bilwater.winnow.server.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResultManifestLimitTest {
  private static final long ROW_COUNT = 2_000_000_000L;
  private static final List<String> WORKER_IDS =
      new SplittableRandom(1)
          .ints(2000, 0, 1 << 24)
          .mapToObj(
              address ->
                  "ip-10-%d-%d-%d.eu-west-1.compute.internal"
                      .formatted(address >> 16, (address >> 8) & 255, address & 255))
          .toList();

  @Test
  void acceptsTwoBillionAssignmentsWithUuids() {
    assertThatCode(() -> ResultManifestLimit.checkResultSize(64 * ROW_COUNT, WORKER_IDS))
        .doesNotThrowAnyException();
  }

  @Test
  void acceptsTwoBillionAssignmentsOf148Bytes() {
    assertThatCode(() -> ResultManifestLimit.checkResultSize(148 * ROW_COUNT, WORKER_IDS))
        .doesNotThrowAnyException();
  }

  @Test
  void acceptsTwoBillionAssignmentsWithUuidsOnWorkersWithUuids() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> workerIds =
        Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
            .limit(2000)
            .toList();

    assertThatCode(() -> ResultManifestLimit.checkResultSize(56 * ROW_COUNT, workerIds))
        .doesNotThrowAnyException();
  }

  @Test
  void acceptsTwoBillionAssignmentsWithTheLongestIds() {
    assertThatCode(() -> ResultManifestLimit.checkResultSize(1024 * ROW_COUNT, WORKER_IDS))
        .doesNotThrowAnyException();
  }

  @Test
  void refusesAResultOfThreeTerabytes() {
    assertThatThrownBy(() -> ResultManifestLimit.checkResultSize(1500 * ROW_COUNT, WORKER_IDS))
        .hasMessageContaining("shorter ids");
  }
}
