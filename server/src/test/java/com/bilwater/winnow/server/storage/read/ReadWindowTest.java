package com.bilwater.winnow.server.storage.read;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.BlockMessage.BlockKind;
import com.bilwater.winnow.protocol.message.BlockMessage.PageRange;
import com.bilwater.winnow.server.storage.replication.SliceStream.Credit;
import java.lang.foreign.Arena;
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
}
