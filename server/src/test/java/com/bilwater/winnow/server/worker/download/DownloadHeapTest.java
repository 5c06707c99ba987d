package com.bilwater.winnow.server.worker.download;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class DownloadHeapTest {
  private static final long CAPACITY_BYTES = 1 << 20;
  private static final CatalogMessage.PublishedResult RESULT =
      new CatalogMessage.PublishedResult(null, 0, false);

  @Test
  void admitsOnlySmallDownloadsBesideOneThatExceedsTheCapacity() throws Exception {
    DownloadHeap heap =
        new DownloadHeap(new HeapAccount(6 * CAPACITY_BYTES), Duration.ofMillis(10));
    DownloadHeap.Reservation first = heap.reserveDownload(() -> RESULT, _ -> 9 * CAPACITY_BYTES);

    assertThat(heap.reserveDownload(() -> RESULT, _ -> CAPACITY_BYTES / 2)).isNull();
    assertThat(heap.reserveDownload(() -> RESULT, _ -> 10_000)).isNotNull();
    first.close();
    assertThat(heap.reserveDownload(() -> RESULT, _ -> CAPACITY_BYTES)).isNotNull();
  }

  @Test
  @ExpectedToFail(
      value = "A wide driver and its attempt fill the level of the download buffers",
      withExceptions = AssertionError.class)
  void admitsTheDocumentedDownloadCountBesideWideJobs() throws Exception {
    HeapAccount account = new HeapAccount(35 << 20);
    var _ = account.tryReserve(HeapUse.LOADING_DRIVERS, Long.MAX_VALUE);
    var _ = account.tryReserve(HeapUse.ATTEMPTS, Long.MAX_VALUE);
    DownloadHeap heap = new DownloadHeap(account, Duration.ofSeconds(30));

    for (int index = 0; index < 60; index++) {
      assertThat(heap.reserveDownload(() -> RESULT, _ -> 0)).as("download %d", index).isNotNull();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Clients decide how long downloads hold the heap that a wide driver needs",
      withExceptions = AssertionError.class)
  void admitsAWideDriverBesideSlowDownloads() throws Exception {
    HeapAccount account = new HeapAccount(35 << 20);
    DownloadHeap heap = new DownloadHeap(account, Duration.ofSeconds(30));
    for (int index = 0; index < 36; index++) {
      var _ = heap.reserveDownload(() -> RESULT, _ -> 0);
    }

    assertThat(account.tryReserve(HeapUse.LOADING_DRIVERS, Long.MAX_VALUE)).isNotNull();
  }

  @Test
  void admitsOnlyUnreservedDownloadsWhileADriverWaitsForTheirHeap() throws Exception {
    HeapAccount account = new HeapAccount(35 << 20);
    DownloadHeap heap = new DownloadHeap(account, Duration.ofMillis(10));
    List<DownloadHeap.Reservation> downloads = new ArrayList<>();
    for (int index = 0; index < 36; index++) {
      downloads.add(heap.reserveDownload(() -> RESULT, _ -> 0));
    }
    var driver = account.requestBytes(HeapUse.LOADING_DRIVERS, Long.MAX_VALUE);

    assertThat(heap.reserveDownload(() -> RESULT, _ -> 0)).isNull();
    assertThat(heap.tryReserveOptionalBuffer(1)).isNull();
    downloads.removeFirst().close();
    assertThat(heap.reserveDownload(() -> RESULT, _ -> CAPACITY_BYTES)).isNull();
    assertThat(heap.reserveDownload(() -> RESULT, _ -> 0)).isNotNull();

    downloads.forEach(DownloadHeap.Reservation::close);
    assertThat(driver).isCompleted();
    assertThat(heap.reserveDownload(() -> RESULT, _ -> CAPACITY_BYTES)).isNotNull();
  }

  @Test
  void admitsAWideDriverAndItsAttemptBesideOptionalBuffers() {
    HeapAccount account = new HeapAccount(35 << 20);
    DownloadHeap heap = new DownloadHeap(account, Duration.ofSeconds(30));
    assertThat(heap.tryReserveOptionalBuffer(2 << 20)).isNotNull();
    var _ = heap.tryReserveOptionalBuffer(2 << 20);

    assertThat(account.tryReserve(HeapUse.LOADING_DRIVERS, Long.MAX_VALUE)).isNotNull();
    assertThat(account.tryReserve(HeapUse.ATTEMPTS, Long.MAX_VALUE)).isNotNull();
  }

  @Test
  void refusesAnOptionalBufferThatCannotBeChargedInFull() {
    DownloadHeap heap = new DownloadHeap(new HeapAccount(35 << 20), Duration.ofSeconds(30));

    assertThat(heap.tryReserveOptionalBuffer(5 << 20)).isNull();
  }

  @Test
  void releasesAnOptionalBufferForARecoveredDriver() {
    HeapAccount account = new HeapAccount(35 << 20);
    DownloadHeap heap = new DownloadHeap(account, Duration.ofSeconds(30));
    var _ = account.tryReserve(HeapUse.LOADING_DRIVERS, Long.MAX_VALUE);
    var buffer = heap.tryReserveOptionalBuffer(2 << 20);
    assertThat(heap.tryReleaseOptionalBuffer(buffer)).isFalse();
    var driver = account.requestBytes(HeapUse.RECOVERED_DRIVERS, Long.MAX_VALUE);

    assertThat(heap.tryReleaseOptionalBuffer(buffer)).isTrue();
    assertThat(driver).isCompleted();
  }

  @Test
  void admitsDownloadsWhileADriverWaitsForAnotherDriver() throws Exception {
    HeapAccount account = new HeapAccount(35 << 20);
    DownloadHeap heap = new DownloadHeap(account, Duration.ofSeconds(30));
    var _ = account.tryReserve(HeapUse.LOADING_DRIVERS, Long.MAX_VALUE);
    assertThat(account.requestBytes(HeapUse.LOADING_DRIVERS, Long.MAX_VALUE)).isNotDone();

    for (int index = 0; index < 20; index++) {
      assertThat(heap.reserveDownload(() -> RESULT, _ -> 0)).as("download %d", index).isNotNull();
    }
  }

  @Test
  @ExpectedToFail(
      value = "A wide driver and its attempt need their whole level",
      withExceptions = AssertionError.class)
  void admitsAWideAttemptBesideItsDriverAndFiveDownloads() throws Exception {
    HeapAccount account = new HeapAccount(35 << 20);
    DownloadHeap heap = new DownloadHeap(account, Duration.ofSeconds(30));
    for (int index = 0; index < 5; index++) {
      var _ = heap.reserveDownload(() -> RESULT, _ -> 0);
    }
    var _ = account.tryReserve(HeapUse.LOADING_DRIVERS, Long.MAX_VALUE);

    assertThat(account.tryReserve(HeapUse.ATTEMPTS, Long.MAX_VALUE)).isNotNull();
  }

  @Test
  void releasesTheHeapOfAQueuedDownloadWhoseResultWasDeleted() throws Exception {
    DownloadHeap heap =
        new DownloadHeap(new HeapAccount(6 * CAPACITY_BYTES), Duration.ofSeconds(30));
    DownloadHeap.Reservation first = heap.reserveDownload(() -> RESULT, _ -> CAPACITY_BYTES);
    CountDownLatch lookupStarted = new CountDownLatch(1);
    AtomicInteger lookupCount = new AtomicInteger();
    FutureTask<DownloadHeap.Reservation> queued =
        new FutureTask<>(
            () ->
                heap.reserveDownload(
                    () -> {
                      lookupStarted.countDown();
                      if (lookupCount.incrementAndGet() > 1) {
                        throw new IllegalStateException("deleted");
                      }
                      return RESULT;
                    },
                    _ -> CAPACITY_BYTES));
    Thread.startVirtualThread(queued);
    lookupStarted.await();
    // There is one lookup permit, so this returns only after the other lookup has ended.
    heap.reserveDownload(() -> RESULT, _ -> 0).close();
    first.close();

    assertThatThrownBy(queued::get).hasRootCauseMessage("deleted");
    assertThat(heap.reserveDownload(() -> RESULT, _ -> CAPACITY_BYTES)).isNotNull();
  }
}
