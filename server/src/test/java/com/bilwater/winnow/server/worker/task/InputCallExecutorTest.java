package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.FileLookup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputCallExecutorTest {
  @Test
  void keepsAListingThatWaitsForEachLookup(@TempDir Path directory) {
    try (InputCallExecutor calls = new InputCallExecutor(1, Duration.ofSeconds(1))) {
      int foundCount =
          calls.runCall(
              directory.toString(),
              () -> {
                int count = 0;
                for (int index = 0; index < 20; index++) {
                  LockSupport.parkNanos(200_000_000);
                  count += FileLookup.isPresent(directory) ? 1 : 0;
                }
                return count;
              });

      assertThat(foundCount).isEqualTo(20);
    }
  }
}
