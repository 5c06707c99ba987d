package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.algorithms.attributes.MissingVertexException;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.TaskContext;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Finds the name of a vertex that the vertex table lacks in the dictionary, and fails with it. The
 * {@link GraphTask} that met the vertex has only its {@code id}, and reports that as its summary.
 */
record MissingNameTask(DictionaryPlan plan, long id) implements NameTask {
  private static final byte[] SUMMARY_PREFIX =
      "The vertex table lacks the id".getBytes(StandardCharsets.US_ASCII);

  static byte[] encodeSummary(long id) {
    return ByteBuffer.allocate(SUMMARY_PREFIX.length + Long.BYTES)
        .put(SUMMARY_PREFIX)
        .putLong(id)
        .array();
  }

  /** Returns the first missing id that a task of {@code output} has reported. */
  static OptionalLong findMissingId(StageOutput output) {
    return output.summaries().stream()
        .filter(summary -> Arrays.mismatch(summary, SUMMARY_PREFIX) == SUMMARY_PREFIX.length)
        .mapToLong(summary -> ByteBuffer.wrap(summary).getLong(SUMMARY_PREFIX.length))
        .findFirst();
  }

  /** Returns {@code output}, unless a task has ended early because of a missing id. */
  static StageOutput requireComplete(StageOutput output) {
    OptionalLong id = findMissingId(output);
    if (id.isPresent()) {
      throw new MissingVertexException(id.getAsLong());
    }
    return output;
  }

  @Override
  public byte[] runTask(Algorithm graphAlgorithm, TaskContext context) {
    NameIds ids = new NameIds(plan.hash(), plan.collidingNames());
    plan.scanBatches(
        context,
        0,
        context.getInputs().size(),
        new RecordBatch(NameIds.NAME_TYPES),
        batch -> {
          StringColumn names = batch.getStrings(0);
          for (int row = 0; row < batch.getRowCount(); row++) {
            if (ids.getId(names, row) == id) {
              String name =
                  new String(
                      names.getBytes(),
                      names.getOffset(row),
                      names.getLength(row),
                      StandardCharsets.UTF_8);
              throw new MissingVertexException("it lacks '%s'".formatted(name));
            }
          }
          return true;
        });
    throw new MissingVertexException(id);
  }
}
