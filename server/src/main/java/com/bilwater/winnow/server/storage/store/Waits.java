package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;

/** Blocking calls that report an interrupt as the reason code {@code CANCELLED}. */
public final class Waits {
  private Waits() {}

  /** Returns whether {@code future} completed within {@code timeout}; rethrows its failure. */
  public static boolean awaitCompletion(Future<?> future, Duration timeout) {
    try {
      var _ = NodeRuntime.getCurrent().awaitResult(future, timeout);
      return true;
    } catch (TimeoutException e) {
      return false;
    } catch (InterruptedException e) {
      throw createCancellation(e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new WinnowException(ErrorCode.INTERNAL_ERROR, String.valueOf(e.getCause()), e);
    }
  }

  /** Returns the result of {@code future}, and calls {@code checkCancellation} while it waits. */
  public static <T> T awaitResult(Future<T> future, Runnable checkCancellation) {
    while (!awaitCompletion(future, Duration.ofMillis(20))) {
      checkCancellation.run();
    }
    return future.resultNow();
  }

  /** Returns whether a permit was acquired within {@code timeout}. */
  public static boolean tryAcquire(Semaphore semaphore, Duration timeout) {
    try {
      return NodeRuntime.getCurrent().tryAcquire(semaphore, 1, timeout);
    } catch (InterruptedException e) {
      throw createCancellation(e);
    }
  }

  public static void sleepMillis(long millis) {
    try {
      NodeRuntime.getCurrent().sleep(Duration.ofMillis(millis));
    } catch (InterruptedException e) {
      throw createCancellation(e);
    }
  }

  /** Throws {@code CANCELLED} if an interrupt may have caused {@code failure}. */
  public static void checkInterrupt(Exception failure) {
    if (Thread.currentThread().isInterrupted()) {
      throw createCancellation(failure);
    }
  }

  /** Sets the thread's interrupt status and returns the exception to throw. */
  static WinnowException createCancellation(Exception cause) {
    Thread.currentThread().interrupt();
    return new WinnowException(ErrorCode.CANCELLED, "A storage operation was interrupted", cause);
  }
}
