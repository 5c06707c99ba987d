package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Sorts the names that share a hash. Its summary has the {@link CollidingName}s from {@code
 * firstIndex} on, as many as fit.
 */
record SortCollisionsTask(DictionaryPlan plan, int firstIndex) implements NameTask {
  private static final int NAMES_PER_SUMMARY = 128;

  static Step.Round planRound(DictionaryPlan plan, List<Run> collidingNames) {
    List<TaskPlan> tasks = new ArrayList<>();
    for (int index = 0; index < Runs.countRecords(collidingNames); index += NAMES_PER_SUMMARY) {
      tasks.add(plan.planTask(new SortCollisionsTask(plan, index), collidingNames));
    }
    return new Step.Round("sort colliding names", tasks, List.of(), List.of());
  }

  /** Returns the step that restarts the job with the names in the {@code output} of that round. */
  static Step planRestart(StageOutput output) {
    List<CollidingName> names = new ArrayList<>();
    for (byte[] summary : output.summaries()) {
      ByteBuffer buffer = ByteBuffer.wrap(summary);
      while (buffer.hasRemaining()) {
        names.add(new CollidingName(buffer.getLong(), buffer.getLong()));
      }
    }
    if (Set.copyOf(names).size() < names.size()) {
      throw NameIds.createCollisionError();
    }
    return new Step.Restart(
        "The hashes of %d vertex names collide for this --seed".formatted(names.size()),
        CollidingName.encodeParameters(names));
  }

  @Override
  public byte[] runTask(Algorithm graphAlgorithm, TaskContext context) {
    Map<ByteBuffer, CollidingName> sortedNames = new TreeMap<>();
    plan.scanBatches(
        context,
        0,
        context.getInputs().size(),
        new RecordBatch(NameIds.NAME_TYPES, 1),
        batch -> {
          StringColumn names = batch.getStrings(0);
          byte[] name = Arrays.copyOf(names.getBytes(), names.getLength(0));
          sortedNames.put(
              ByteBuffer.wrap(name),
              new CollidingName(
                  plan.hash().hashName(names, 0),
                  CollidingName.computeFingerprint(name, 0, name.length)));
          return true;
        });
    List<CollidingName> selectedNames =
        sortedNames.values().stream().skip(firstIndex).limit(NAMES_PER_SUMMARY).toList();
    ByteBuffer summary = ByteBuffer.allocate(2 * Long.BYTES * selectedNames.size());
    selectedNames.forEach(name -> summary.putLong(name.hash()).putLong(name.fingerprint()));
    return summary.array();
  }
}
