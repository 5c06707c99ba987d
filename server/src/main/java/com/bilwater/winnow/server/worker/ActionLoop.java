package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.ServiceError;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that runs scheduled actions, logs their failures, and ignores them once closed. */
final class ActionLoop implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ActionLoop.class);

  private final String name;
  private final ScheduledExecutorService executor;

  ActionLoop(String name) {
    this.name = name;
    executor = NodeRuntime.getCurrent().startEventLoop(name);
  }

  void scheduleAction(long delayMillis, Runnable action) {
    try {
      var _ = executor.schedule(() -> runAction(action), delayMillis, TimeUnit.MILLISECONDS);
    } catch (RejectedExecutionException _) {
      // The worker is closing.
    }
  }

  private void runAction(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      LOG.error("An action of the thread {} failed", name, e);
      ServiceError.reportIfPermanent(e);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
