package com.bilwater.winnow.runtime;

/**
 * A failure after which a node cannot do its work, although its process runs. The handler of
 * uncaught exceptions ends such a node, so that its supervisor restarts it.
 */
public final class ServiceError extends Error {
  private static final long serialVersionUID = 1;

  ServiceError(String message, Throwable cause) {
    super(message, cause);
  }

  /**
   * Reports a caught {@code failure} as uncaught if a lack of memory or threads has failed a
   * class's initialization, which the JVM never repeats. An input may cause any other {@link
   * LinkageError} on every worker, so that must cost only one attempt.
   */
  public static void reportIfPermanent(Throwable failure) {
    if (failure instanceof NoClassDefFoundError
        && failure.getCause() instanceof ExceptionInInitializerError cause
        && String.valueOf(cause.getMessage()).contains(OutOfMemoryError.class.getName())) {
      reportFailure("A class is unusable", failure);
    }
  }

  /** Passes a service error to the handler of uncaught exceptions, whatever the callers catch. */
  public static void reportFailure(String message, Throwable cause) {
    Thread thread = Thread.currentThread();
    thread
        .getUncaughtExceptionHandler()
        .uncaughtException(thread, new ServiceError(message, cause));
  }
}
