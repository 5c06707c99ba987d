package com.bilwater.winnow.server.policy;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.CapShare;
import com.bilwater.winnow.server.storage.store.CapLedger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShareTableTest {
  private static final long LIMIT_RECORDS = 1000;
  private final ShareTable table = new ShareTable();

  @Test
  void onlyWorkerGetsTheLimitAlthoughItsBoundIsUnknown() {
    table.setBound("a", ShareTable.UNKNOWN_BOUND);
    assertThat(table.raiseShare("a", 5000, LIMIT_RECORDS)).isEqualTo(LIMIT_RECORDS);
    table.setBound("b", 0);
    assertThat(table.raiseShare("b", 1, LIMIT_RECORDS)).isZero();
  }

  @Test
  void siblingGainsOnlyWhatALoweringHasConfirmed() {
    table.setBound("a", 0);
    table.setBound("b", 0);
    assertThat(table.raiseShare("a", 800, LIMIT_RECORDS)).isEqualTo(800);
    table.startLowering("a");
    assertThat(table.raiseShare("b", 900, LIMIT_RECORDS)).isEqualTo(200);
    table.confirmLowering("a", 300);
    assertThat(table.raiseShare("b", 900, LIMIT_RECORDS)).isEqualTo(700);
  }

  @Test
  void shareThatFollowsALoweringOutlastsItsReply() {
    table.setBound("a", 800);
    table.startLowering("a");
    assertThat(table.raiseShare("a", 500, LIMIT_RECORDS)).isEqualTo(500);
    table.confirmLowering("a", 100);
    assertThat(table.getBound("a")).isEqualTo(500);
  }

  /** Real ledgers receive the shares late and in any order. */
  @Test
  void workersNeverExceedTheLimitTogether() {
    long maxTotalRecords = 0;
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<String> ids = List.of("a", "b", "c");
      List<CapLedger> ledgers = Stream.generate(CapLedger::new).limit(ids.size()).toList();
      ids.forEach(id -> table.setBound(id, 0));
      List<Runnable> messages = new ArrayList<>();
      Set<String> loweringIds = new HashSet<>();
      for (long version = 1; version < 300; version++) {
        int index = random.nextInt(ids.size());
        String id = ids.get(index);
        CapLedger ledger = ledgers.get(index);
        int owner = random.nextInt(4);
        switch (random.nextInt(5)) {
          case 0 -> {
            var share =
                new CapShare(
                    version,
                    table.raiseShare(id, random.nextLong(LIMIT_RECORDS), LIMIT_RECORDS),
                    1);
            messages.add(
                () -> {
                  ledger.applyShare(1, share);
                  var _ = ledger.reserveRecords(1, owner, 1, 400);
                });
          }
          case 1 -> {
            if (loweringIds.add(id)) {
              table.startLowering(id);
              var share = new CapShare(version, 0, 1);
              messages.add(
                  () -> {
                    ledger.applyShare(1, share);
                    long chargedRecords = ledger.getChargedRecords(1);
                    messages.add(
                        () -> {
                          table.confirmLowering(id, chargedRecords);
                          loweringIds.remove(id);
                        });
                  });
            }
          }
          case 2 -> ledger.setCharge(1, owner, 0);
          default -> {
            if (!messages.isEmpty()) {
              messages.remove(random.nextInt(messages.size())).run();
            }
          }
        }
        maxTotalRecords =
            Math.max(
                maxTotalRecords,
                ledgers.stream().mapToLong(each -> each.getChargedRecords(1)).sum());
      }
    }
    assertThat(maxTotalRecords).isEqualTo(LIMIT_RECORDS);
  }
}
