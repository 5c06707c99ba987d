package com.bilwater.winnow.server.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import java.lang.ref.WeakReference;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RequestHeapTest {
  private static final long CAPACITY_BYTES = 1 << 20;

  private final RequestHeap heap =
      new RequestHeap(new HeapAccount(8 * CAPACITY_BYTES), HeapUse.API_LISTINGS);
  private final BlockingQueue<WeakReference<Object>> createdValues = new LinkedBlockingQueue<>();

  @Test
  void discardsAValueUntilItFitsAndAdmitsSmallOnes() throws Exception {
    var waiting = new FutureTask<>(() -> heap.reserveValue(this::createValue, _ -> CAPACITY_BYTES));
    try (var _ = heap.reserveValue(Object::new, _ -> 2 * CAPACITY_BYTES)) {
      Thread.startVirtualThread(waiting);
      WeakReference<Object> firstValue = createdValues.take();
      while (!firstValue.refersTo(null)) {
        System.gc();
        Thread.sleep(10);
      }
      heap.reserveValue(Object::new, _ -> CAPACITY_BYTES / 8).close();
      assertThat(waiting).isNotDone();
    }

    assertThat(waiting.get().value()).isSameAs(createdValues.take().get());
  }

  private Object createValue() {
    Object value = new Object();
    createdValues.add(new WeakReference<>(value));
    return value;
  }
}
