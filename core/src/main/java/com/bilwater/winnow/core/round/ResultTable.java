package com.bilwater.winnow.core.round;

import com.bilwater.winnow.core.data.Column;
import java.util.List;

/**
 * A downloadable table: the concatenation of {@code runs}, which are round outputs.
 *
 * @param name {@link #PRIMARY_NAME} for a job's first table
 */
public record ResultTable(String name, List<Column> columns, List<Run> runs) {
  public static final String PRIMARY_NAME = "result";
}
