package com.bilwater.winnow.core.round;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;

/**
 * The scratch state of each thread of a task, for parallel loops over many short items.
 *
 * @param states one for each thread that the task has planned
 */
public record ThreadStates<S>(TaskContext context, List<S> states) {
  /**
   * Calls {@code body} for each item below {@code itemCount}, with a state that no other thread is
   * using. Items start in ascending order. No output may depend on which state an item gets.
   */
  public void forEachItem(int itemCount, ObjIntConsumer<S> body) {
    AtomicInteger nextItem = new AtomicInteger();
    context.runInParallel(
        Math.min(itemCount, states.size()),
        thread -> {
          for (int item = nextItem.getAndIncrement();
              item < itemCount;
              item = nextItem.getAndIncrement()) {
            context.checkCancellation();
            body.accept(states.get(thread), item);
          }
        });
  }
}
