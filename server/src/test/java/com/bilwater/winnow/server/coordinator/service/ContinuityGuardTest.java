package com.bilwater.winnow.server.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord.ResumeCatalog;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ContinuityGuardTest {
  private final Catalog catalog = new Catalog();

  @Test
  void appliesEachRecoveryOnce() {
    assertThat(resumeCatalog(1, 7)).isEqualTo(ResumeCatalog.Cause.RECOVERY);
    assertThat(resumeCatalog(2, 7)).isEqualTo(ResumeCatalog.Cause.MAJORITY_RESTART);
    assertThat(resumeCatalog(2, 8)).isEqualTo(ResumeCatalog.Cause.RECOVERY);
  }

  @Test
  @ExpectedToFail("Upgraded catalogs all have id 0, and a recovery accepts every earlier version")
  void rejectsAWorkerOfAnotherUpgradedCatalogAfterARecovery() {
    assertForeignWorkerRejected(7, 3);
  }

  @Test
  @ExpectedToFail("The data directory of an earlier release does not name its catalog")
  void rejectsAWorkerOfAnotherEarlierCatalogAtItsFirstUpgradedStart() {
    assertForeignWorkerRejected(0, 0);
  }

  private void assertForeignWorkerRejected(long recoveryId, long catalogVersion) {
    var time = new LogTime(1_000, 1_000);
    var known = CoordinatorFixtures.createRegistration("a", 1, "a:1");
    catalog.applyRecord(new CatalogRecord.AddWorkers(List.of(known)), time);
    catalog.applyRecord(
        new ResumeCatalog(List.of(1L), ResumeCatalog.Cause.MAJORITY_RESTART, 9, null), time);
    resumeCatalog(2, recoveryId);
    // This catalog has issued no job, so job 5 is of another one.
    var foreign =
        new MembershipMessage.RegisterWorker(
            known.worker(),
            known.version(),
            known.memoryBytes(),
            2,
            known.dataDirectory(),
            5,
            0,
            catalogVersion);

    assertThat(createGuard(2, recoveryId).checkRequest(foreign)).isPresent();
  }

  private ResumeCatalog.Cause resumeCatalog(long processId, long recoveryId) {
    var record =
        (ResumeCatalog) createGuard(processId, recoveryId).findPendingRecord().orElseThrow();
    assertThat(catalog.applyRecord(record, new LogTime(1_000, 1_000))).isNull();
    return record.cause();
  }

  private ContinuityGuard createGuard(long processId, long recoveryId) {
    var log =
        (ReplicatedLog)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicatedLog.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "getRecoveryId" -> recoveryId;
                      case "listProcessIds" -> List.of(processId);
                      case "isMajorityAmong" -> ((List<?>) arguments[0]).contains(processId);
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    return new ContinuityGuard(catalog, log);
  }
}
