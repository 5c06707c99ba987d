package com.bilwater.winnow.server.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.CapShare;
import org.junit.jupiter.api.Test;

class CapLedgerTest {
  private static final long JOB_ID = 7;
  private final CapLedger ledger = new CapLedger();

  @Test
  void admitsNothingWithoutAShare() {
    assertThat(ledger.reserveRecords(JOB_ID, "a", 1, 10)).isZero();
    ledger.applyShare(JOB_ID + 1, new CapShare(1, 100, 50));
    ledger.setCharge(JOB_ID, "file", 5);
    assertThat(ledger.reserveRecords(JOB_ID, "a", 1, 10)).isZero();
  }

  @Test
  void grantsWhatIsFreeUnlessThatIsBelowTheMinimum() {
    ledger.applyShare(JOB_ID, new CapShare(1, 100, 50));
    assertThat(ledger.reserveRecords(JOB_ID, "a", 10, 70)).isEqualTo(70);
    assertThat(ledger.reserveRecords(JOB_ID, "b", 31, 70)).isZero();
    assertThat(ledger.reserveRecords(JOB_ID, "b", 30, 70)).isEqualTo(30);
    assertThat(ledger.getChargedRecords(JOB_ID)).isEqualTo(100);
  }

  @Test
  void repeatedReservationIsChargedOnceAndCanGrow() {
    ledger.applyShare(JOB_ID, new CapShare(1, 100, 50));
    assertThat(ledger.reserveRecords(JOB_ID, "a", 60, 60)).isEqualTo(60);
    assertThat(ledger.reserveRecords(JOB_ID, "a", 60, 60)).isEqualTo(60);
    assertThat(ledger.reserveRecords(JOB_ID, "a", 101, 200)).isEqualTo(60);
    assertThat(ledger.reserveRecords(JOB_ID, "a", 61, 200)).isEqualTo(100);
    ledger.setCharge(JOB_ID, "a", 25);
    assertThat(ledger.reserveRecords(JOB_ID, "b", 1, 200)).isEqualTo(75);
  }

  @Test
  void keepsTheNewestShareEvenIfItIsBelowTheCharge() {
    ledger.applyShare(JOB_ID, new CapShare(1, 100, 50));
    assertThat(ledger.reserveRecords(JOB_ID, "a", 1, 40)).isEqualTo(40);
    ledger.applyShare(JOB_ID, new CapShare(3, 30, 50));
    ledger.applyShare(JOB_ID, new CapShare(2, 1000, 50));
    assertThat(ledger.reserveRecords(JOB_ID, "a", 1, 80)).isEqualTo(40);
    assertThat(ledger.reserveRecords(JOB_ID, "b", 1, 80)).isZero();
    ledger.setCharge(JOB_ID, "a", 0);
    assertThat(ledger.reserveRecords(JOB_ID, "b", 1, 80)).isEqualTo(30);
  }

  @Test
  void unreadableFileCountsAsTheLargestBlock() {
    ledger.setCharge(JOB_ID, "file", CapLedger.UNKNOWN_RECORDS);
    ledger.applyShare(JOB_ID, new CapShare(1, 100, 45));
    assertThat(ledger.reserveRecords(JOB_ID, "a", 1, 100)).isEqualTo(55);
    ledger.setCharge(JOB_ID, "file", 5);
    assertThat(ledger.getChargedRecords(JOB_ID)).isEqualTo(60);
  }

  @Test
  void endedJobKeepsItsChargesAndAdmitsNothing() {
    ledger.applyShare(JOB_ID, new CapShare(1, 100, 50));
    ledger.setCharge(JOB_ID, "file", 5);
    ledger.removeShare(JOB_ID);
    assertThat(ledger.reserveRecords(JOB_ID, "a", 1, 10)).isZero();
    assertThat(ledger.getChargedRecords(JOB_ID)).isEqualTo(5);
  }
}
