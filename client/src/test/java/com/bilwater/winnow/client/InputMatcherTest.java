package com.bilwater.winnow.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
}
