package com.bilwater.winnow.server.storage.read;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.BlockMessage.BlockKind;
import com.bilwater.winnow.protocol.message.BlockMessage.PageRange;
import com.bilwater.winnow.server.storage.replication.SliceStream.Credit;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReadWindowTest {
  /** A reader would otherwise ask for the page again with the same credit, without end. */
  @Test
  void grantsNoCreditBelowARequiredPageWhoseRecordsAreWiderThanEstimated() {
    ReadWindow window = new ReadWindow(Arena.ofAuto().allocate(100_000), 1 << 20, 1 << 20);
    window.observeRequiredPage(new PageRange(BlockKind.CAPPED, 0, 4096, 20_000, 1 << 20));
    Credit laterCredit = requireNonNull(window.tryAllocate(1 << 20, 93_000, null, true));
    PageRange widePage = new PageRange(BlockKind.CAPPED, 4096, 1000, 9000, 1 << 20);
    window.observeRequiredPage(widePage);

    assertThat(window.tryAllocate(1000, 100_000, widePage, true)).isNull();

    window.releaseCredit(laterCredit);
    assertThat(requireNonNull(window.tryAllocate(1000, 100_000, widePage, true)).canHold(widePage))
        .isTrue();
  }

  @Test
  void keepsItsLimitsAndAlwaysMakesProgress() {
    for (int seed = 0; seed < 600; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int bufferBytes = 64 << random.nextInt(16);
      long maxRecords = random.nextInt(8) == 0 ? Long.MAX_VALUE : 1L << random.nextInt(18);
      MemorySegment buffer = MemorySegment.ofArray(new byte[bufferBytes]);
      ReadWindow window = new ReadWindow(buffer, maxRecords, 1L << random.nextInt(24));
      List<Credit> credits = new ArrayList<>();
      for (int step = 0; step < 100; step++) {
        PageRange page = null;
        if (random.nextInt(4) == 0) {
          page =
              new PageRange(
                  BlockKind.CAPPED,
                  0,
                  1 << random.nextInt(14),
                  random.nextInt(16, bufferBytes + 1),
                  1 << 30);
          window.observeRequiredPage(page);
        }
        Credit credit =
            window.tryAllocate(1 << random.nextInt(20), 1 << 20, page, random.nextBoolean());
        if (credit == null) {
          assertThat(credits).as("seed %d", seed).isNotEmpty();
          window.releaseCredit(credits.remove(random.nextInt(credits.size())));
          continue;
        }
        assertThat(page == null || credit.canHold(page)).as("seed %d", seed).isTrue();
        assertThat(credits)
            .noneMatch(other -> other.buffer().asOverlappingSlice(credit.buffer()).isPresent());
        credits.add(credit);
        if (credits.size() > 1) {
          assertThat(credits.stream().mapToLong(Credit::recordCount).sum())
              .isLessThanOrEqualTo(maxRecords);
        }
        if (seed >= 300 && random.nextBoolean()) {
          MemorySegment pages =
              credit.buffer().asSlice(random.nextLong(credit.buffer().byteSize()));
          long recordCount = random.nextLong(credit.recordCount()) + 1;
          credits.set(credits.size() - 1, window.retainPages(credit, pages, recordCount));
        }
      }
    }
  }
}
