package com.bilwater.winnow.server.coordinator.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.leader.LeaderHarness;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskQueueTest {
  private final LeaderHarness harness = new LeaderHarness("a", "b", "c");

  @Test
  void grantsOnlySpaceInWhichBlocksFitOnTwoMachines() {
    long diskBytes = harness.workers.get("a").info.getReservableDiskBytes();
    publishResult(diskBytes - 1000);
    harness.startWorker("d");
    JobLease lease = harness.getLease(harness.submitJob(""));

    assertEquals(
        ErrorCode.INSUFFICIENT_DISK,
        harness.sendRejected(new CatalogMessage.ReserveDisk(lease, 6001, 6001, 0)));
    harness.sendAcknowledged(new CatalogMessage.ReserveDisk(lease, 6000, 6000, 0));

    harness.startWorker("e");
    harness.sendAcknowledged(
        new CatalogMessage.ReserveDisk(lease, 2 * diskBytes, 2 * diskBytes, 0));
  }

  @Test
  void grantsOnlySpaceInWhichResultsFitOnThreeMachines() {
    JobLease first = harness.getLease(harness.submitJob(""));
    JobLease second = harness.getLease(harness.submitJob(""));
    reportUsage("c", 0, 1000);

    assertEquals(
        ErrorCode.INSUFFICIENT_DISK,
        harness.sendRejected(new CatalogMessage.ReserveDisk(first, 5000, 5000, 1001)));
    harness.sendAcknowledged(new CatalogMessage.ReserveDisk(first, 5000, 5000, 600));
    assertEquals(
        new CatalogMessage.DiskQueued(),
        harness.sendRequest(new CatalogMessage.ReserveDisk(second, 0, 0, 401)));
    harness.sendAcknowledged(new CatalogMessage.ReserveDisk(second, 0, 0, 400));
  }

  @Test
  void countsOnlyPublishedBlocksAgainstTheSpaceForResults() {
    publishResult(700);
    JobLease lease = harness.getLease(harness.submitJob(""));
    reportUsage("c", 1000, 0);

    assertEquals(
        ErrorCode.INSUFFICIENT_DISK,
        harness.sendRejected(new CatalogMessage.ReserveDisk(lease, 0, 0, 301)));
    harness.sendAcknowledged(new CatalogMessage.ReserveDisk(lease, 0, 0, 300));

    harness.commitRecord(new CatalogRecord.SetWorkerMode(List.of("c"), WorkerEntry.Mode.DRAINING));
    harness.sendAcknowledged(new CatalogMessage.ReserveDisk(lease, 0, 0, 301));
  }

  @Test
  void countsEachHoldersOwnShareOfAPublishedResult() {
    harness.startWorker("d");
    publishBlocks(createReplicas(9, 990, "a", "b", "c"), createReplicas(10, 10, "a", "b", "d"));
    JobLease lease = harness.getLease(harness.submitJob(""));
    reportUsage("c", 990, 30);
    reportUsage("d", 10, 20);

    assertEquals(
        ErrorCode.INSUFFICIENT_DISK,
        harness.sendRejected(new CatalogMessage.ReserveDisk(lease, 0, 0, 51)));
    harness.sendAcknowledged(new CatalogMessage.ReserveDisk(lease, 0, 0, 50));
  }

  private void reportUsage(String workerId, long storedBytes, long freeBytes) {
    harness.sendRequest(
        new MembershipMessage.Heartbeat(
            workerId,
            harness.workers.get(workerId).info.incarnation(),
            null,
            true,
            false,
            new MembershipMessage.WorkerUsage(0, 0, 1, storedBytes, freeBytes, 0, "", 0),
            List.of(),
            List.of(),
            List.of(),
            HealthReport.EMPTY));
  }

  @Test
  void queuesASecondJobWhileTheWorkersThatAreUpHaveNoCapacity() {
    JobLease first = harness.getLease(harness.submitJob(""));
    JobLease second = harness.getLease(harness.submitJob(""));
    harness.sendAcknowledged(new CatalogMessage.ReserveDisk(first, 0, 1L << 31, 0));
    harness.commitRecord(
        new CatalogRecord.SetWorkerMode(List.of("a", "b"), WorkerEntry.Mode.DRAINING));

    assertEquals(
        new CatalogMessage.DiskQueued(),
        harness.sendRequest(new CatalogMessage.ReserveDisk(second, 0, 1L << 31, 0)));
  }

  @Test
  void jobThatCannotFitHoldsUpNoOther() {
    JobLease first = harness.getLease(harness.submitJob(""));
    JobLease second = harness.getLease(harness.submitJob(""));
    harness.sendAcknowledged(new CatalogMessage.ReserveDisk(first, 0, 1L << 40, 0));
    assertInstanceOf(
        CatalogMessage.DiskExceeded.class,
        harness.sendRequest(new CatalogMessage.ReserveDisk(first, 1L << 40, 1L << 40, 0)));
    harness.sendAcknowledged(new CatalogMessage.ReserveDisk(second, 0, 1L << 30, 0));
  }

  @Test
  void countsAFileSystemThatWorkersShareOnce() {
    JobLease lease = harness.getLease(harness.submitJob(""));
    harness
        .workers
        .values()
        .forEach(
            worker ->
                harness.sendRequest(
                    new MembershipMessage.Heartbeat(
                        worker.info.id(),
                        worker.info.incarnation(),
                        null,
                        true,
                        false,
                        new MembershipMessage.WorkerUsage(0, 0, 1, 1000, 27_000, 5, "", 0),
                        List.of(),
                        List.of(),
                        List.of(),
                        HealthReport.EMPTY)));

    assertEquals(
        new CatalogMessage.DiskExceeded(27_000),
        harness.sendRequest(new CatalogMessage.ReserveDisk(lease, 27_001, 27_001, 0)));
    harness.sendAcknowledged(new CatalogMessage.ReserveDisk(lease, 27_000, 27_000, 0));
  }

  private static ResultManifest.Replicas createReplicas(
      long blockId, long byteCount, String... workerIds) {
    return new ResultManifest.Replicas(
        new BlockInfo(blockId, 5, byteCount, true), List.of(workerIds));
  }

  private void publishResult(long byteCount) {
    publishBlocks(createReplicas(9, byteCount, "a", "b", "c"));
  }

  private void publishBlocks(ResultManifest.Replicas... replicas) {
    JobLease lease = harness.getLease(harness.submitJob(""));
    CatalogMessage.PublishResult template = CoordinatorFixtures.createPublication(lease);
    ResultManifest manifest =
        new ResultManifest(
            template.manifest().tables(), List.of(replicas), template.manifest().metrics(), 100);
    harness.sendAcknowledged(CoordinatorFixtures.createAcceptance(lease));
    harness.sendAcknowledged(
        new CatalogMessage.PublishResult(lease, manifest, template.counters()));
  }
}
