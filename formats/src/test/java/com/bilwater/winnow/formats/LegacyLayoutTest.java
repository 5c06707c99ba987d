package com.bilwater.winnow.formats;

import static com.bilwater.winnow.formats.MemoryInput.createEdges;
import static com.bilwater.winnow.formats.MemoryInput.createPoints;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.schema.InputFormat;
import com.bilwater.winnow.formats.text.TextDialect;
import com.bilwater.winnow.formats.text.TextLayout;
import com.bilwater.winnow.stores.source.FileSignature;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A layout that release 2.0.0 stored must give the records that it accepted. */
class LegacyLayoutTest {
  record StoredDialect(
      InputFormat format,
      int delimiter,
      TextDialect.Quoting quoting,
      boolean decimalComma,
      boolean multiline) {}

  record StoredText(
      StoredDialect dialect,
      TextLayout.HeaderStyle headerStyle,
      int titleLineCount,
      boolean formatInferred) {}

  record StoredEvidence(
      List<String> fieldTypes,
      Set<Integer> indexFields,
      boolean columnsInferred,
      boolean idTypeInferred) {}

  record StoredSelection(
      InputSchema schema,
      List<Integer> fieldIndexes,
      List<String> fieldNames,
      Map<Integer, String> partitionKeys,
      StoredEvidence evidence) {}

  /** The components that {@link InputLayout} has in release 2.0.0. */
  record StoredLayout(
      StoredSelection selection,
      @Nullable StoredText text,
      FileSignature signature,
      boolean hasRecords) {}

  private static List<List<Object>> reloadRows(MemoryInput input) {
    StoredLayout stored =
        RecordCodec.decode(
            StoredLayout.class, RecordCodec.encode(InputLayout.class, input.inspectInput()));
    return input.readRows(
        RecordCodec.decode(InputLayout.class, RecordCodec.encode(StoredLayout.class, stored)), 9);
  }

  @Test
  void ignoresEmptyRowsAndComments() {
    assertThat(
            reloadRows(createPoints("name,lat,lon\na,1,2\n,,\n# b,3,4\n# name,lon,lat\nc,5,6\n")))
        .containsExactly(List.of(1.0, 2.0), List.of(5.0, 6.0));
  }

  @Test
  void skipsSecondHeader() {
    assertThat(reloadRows(createEdges("source,target\na,b\nsrc,dst\n"))).hasSize(2);
    assertThat(reloadRows(createPoints("x,y\n1,2\ny,x\n").skipInvalidRows(_ -> {}))).hasSize(1);
    assertThat(
            reloadRows(createEdges("a,b,1\n", "source,target,weight\n").skipInvalidRows(_ -> {})))
        .hasSize(2);
  }

  @Test
  void readsNestedWeightAndChecksumList() {
    assertThat(reloadRows(createEdges("1 2 {'a': {'b': 1, 'weight': 9}, 'weight': 2}\n")))
        .containsExactly(List.of(1L, 2L, 9.0));
    assertThat(reloadRows(createEdges("a b\nb c\n", "9c".repeat(16) + "  links.txt\n"))).hasSize(3);
  }

  @Test
  void prefersPartitionValue() {
    MemoryInput input =
        createEdges()
            .addPart("weight=2/a.csv", "source,target\n1,2\n")
            .addPart("weight=5/a.csv", "source,target,weight\n2,3,9\n")
            .setOption("columns", "source,target,weight");
    assertThat(reloadRows(input)).containsExactly(List.of(1L, 2L, 2.0), List.of(2L, 3L, 5.0));
  }

  @Test
  void matchesNamesThatDifferOnlyInCaseByPosition() {
    assertThat(reloadRows(createPoints("t,T\n1,2\n", "T,t\n4,3\n")))
        .containsExactly(List.of(1.0, 2.0), List.of(4.0, 3.0));
  }

  @Test
  void readsUuidAndRoundedIds(@TempDir Path directory) throws Exception {
    String query = "SELECT %s AS source, 1e17::DOUBLE AS target";
    String uuid = "61616161-6161-6161-6161-616161616161";
    MemoryInput input =
        new MemoryInput(
            InputShape.EDGES,
            DuckDb.exportParquet(directory, query.formatted("'a'::BLOB"), ""),
            DuckDb.exportParquet(directory, query.formatted("'" + uuid + "'::UUID"), ""));
    assertThat(reloadRows(input))
        .containsExactly(List.of("a", "100000000000000000"), List.of(uuid, "100000000000000000"));
  }
}
