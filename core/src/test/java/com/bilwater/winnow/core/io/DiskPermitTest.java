package com.bilwater.winnow.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DiskPermitTest {
  private volatile boolean diskHung = true;

  @Test
  @Timeout(60)
  void hungDiskAccessesLeaveACarrierFree() throws Exception {
    int accessCount = 2 * Runtime.getRuntime().availableProcessors();
    CountDownLatch started = new CountDownLatch(accessCount);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (int index = 0; index < accessCount; index++) {
          var _ =
              threads.submit(
                  () -> {
                    started.countDown();
                    try (DiskPermit _ = DiskPermit.acquirePermit()) {
                      // Like a blocked system call, this never unmounts from its carrier.
                      while (diskHung) {
                        Thread.onSpinWait();
                      }
                    }
                    return true;
                  });
        }
        started.await();
        assertThat(threads.submit(() -> true).get()).isTrue();
      } finally {
        diskHung = false;
      }
    }
  }
}
