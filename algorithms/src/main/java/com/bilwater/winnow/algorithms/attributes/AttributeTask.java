package com.bilwater.winnow.algorithms.attributes;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;
import java.nio.charset.StandardCharsets;

/**
 * The arguments of any task of a job that may have a vertex table. The table follows the wrapped
 * algorithm's broadcast.
 */
@SuppressWarnings("ArrayRecordComponent")
sealed interface AttributeTask {
  byte[] runTask(Algorithm graphAlgorithm, TaskContext context);

  default byte[] encodeArguments() {
    return RecordCodec.encode(AttributeTask.class, this);
  }

  /** A task of the wrapped algorithm that excludes nothing. */
  record Wrapped(byte[] arguments, int broadcastRunCount) implements AttributeTask {
    @Override
    public byte[] runTask(Algorithm graphAlgorithm, TaskContext context) {
      return graphAlgorithm.runTask(
          arguments,
          broadcastRunCount == context.getBroadcast().size()
              ? context
              : new ExcludingContext(context, broadcastRunCount, null, 0));
    }
  }

  /**
   * A task of the wrapped algorithm that reads the edges of {@code inputStage}.
   *
   * @param fromRows whether the broadcast is the vertex table instead of the output of {@link
   *     Encode}
   */
  record Scan(
      byte[] arguments, int broadcastRunCount, TableLayout layout, boolean fromRows, int inputStage)
      implements AttributeTask {
    @Override
    public byte[] runTask(Algorithm graphAlgorithm, TaskContext context) {
      AttributeTable table = new AttributeTable(layout, context.getMemory());
      table.readBroadcast(context, broadcastRunCount, fromRows);
      return graphAlgorithm.runTask(
          arguments, new ExcludingContext(context, broadcastRunCount, table, inputStage));
    }
  }

  /**
   * Stores the {@link AttributeTable}, so that later rounds need neither the text nor the
   * dictionaries. Its summary describes conflicting rows. That is no failure yet, because the round
   * is discarded if their ids are different names with one hash.
   */
  record Encode(int broadcastRunCount, TableLayout layout) implements AttributeTask {
    @Override
    public byte[] runTask(Algorithm graphAlgorithm, TaskContext context) {
      AttributeTable table = new AttributeTable(layout, context.getMemory());
      table.readBroadcast(context, broadcastRunCount, true);
      table.writeWords(context.startRun(OutputKind.ROUND_STATE, 0));
      return table.getConflict().getBytes(StandardCharsets.UTF_8);
    }
  }
}
