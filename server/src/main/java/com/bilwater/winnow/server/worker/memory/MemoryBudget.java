package com.bilwater.winnow.server.worker.memory;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.security.CipherCompilerOptions;
import java.util.List;
import java.util.stream.Stream;

/**
 * The division of a worker's memory budget. What the components leave is the reserve for the JVM's
 * code, classes, compiler and stacks, for storage buffers, and for socket buffers. It was sized
 * with all task memory resident; see journal/worker-memory.md.
 *
 * @param heapBytes the Java heap: drivers, messages, connections and the batches of tasks
 * @param taskMemoryBytes the off-heap memory that tasks share, and so the largest reservation
 * @param shortLaneBytes off-heap memory that only short tasks may use
 * @param reserveScarce whether the budget is under 512 MiB, whose reserve has no room for huge
 *     pages, faster C1 code, a parallel collector or large compilations; see
 *     journal/bugs/memory/bug-46-resident-memory.md
 */
public record MemoryBudget(
    int coreCount,
    long heapBytes,
    long taskMemoryBytes,
    long shortLaneBytes,
    boolean reserveScarce) {
  private static final long MEBIBYTE = 1 << 20;
  private static final long BASE_MEBIBYTES = 256;
  private static final long MIN_TASK_MEBIBYTES = 16;

  /**
   * Divides {@code memoryBytes} for a worker with {@code coreCount} cores.
   *
   * @throws WinnowException if too little would remain for tasks
   */
  public static MemoryBudget create(long memoryBytes, int coreCount, boolean tlsEnabled) {
    return create(memoryBytes, coreCount, tlsEnabled, 0);
  }

  public static MemoryBudget create(
      long memoryBytes, int coreCount, boolean tlsEnabled, long extraReserveMebibytes) {
    long total = memoryBytes / MEBIBYTE;
    long surplus = Math.max(0, total - BASE_MEBIBYTES);
    long heap = (tlsEnabled ? 36 : 32) + 4L * coreCount + Math.min(surplus / 8, 128 + surplus / 32);
    long reserve =
        (tlsEnabled ? 138 : 128) + 4L * coreCount + Math.min(surplus / 8, 128 + surplus / 64);
    long shortLane = 6 + surplus / 128;
    long taskMemory = total - heap - reserve - extraReserveMebibytes - shortLane;
    if (coreCount < 1 || taskMemory < MIN_TASK_MEBIBYTES) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          ("--memory %dm with --cores %d leaves less than %d MiB for tasks; use at least 1 core,"
                  + " and %dm plus 12m per core")
              .formatted(total, coreCount, MIN_TASK_MEBIBYTES, 194 + extraReserveMebibytes));
    }
    return new MemoryBudget(
        coreCount,
        heap * MEBIBYTE,
        taskMemory * MEBIBYTE,
        shortLane * MEBIBYTE,
        surplus < BASE_MEBIBYTES);
  }

  /** Returns how many of {@code availableCoreCount} cores {@code memoryBytes} can keep busy. */
  public static int getDefaultCoreCount(long memoryBytes, int availableCoreCount) {
    return Math.clamp(memoryBytes / (128 * MEBIBYTE) - 1, 1, Math.max(1, availableCoreCount));
  }

  /** Returns the part of the reserve that the buffers of block copies may take. */
  public long getCopyBufferBytes() {
    return taskMemoryBytes / 128;
  }

  /** Returns the options without which a worker's JVM would not stay within the budget. */
  public List<String> getJvmOptions() {
    return Stream.of(
            listBudgetOptions(),
            listCompilerLimits(),
            listStackOptions(),
            listReflectionOptions(),
            CompilerOptions.listTierOptions(reserveScarce),
            CipherCompilerOptions.listOptions())
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Returns the settings of glibc's allocator, as NAME=VALUE. Mapping a compiler's chunks
   * separately keeps them from fragmenting the heap, and no thread caches freed memory.
   */
  public List<String> listEnvironmentEntries() {
    return reserveScarce
        ? List.of(
            "GLIBC_TUNABLES=glibc.malloc.mmap_threshold=30000:glibc.malloc.top_pad=0"
                + ":glibc.malloc.tcache_count=0")
        : List.of();
  }

  /** Otherwise the JDK generates classes for each record shape that {@code RecordCodec} builds. */
  private List<String> listReflectionOptions() {
    return reserveScarce ? List.of("-Djdk.reflect.useNativeAccessorOnly=true") : List.of();
  }

  /**
   * Bounds the resident code, which the JVM unloads according to the cache's size, and the native
   * memory of concurrent compilations. A method that exceeds {@code MemLimit} keeps its C1 code,
   * and its callees are compiled separately.
   */
  private List<String> listCompilerLimits() {
    long heap = heapBytes / MEBIBYTE;
    return List.of(
        "-XX:ReservedCodeCacheSize=" + (reserveScarce ? 16 : Math.min(48, heap * 4 / 9)) + "m",
        "-XX:CICompilerCount=" + Math.clamp(taskMemoryBytes >> 29, 2, Math.max(2, coreCount / 2)),
        "-XX:CompileCommand=MemLimit,*.*," + (reserveScarce ? 7 : 2 + heap / 6) + "m~stop");
  }

  /** The JVM touches each thread's shadow pages. Only x86-64 accepts fewer than the default 20. */
  private static List<String> listStackOptions() {
    return System.getProperty("os.arch").equals("amd64")
        ? List.of("-XX:StackShadowPages=10")
        : List.of();
  }

  private List<String> listBudgetOptions() {
    return List.of(
        "-Xms" + Math.min(heapBytes / MEBIBYTE, 256) + "m",
        "-Xmx" + heapBytes / MEBIBYTE + "m",
        "-Xmn" + Math.min(heapBytes / MEBIBYTE * 2 / 9, 128) + "m",
        "-Xss512k",
        // The JDK's class archive shortens a restart, but is resident as a whole.
        reserveScarce ? "-Xshare:off" : "-Xshare:auto",
        // The parallel collector has 3 MiB of queues per core.
        coreCount > 2 && !reserveScarce ? "-XX:+UseParallelGC" : "-XX:+UseSerialGC",
        "-XX:ActiveProcessorCount=" + coreCount,
        "-XX:+UseCompactObjectHeaders",
        "-XX:" + (reserveScarce ? "-" : "+") + "UseTransparentHugePages",
        // By default, code that did not run for 3 s is unloaded, such as that of another job type.
        "-XX:NmethodSweepActivity=1",
        // C2 often fails to vectorize a loop after inlining it, and compiles it once per caller.
        "-XX:CompileCommand=quiet",
        "-XX:CompileCommand=dontinline,com.bilwater.winnow.core.page.*::*",
        "-XX:CompileCommand=dontinline,*.ColumnDecoder::*",
        "-XX:CompileCommand=dontinline,*.DistinctCountSketch::*Group",
        "-XX:CompileCommand=dontinline,*Kernel::computeDistances",
        "-XX:CompileCommand=dontinline,*Kernel::addSquares",
        "-XX:InlineSmallCode=500",
        // Inlining these makes single compilations take up to 30 MiB.
        "-XX:CompileCommand=dontinline,sun.security.util.math.intpoly.IntegerPolynomial$*::*",
        "-XX:CompileCommand=dontinline,sun.security.ssl.*::*",
        "-XX:CompileCommand=dontinline,javax.crypto.Cipher::*",
        "-XX:CompileCommand=dontinline,jdk.internal.classfile.*::*",
        "-XX:CompileCommand=dontinline,java.lang.invoke.LambdaForm$Name::*",
        // Otherwise the JDK generates a class for each field that RecordCodec reads often.
        "-Djava.lang.invoke.MethodHandle.CUSTOMIZE_THRESHOLD=-1",
        "-XX:MaxRecursiveInlineLevel=0",
        "-XX:TrimNativeHeapInterval=1000",
        // A ticket takes heap for each open connection, and few connections are opened twice.
        "-Djdk.tls.server.newSessionTicketCount=0",
        "-XX:-UsePerfData",
        "-XX:+ExitOnOutOfMemoryError",
        "-Djdk.nio.maxCachedBufferSize=131072",
        "-Djdk.virtualThreadScheduler.parallelism=" + (coreCount + 3));
  }
}
