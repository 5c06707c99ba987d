package com.bilwater.winnow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.ServiceError;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
@Timeout(60)
class ThreadFailureHandlerTest {
  private static final Runnable DEFECT =
      () -> {
        throw new IllegalStateException("injected defect");
      };
  private static final Runnable THREAD_LIMIT =
      () -> {
        throw new OutOfMemoryError("unable to create native thread");
      };

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final Semaphore exits = new Semaphore(0);
  private final Thread.UncaughtExceptionHandler originalHandler =
      Thread.getDefaultUncaughtExceptionHandler();

  private static final class InitializedAtThreadLimit {
    static {
      THREAD_LIMIT.run();
    }
  }

  private static final class InitializedWithDefect {
    static {
      DEFECT.run();
    }
  }

  @BeforeEach
  void installHandler() {
    Thread.setDefaultUncaughtExceptionHandler(new ThreadFailureHandler(exits::release));
  }

  @AfterEach
  void restoreHandler() {
    Thread.setDefaultUncaughtExceptionHandler(originalHandler);
  }

  private boolean exitsAfterThread(Thread thread) throws InterruptedException {
    thread.join();
    return exits.tryAcquire();
  }

  @Test
  void exitsIfAnErrorEndsAPlatformThread() throws InterruptedException {
    assertThat(exitsAfterThread(runtime.startThread("task", THREAD_LIMIT))).isTrue();
    assertThat(exitsAfterThread(runtime.startVirtualThread(THREAD_LIMIT))).isFalse();
  }

  @Test
  void exitsIfAnExceptionEndsAServiceThread() throws InterruptedException {
    assertThat(exitsAfterThread(runtime.startServiceThread("heartbeat", DEFECT))).isTrue();
    assertThat(exitsAfterThread(runtime.startThread("task", DEFECT))).isFalse();
  }

  @Test
  void ignoresAnExceptionOfAServiceThatIsClosing() throws InterruptedException {
    Runnable service =
        () -> {
          Thread.currentThread().interrupt();
          DEFECT.run();
        };

    assertThat(exitsAfterThread(runtime.startServiceThread("heartbeat", service))).isFalse();
  }

  @Test
  void exitsIfAnEventLoopLosesAPeriodicActionOrCatchesAnError() throws InterruptedException {
    try (ScheduledExecutorService eventLoop = runtime.startEventLoop("coordinator")) {
      var _ = eventLoop.scheduleWithFixedDelay(DEFECT, 0, 1, TimeUnit.SECONDS);
      assertThat(exits.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
      eventLoop.execute(THREAD_LIMIT);
      assertThat(exits.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  void exitsIfALackOfThreadsHasMadeAClassUnusable() throws InterruptedException {
    assertThat(exitsAfterSecondUse(() -> assertThat(new InitializedAtThreadLimit()).isNull()))
        .isTrue();
    assertThat(exitsAfterSecondUse(() -> assertThat(new InitializedWithDefect()).isNull()))
        .isFalse();
  }

  private boolean exitsAfterSecondUse(Runnable classUse) throws InterruptedException {
    assertThat(catchThrowable(classUse::run)).isInstanceOf(Error.class);
    Throwable failure = catchThrowable(classUse::run);
    assertThat(failure).isInstanceOf(NoClassDefFoundError.class);
    return exitsAfterThread(
        runtime.startVirtualThread(() -> ServiceError.reportIfPermanent(failure)));
  }
}
