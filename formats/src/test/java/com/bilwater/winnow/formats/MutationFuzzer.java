package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.memory.MemoryPool;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.formats.compression.ZstdInputStream;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Reads seeded mutations of binary files. {@code -Dfuzz.scale=N} runs N times as many seeds. */
final class MutationFuzzer {
  private static final int SEED_COUNT = 10_000 * Integer.getInteger("fuzz.scale", 1);
  private static final long MAX_HEAP_BYTES = 6 << 20;

  private MutationFuzzer() {}

  /** Fails if a read throws anything but a refusal, or allocates more than the heap limit. */
  static int countRefusals(InputShape shape, List<byte[]> samples) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    samples.forEach(sample -> assertThat(new MemoryInput(shape, sample).readRows()).isNotEmpty());
    int refusalCount = 0;
    try (MemoryPool pool = new MemoryPool(ZstdInputStream.MAX_WORKSPACE_BYTES);
        MemoryReservation memory = pool.tryReserve(pool.getCapacityBytes())) {
      for (int seed = 0; seed < SEED_COUNT; seed++) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] bytes = samples.get(seed % samples.size()).clone();
        for (int count = random.nextInt(1, 4); count > 0; count--) {
          // Continuation bytes before the mutated one turn a length into a large one.
          int position = random.nextInt(bytes.length);
          Arrays.fill(
              bytes,
              Math.max(0, position - Math.max(0, random.nextInt(-10, 6))),
              position,
              (byte) 0xfe);
          bytes[position] =
              (byte)
                  (random.nextBoolean()
                      ? random.nextInt()
                      : bytes[position] ^ (1 << random.nextInt(8)));
        }
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
        try {
          new MemoryInput(shape, bytes).setTaskMemory(memory).readRows();
        } catch (WinnowException _) {
          refusalCount++;
        } catch (RuntimeException e) {
          throw new AssertionError("seed " + seed, e);
        }
        assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes)
            .as("seed %d", seed)
            .isLessThan(MAX_HEAP_BYTES);
      }
    }
    return refusalCount;
  }
}
