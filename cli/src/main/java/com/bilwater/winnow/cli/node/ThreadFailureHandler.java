package com.bilwater.winnow.cli.node;

import com.bilwater.winnow.runtime.ServiceError;

/**
 * Ends a node after a {@link ServiceError}, or when an {@link Error} ends a platform thread, so
 * that its supervisor restarts it. A failed thread creation is such an error, and bypasses {@code
 * ExitOnOutOfMemoryError}. A virtual thread serves only one request.
 */
record ThreadFailureHandler(Runnable exitAction) implements Thread.UncaughtExceptionHandler {
  @Override
  @SuppressWarnings("SystemOut") // The logger may be what has failed.
  public void uncaughtException(Thread thread, Throwable failure) {
    try {
      System.err.print("Exception in thread \"" + thread.getName() + "\" ");
      failure.printStackTrace(System.err);
    } finally {
      if (failure instanceof ServiceError || (failure instanceof Error && !thread.isVirtual())) {
        exitAction.run();
      }
    }
  }
}
