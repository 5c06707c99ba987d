package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.protocol.message.WriteGrant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link WriteGrant} that the driver has issued, and the workers that it lets hold blocks. */
public final class Grant {
  /**
   * One {@link WriteGrant.Range}.
   *
   * @param copyTargets emptied when the writer has reported its copies, or the driver has taken
   *     them over
   * @param copiedBlocks the reported blocks that the writer copies
   */
  record Range(WriteTarget target, List<WriteTarget> copyTargets, List<Block> copiedBlocks) {}

  public final long id;
  final AttemptOutput output;
  final long writerIncarnation;
  final List<Range> ranges = new ArrayList<>(1);
  long closedMillis = Long.MAX_VALUE;

  Grant(long id, AttemptOutput output) {
    this.id = id;
    this.output = output;
    writerIncarnation = output.writer.getInfo().incarnation();
  }

  @Nullable Range findRange(long blockId) {
    for (Range range : ranges) {
      if (range.target().containsBlock(blockId)) {
        return range;
      }
    }
    return null;
  }

  public List<WriteGrant.Range> describeRanges() {
    return ranges.stream()
        .map(
            range ->
                new WriteGrant.Range(
                    range.target().firstBlockId,
                    range.target().blockCount,
                    range.target().describeTarget(),
                    range.copyTargets().stream().map(WriteTarget::describeTarget).toList()))
        .toList();
  }
}
