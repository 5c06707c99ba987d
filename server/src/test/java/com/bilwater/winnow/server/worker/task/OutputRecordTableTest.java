package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.PlanRecord;
import com.bilwater.winnow.protocol.message.Provenance;
import com.bilwater.winnow.protocol.message.TaskIdentity;
import com.bilwater.winnow.protocol.message.TaskKey;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OutputRecordTableTest {
  private static final long JOB_ID = 5;
  private static final TaskOutput OUTPUT = new TaskOutput(List.of(), new byte[10_000], 77);

  private final OutputRecordTable table = new OutputRecordTable(25_000);

  @Test
  void fullTableKeepsPlansAndTheRecordsThatSaveMostWork() {
    PlanRecord plan = new PlanRecord(TaskKey.ROOT, 100, 0, new byte[1000]);
    runAttempt(createAttempt(1, 500, 0, 0, List.of(plan)));
    runAttempt(createAttempt(2, 100, 0, 0, List.of()));
    runAttempt(createAttempt(3, 900, 0, 0, List.of()));

    assertThat(listAttemptIds()).containsExactly(1L, 3L);
    assertThat(createInventory().plans()).extracting(PlanRecord::sequence).containsExactly(100L);
    var request =
        new AdoptionMessage.GetOutputRecords(new JobLease(JOB_ID, 2), List.of(2L, 3L, 100L));
    assertThat(table.getOutputRecords(request).records())
        .singleElement()
        .satisfies(record -> assertThat(record.attemptId()).isEqualTo(3));
  }

  @Test
  void forgetsCommittedStages() {
    runAttempt(createAttempt(1, 1, 2, 1, List.of(new PlanRecord(TaskKey.ROOT, 9, 2, new byte[1]))));
    runAttempt(createAttempt(2, 1, 3, 3, List.of()));

    assertThat(listAttemptIds()).containsExactly(2L);
    assertThat(createInventory().plans()).isEmpty();
  }

  @Test
  void attemptThatOutlivesItsJobLeavesNoRecord() {
    Attempt attempt = createAttempt(1, 1, 0, 0, List.of());
    runAttempt(createAttempt(2, 1, 0, 0, List.of()));
    table.recordStart(JOB_ID, attempt);
    table.retireJob(JOB_ID);
    table.recordOutput(JOB_ID, attempt, 1, OUTPUT);

    assertThat(listAttemptIds()).isEmpty();
  }

  private void runAttempt(Attempt attempt) {
    table.recordStart(JOB_ID, attempt);
    table.recordOutput(JOB_ID, attempt, attempt.workBytes(), OUTPUT);
  }

  private AdoptionMessage.WorkerInventory createInventory() {
    return table.createInventory(
        JOB_ID, new BlockMessage.BlockList(List.of(), Set.of()), List.of());
  }

  private List<Long> listAttemptIds() {
    return createInventory().outputs().stream()
        .map(AdoptionMessage.OutputEntry::attemptId)
        .toList();
  }

  private static Attempt createAttempt(
      long id, long workBytes, int stageIndex, int committedStageCount, List<PlanRecord> plans) {
    TaskIdentity identity = new TaskIdentity(new TaskKey(0, id), 0, stageIndex);
    return new Attempt(
        id,
        "task",
        0,
        0,
        0,
        workBytes,
        false,
        0,
        0,
        1,
        null,
        new TaskWork.ListInput("/input", 1),
        new Provenance(identity, committedStageCount, 0, plans, List.of()),
        0,
        true);
  }
}
