package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.protocol.message.TaskOutput;
import java.util.List;

/**
 * The output of one task.
 *
 * @param rowRanges see {@link Stage#setRowRanges}
 */
public record TaskRecord(TaskOutput output, int localityGroup, List<RowRange> rowRanges) {}
