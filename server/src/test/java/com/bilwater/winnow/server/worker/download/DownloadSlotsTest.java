package com.bilwater.winnow.server.worker.download;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DownloadSlotsTest {
  private final DownloadSlots slots = new DownloadSlots(3, Duration.ZERO);

  private final class Download implements DownloadSlots.Holder {
    private final long jobId;
    volatile boolean writing;
    volatile boolean preempted;

    Download(long jobId) {
      this.jobId = jobId;
    }

    @Override
    public long getJobId() {
      return jobId;
    }

    @Override
    public boolean tryPreemption() {
      if (writing) {
        preempted = true;
        slots.releaseSlot(this);
      }
      return preempted;
    }

    boolean acquireSlot(Duration timeout) throws InterruptedException {
      return slots.acquireSlot(this, 2, timeout) != null;
    }
  }

  @Test
  void limitsDownloadsPerJobAndInTotal() throws InterruptedException {
    assertThat(new Download(1).acquireSlot(Duration.ZERO)).isTrue();
    assertThat(new Download(1).acquireSlot(Duration.ZERO)).isTrue();
    assertThat(new Download(1).acquireSlot(Duration.ofMillis(1))).isFalse();
    assertThat(new Download(2).acquireSlot(Duration.ZERO)).isTrue();
    assertThat(new Download(2).acquireSlot(Duration.ZERO)).isFalse();
  }

  @Test
  void queuesADownloadWithoutBlockingOtherJobs() throws Exception {
    Download first = new Download(1);
    assertThat(first.acquireSlot(Duration.ZERO)).isTrue();
    assertThat(new Download(1).acquireSlot(Duration.ZERO)).isTrue();
    FutureTask<Boolean> queued =
        new FutureTask<>(() -> new Download(1).acquireSlot(Duration.ofDays(1)));
    Thread thread = Thread.startVirtualThread(queued);
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }

    assertThat(new Download(2).acquireSlot(Duration.ZERO)).isTrue();
    slots.releaseSlot(first);
    assertThat(queued.get()).isTrue();
  }

  @Test
  void preemptsOnlyAWritingDownloadWhoseSlotItCanUse() throws InterruptedException {
    List<Download> holders = List.of(new Download(2), new Download(1), new Download(1));
    for (Download holder : holders) {
      assertThat(holder.acquireSlot(Duration.ZERO)).isTrue();
    }
    holders.get(0).writing = true;
    holders.get(2).writing = true;

    assertThat(new Download(1).acquireSlot(Duration.ZERO)).isTrue();
    assertThat(holders).extracting(holder -> holder.preempted).containsExactly(false, false, true);
  }
}
