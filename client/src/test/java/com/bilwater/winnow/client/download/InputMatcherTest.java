package com.bilwater.winnow.client.download;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class InputMatcherTest {
  @Test
  void expandsAGlobOnceForAllFilesOfADirectory() {
    InputMatcher matcher = new InputMatcher("s3://bucket/part-{500..1499}.csv");
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    long selectedCount =
        IntStream.range(0, 1000)
            .filter(index -> matcher.canSelect(Set.of("s3://bucket/part-" + index + ".csv")))
            .count();

    assertThat(selectedCount).isEqualTo(500);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isBetween(1L, 100L << 20);
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void allowsOnlyANewOutputOutsideAHungInput(@TempDir Path directory) throws IOException {
    CompletableFuture<InputMatcher> hungListing = new CompletableFuture<>();
    Path oldFile = Files.createFile(directory.resolve("old.csv"));

    InputMatcher matcher =
        InputMatcher.createWithTimeout("/mount", Duration.ofMillis(10), hungListing::join);
    hungListing.complete(matcher);

    assertThat(matcher.canSelect(Set.of(directory + "/new.csv"))).isFalse();
    assertThat(matcher.canSelect(Set.of("/mount/new.csv"))).isTrue();
    assertThatThrownBy(() -> matcher.canSelect(Set.of(oldFile.toString())))
        .hasMessageContaining("does not respond");
  }

  @Test
  void shortensTheTimeoutAfterAStall() {
    List<Duration> timeouts = new ArrayList<>();
    var factory =
        InputMatcher.createFactory(
            (input, timeout) -> {
              timeouts.add(timeout);
              return input.equals("/mount")
                  ? InputMatcher.createUnresolved(input)
                  : new InputMatcher(input);
            });

    assertThat(List.of("s3://bucket/a", "/mount", "s3://bucket/b"))
        .map(factory)
        .map(InputMatcher::isResolved)
        .containsExactly(true, false, true);
    assertThat(timeouts.get(1)).isEqualTo(timeouts.get(0)).isGreaterThan(timeouts.get(2));
  }
}
