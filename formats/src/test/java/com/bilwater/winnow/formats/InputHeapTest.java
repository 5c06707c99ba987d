package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Inputs whose metadata is far larger as objects than the heap of a small worker. */
class InputHeapTest {
  private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

  @TempDir Path directory;

  /** Lists or inspects an input in a JVM of its own. */
  static final class Reader {
    public static void main(String[] arguments) throws IOException {
      if (arguments[0].endsWith(".parquet")) {
        byte[] content = new byte[(int) Files.size(Path.of(arguments[0]))];
        try (var input = Files.newInputStream(Path.of(arguments[0]))) {
          for (int offset = 0; offset < content.length; ) {
            offset += input.read(content, offset, Math.min(65_536, content.length - offset));
          }
        }
        new MemoryInput(InputShape.POINTS, content).setOption("columns", "x0").inspectInput();
      } else {
        assertThat(LocalInputFiles.listFiles(arguments[0])).hasSize(1);
      }
    }
  }

  private static void readInSmallHeap(String location, int heapMebibytes) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heapMebibytes + "m",
                "-Xmn4m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                Reader.class.getName(),
                location)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  @Test
  void listsALongGlobWithManyAlternatives() throws Exception {
    Files.createDirectories(directory.resolve("7" + "/a".repeat(50)));
    Files.writeString(directory.resolve("7" + "/a".repeat(51)), "1,2\n");

    readInSmallHeap(directory + "/{1..1000}" + "/a".repeat(50) + "/" + "*".repeat(3_900), 12);
  }

  @Test
  void refusesAGlobWhoseAlternativesShareTooLittle() {
    MemoryInput.assertRefused(
        () -> LocalInputFiles.listFiles(directory + "/" + "a/".repeat(600) + "{1..1000}"),
        ErrorCode.INPUT_LIMIT_EXCEEDED,
        "use *");
  }

  @Test
  void stopsAtTheListingLimitBeforeItHasSeenEveryLink() throws IOException {
    Path links = Files.createDirectory(directory.resolve("links"));
    for (int index = 0; index < 1_000; index++) {
      Files.createSymbolicLink(
          links.resolve("part-" + index), Files.writeString(directory.resolve("" + index), "1,2"));
    }
    List<Path> checkedPaths = new ArrayList<>();

    MemoryInput.assertRefused(
        () -> LocalInputFiles.listFiles(links.toString(), 5_000, checkedPaths::add),
        ErrorCode.INPUT_LIMIT_EXCEEDED,
        "larger parts");

    assertThat(checkedPaths.size()).isBetween(50, 500);
    assertThat(LocalInputFiles.listFiles(links.toString())).hasSize(1_000);
  }

  /** Returns a file that is only a footer, with {@code statisticsBytes} for each chunk. */
  private static byte[] createFooter(int columnCount, int groupCount, int statisticsBytes)
      throws IOException {
    List<SchemaElement> schema = new ArrayList<>();
    schema.add(new SchemaElement("schema").setNum_children(columnCount));
    for (int index = 0; index < columnCount; index++) {
      schema.add(
          new SchemaElement("x" + index)
              .setType(Type.DOUBLE)
              .setRepetition_type(FieldRepetitionType.REQUIRED));
    }
    ColumnMetaData column =
        new ColumnMetaData(
                Type.DOUBLE,
                List.of(Encoding.PLAIN),
                List.of("x"),
                CompressionCodec.GZIP,
                1,
                0,
                0,
                4)
            .setStatistics(new Statistics().setMax_value(new byte[statisticsBytes]));
    RowGroup group =
        new RowGroup(
            Collections.nCopies(columnCount, new ColumnChunk(4).setMeta_data(column)), 0, 1);
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.write(MAGIC);
    Util.writeFileMetaData(
        new FileMetaData(1, schema, groupCount, Collections.nCopies(groupCount, group)), file);
    file.write(
        ByteBuffer.allocate(Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(file.size() - MAGIC.length)
            .array());
    file.write(MAGIC);
    return file.toByteArray();
  }

  @Test
  void inspectsAFooterWithLargeStatistics() throws Exception {
    Path file = Files.write(directory.resolve("a.parquet"), createFooter(4_000, 1, 8_000));

    // The reader's copy of the file takes 31 MiB.
    readInSmallHeap(file.toString(), 48);
  }

  @Test
  void inspectsAFooterWithManyRowGroups() throws IOException {
    MemoryInput input = new MemoryInput(InputShape.POINTS, createFooter(1, 150_000, 0));

    assertThat(input.inspectInput()).isNotNull();
  }
}
