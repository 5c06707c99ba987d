package com.bilwater.winnow.core.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.bilwater.winnow.runtime.NodeLocal;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.function.BooleanSupplier;

/**
 * Threads with a higher nice value, for computation that should not delay short requests. It has an
 * effect only on Linux. See journal/small-job-latency.md.
 *
 * <p>A new thread inherits the nice value of the thread that starts it, and an unprivileged process
 * cannot lower it again. So shared pools start their threads in {@link #runAtNormalPriority}.
 */
public final class CpuPriority {
  /** Gives a thread a sixth of the normal weight. */
  static final int NICE_INCREMENT = 8;

  private static final int PRIO_PROCESS = 0;
  private static final ScopedValue<BooleanSupplier> LOW_PRIORITY = ScopedValue.newInstance();
  private static final NodeLocal<Executor> NORMAL_THREAD =
      new NodeLocal<>(() -> NodeRuntime.getCurrent().startEventLoop("thread-starter"));

  private CpuPriority() {}

  /** Returns a factory of low-priority daemon threads. Call it at normal priority. */
  public static ThreadFactory createLowPriorityFactory(String namePrefix) {
    // Starts the thread while it still inherits the normal priority.
    var _ = NORMAL_THREAD.getValue();
    boolean supported = NativeFunctions.LINUX && NodeRuntime.getCurrent().hasNativeAccess();
    int niceValue = supported ? addNiceValue(0) + NICE_INCREMENT : 0;
    ThreadFactory factory = NodeRuntime.getCurrent().createThreadFactory(namePrefix);
    return action ->
        factory.newThread(
            () -> {
              if (supported) {
                var _ = addNiceValue(niceValue - addNiceValue(0));
              }
              ScopedValue.where(LOW_PRIORITY, () -> true).run(action);
            });
  }

  /** Returns whether the calling thread has the low priority. */
  public static boolean isLowPriorityThread() {
    return LOW_PRIORITY.isBound() && LOW_PRIORITY.get().getAsBoolean();
  }

  /**
   * Runs the brief {@code action} and waits for it, on another thread if this one has low priority.
   */
  public static void runAtNormalPriority(Runnable action) {
    if (!isLowPriorityThread()) {
      action.run();
      return;
    }
    try {
      CompletableFuture.runAsync(action, NORMAL_THREAD.getValue()).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Returns the calling thread's new nice value. If the kernel refuses, the old one stays. */
  private static int addNiceValue(int increment) {
    try {
      return (int) Libc.NICE.invokeExact(increment);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call nice with increment " + increment, e);
    }
  }

  /** Lets another thread give the low priority to a thread of normal priority, for good. */
  public static final class Demotion {
    private volatile boolean applied;

    /** Runs {@code action} on the thread to which {@link #demoteThread} may apply. */
    public void runAction(Runnable action) {
      ScopedValue.where(LOW_PRIORITY, (BooleanSupplier) this::isApplied).run(action);
    }

    public boolean isApplied() {
      return applied;
    }

    /**
     * Demotes the thread that is in {@link #runAction}, and has the Linux id {@code threadId}. If
     * the kernel refuses, its nice value stays.
     */
    public void demoteThread(int threadId) {
      applied = true;
      try {
        int niceValue = (int) Libc.GET_PRIORITY.invokeExact(PRIO_PROCESS, threadId);
        var _ =
            (int) Libc.SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, niceValue + NICE_INCREMENT);
      } catch (Throwable e) {
        throw new IllegalStateException("Cannot raise the nice value of thread " + threadId, e);
      }
    }
  }

  /** Linked on first use. */
  private static final class Libc {
    static final MethodHandle NICE =
        NativeFunctions.linkFunction("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    static final MethodHandle GET_PRIORITY =
        NativeFunctions.linkFunction(
            "getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    static final MethodHandle SET_PRIORITY =
        NativeFunctions.linkFunction(
            "setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  }
}
