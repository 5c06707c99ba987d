package com.bilwater.winnow.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class MemoryPoolTest {
  @Test
  void keepsReservationsDisjointAndCoalescesFreeRanges() {
    Random random = new Random(1);
    try (MemoryPool pool = new MemoryPool(1 << 20)) {
      Map<MemoryReservation, MemorySegment> segments = new LinkedHashMap<>();
      for (int step = 0; step < 5_000; step++) {
        int byteCount = random.nextInt(10) == 0 ? 0 : random.nextInt(200_000);
        MemoryReservation reservation =
            pool.tryReserve(byteCount, random.nextInt(2) << 19, 1 << 20);
        if (reservation == null) {
          MemoryReservation victim =
              List.copyOf(segments.keySet()).get(random.nextInt(segments.size()));
          segments.remove(victim);
          victim.close();
          continue;
        }
        MemorySegment segment = reservation.allocateBytes("test", byteCount);
        assertThat(segments.values())
            .allMatch(other -> other.asOverlappingSlice(segment).isEmpty());
        segments.put(reservation, segment);
      }
      segments.keySet().forEach(MemoryReservation::close);
      assertThat(pool.getReservedBytes()).isZero();
      assertThat(pool.tryReserve((1 << 20) + 1)).isNull();
      assertThat(pool.tryReserve(1 << 20)).isNotNull();
    }
  }

  @Test
  void allocatesAlignedStackWithinReservation() {
    try (MemoryPool pool = new MemoryPool(4096);
        MemoryReservation memory = pool.tryReserve(256)) {
      MemorySegment first = memory.allocateBytes("first", 1);
      MemorySegment second = memory.allocateBytes("second", 130);
      assertThat(first.address() % 64).isZero();
      assertThat(second.address()).isEqualTo(first.address() + 64);
      assertThatThrownBy(() -> memory.allocateBytes("third", 1))
          .isInstanceOf(IllegalStateException.class)
          .hasMessageContaining("third");
      memory.releaseTo(64);
      assertThat(memory.allocateBytes("third", 1).address()).isEqualTo(second.address());
      assertThat(memory.getPeakAllocatedBytes()).isEqualTo(256);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void maps60GibibytesWithoutMakingThemResident() {
    long capacityBytes = 60L << 30;
    try (MemoryPool pool = new MemoryPool(capacityBytes)) {
      MemorySegment segment = pool.tryReserve(capacityBytes).allocateBytes("all", capacityBytes);
      segment.set(ValueLayout.JAVA_LONG, capacityBytes - 8, 42);
      assertThat(segment.get(ValueLayout.JAVA_LONG, capacityBytes - 8)).isEqualTo(42);
      assertThat(ProcessMemory.readPeakResidentBytes()).isBetween(1L << 20, 4L << 30);
    }
  }
}
