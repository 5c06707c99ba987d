package com.bilwater.winnow.formats.schema;

import java.util.List;

/**
 * Selects the fields that a job reads, for every format.
 *
 * <p>A field gets a role only on positive evidence: an option, its whole name, or its position in a
 * table whose names allow no other reading. Otherwise the refusal prints the {@code --columns}
 * value of each reading. See journal/column-roles.md.
 */
public final class ColumnResolver {
  private final InputRequest request;
  private final FieldTable table;
  private final int fieldCount;

  public ColumnResolver(String location, InputRequest request, List<SourceField> fields) {
    this(location, request, fields, "");
  }

  /** Creates a resolver whose messages append {@code syntax} to the list of the fields. */
  public ColumnResolver(
      String location, InputRequest request, List<SourceField> fields, String syntax) {
    this.request = request;
    table = new FieldTable(location, request, fields, syntax);
    fieldCount = fields.size();
  }

  /** Resolves the columns of a table. */
  public ColumnSelection resolveColumns() {
    InputRequest.Side side = request.side();
    if (side != null) {
      return new SideInputResolver(table, request, side).resolveColumns();
    }
    return request.isGraph()
        ? resolveEdges(fieldCount, 0)
        : new PointResolver(table, request).resolvePoints();
  }

  /**
   * Refuses a role in {@code selection} that no option or name has set, if the values oppose it.
   */
  public AscendingFields checkRoles(ColumnSelection selection, RoleChecks.ValueSample sample) {
    return RoleChecks.checkRoles(table, request, selection, sample);
  }

  /** Resolves edges; only options can select the fields after the first {@code edgeFieldCount}. */
  public ColumnSelection resolveEdges(int edgeFieldCount, long declaredVertexCount) {
    return new EdgeResolver(table, request, edgeFieldCount).resolveEdges(declaredVertexCount);
  }
}
