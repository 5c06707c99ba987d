package com.bilwater.winnow.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class HeapAccountTest {
  /** The heap of a worker of 256 MiB with one core, less a survivor space. */
  private static final long HEAP_BYTES = 35 << 20;

  /** What such a worker has live without a job, and for the batches of five narrow tasks. */
  private static final long UNRESERVED_BYTES = 8 << 20;

  private final HeapAccount account = new HeapAccount(HEAP_BYTES);

  private record Holder(HeapUse use, HeapAccount.Reservation reservation) {}

  @Test
  void allUsesTogetherFitTheHeapAndLeaveRoomForEachLaterLevel() {
    SplittableRandom random = new SplittableRandom(1);
    List<Holder> holders = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      HeapUse use = HeapUse.values()[random.nextInt(HeapUse.values().length)];
      long byteCount = random.nextLong(1, 2 * HEAP_BYTES) >> random.nextInt(10);
      boolean unblocked = random.nextInt(30) == 0;
      if (unblocked) {
        closeHolders(holders, holder -> holder.use().level.compareTo(use.level) >= 0);
      } else {
        closeHolders(holders, _ -> random.nextInt(200) == 0);
      }

      HeapAccount.Reservation reservation = account.tryReserve(use, byteCount);

      assertThat(reservation != null || !unblocked).as("step %d, %s", step, use).isTrue();
      if (reservation != null) {
        holders.add(new Holder(use, reservation));
      }
      assertThat(UNRESERVED_BYTES + account.getCacheBytes() + sumReservedBytes())
          .isLessThanOrEqualTo(HEAP_BYTES);
    }
    closeHolders(holders, _ -> true);
    assertThat(sumReservedBytes()).isZero();
  }

  @Test
  void grantsTheRequestsOfAUseInOrder() {
    var holder = Objects.requireNonNull(account.tryReserve(HeapUse.FOOTERS, 4 << 20));
    var large = account.requestBytes(HeapUse.FOOTERS, Long.MAX_VALUE);
    var small = account.requestBytes(HeapUse.FOOTERS, 1);
    assertThat(account.requestBytes(HeapUse.METADATA, 1)).isCompleted();
    assertThat(small).isNotDone();

    holder.close();
    holder.close();

    assertThat(large).isCompleted();
    assertThat(small).isNotDone();
    large.join().shrinkTo(5);
    assertThat(small).isCompleted();
    assertThat(account.getReservedBytes(HeapUse.FOOTERS)).isEqualTo(6);
  }

  @Test
  void interruptedWaiterLeavesTheQueue() {
    var _ = account.tryReserve(HeapUse.FOOTERS, 1);
    Thread.currentThread().interrupt();

    assertThatThrownBy(() -> account.reserveBytes(HeapUse.FOOTERS, Long.MAX_VALUE))
        .isInstanceOf(InterruptedException.class);

    assertThat(account.requestBytes(HeapUse.FOOTERS, 1)).isCompleted();
  }

  private long sumReservedBytes() {
    return Arrays.stream(HeapUse.values()).mapToLong(account::getReservedBytes).sum();
  }

  private static void closeHolders(List<Holder> holders, Predicate<Holder> selector) {
    List<Holder> selected = holders.stream().filter(selector).toList();
    selected.forEach(holder -> holder.reservation().close());
    holders.removeAll(selected);
  }
}
