package com.bilwater.winnow.core.data;

import java.util.List;

/**
 * The columns that a job reads from its side input {@code name}.
 *
 * @param partition the label of the side input's runs. It is positive, because name bindings and
 *     the initial centers of releases before 4.0.0 have 0.
 */
public record SideDeclaration(String name, int partition, List<SideColumn> columns) {
  /** Returns the option of the side input {@code name}, such as {@code --initial-centers}. */
  public static String formatOption(String name) {
    return "--" + name.replace('_', '-');
  }

  public boolean hasCoordinates() {
    return columns.getFirst().kind() == SideColumn.Kind.COORDINATES;
  }

  /** Returns the columns after the coordinates. */
  public List<SideColumn> listNamedColumns() {
    return columns.subList(hasCoordinates() ? 1 : 0, columns.size());
  }
}
