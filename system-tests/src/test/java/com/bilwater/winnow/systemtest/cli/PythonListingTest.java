package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Python client uploads exactly the files that a worker would read. */
class PythonListingTest {
  private static final String SCRIPT =
      """
      import sys
      from winnow import WinnowError
      from winnow.listing import has_marker, list_parts
      for location in sys.stdin.read().splitlines():
          try:
              parts = " ".join(map(str, list_parts(location))) or "INPUT_NOT_FOUND"
          except WinnowError as error:
              parts = error.code
          print(location, has_marker(location), parts)
      """;
  private static final List<String> FILES =
      List.of(
          "a.csv",
          "B.csv",
          "_SUCCESS",
          ".a.crc",
          "day=1/p-01.csv",
          "day=1/p-10.csv",
          "day=1/_SUCCESS",
          "day=1-x/p.csv",
          "day=2/hour=3/p.csv",
          "day=2/hour=3/p.txt",
          "day=2/_hidden/p.csv",
          "[x]/].csv",
          "[x]/!.csv",
          "open/_temporary/p.csv",
          "open/p.csv",
          "table/_delta_log/0.json",
          "table/p.csv",
          "tables/iceberg/data/p.csv",
          "tables/iceberg/metadata/v1.metadata.json",
          "tables/paimon/bucket-0/q.csv",
          "tables/paimon/manifest/m",
          "tables/paimon/schema/schema-0",
          "hive/000000_0",
          "hive/base_0000004/p.csv",
          "staged/day=1/p.csv",
          "staged/.spark-staging-1/day=2/p.csv",
          "staged/_SUCCESS",
          "arrow/eur/0.parquet",
          "arrow/usa/0.parquet",
          "repartitioned/0.parquet",
          "repartitioned/x=1/0.parquet",
          "dask/0.parquet",
          "dask/day=1/0.parquet",
          "zip/p.csv",
          "zip/p.csv.gz");
  private static final List<String> SEGMENTS =
      List.of(
          "*",
          "**",
          "*.csv",
          "?.csv",
          "day=*",
          "day=1",
          "day=2",
          "day={1,2}",
          "p-{01..10}.csv",
          "p-{1..10..9}*",
          "{a..c}.csv",
          "*.{csv,txt}",
          "[a-z].csv",
          "[!a]*",
          "[^a-c]*.csv",
          "[[:upper:]]*",
          "[]]*",
          "[!]]*",
          "[!]*",
          "[x]",
          "\\[x]",
          "_*",
          "link",
          "open",
          "table",
          "tables/iceberg/data",
          "tables/paimon",
          "tables/*/*/p.csv",
          "iceberg-link",
          "hive",
          "0*",
          "p.csv",
          "staged",
          "dask",
          "arrow",
          "repartitioned",
          "zip",
          "{open,day=1/{p*,q}}",
          "absent",
          "");

  @Test
  void selectsTheSameFilesAndMarker(@TempDir Path directory) throws Exception {
    Path root = directory.resolve("input");
    for (String name : FILES) {
      Files.createDirectories(root.resolve(name).getParent());
      Files.writeString(root.resolve(name), "1,2\n");
    }
    Files.createSymbolicLink(root.resolve("link"), Path.of("day=1"));
    Files.createSymbolicLink(root.resolve("day=1/parent"), Path.of(".."));
    Files.createSymbolicLink(root.resolve("day=2/alias.csv"), Path.of("../a.csv"));
    Files.createSymbolicLink(root.resolve("iceberg-link"), Path.of("tables/iceberg/data"));
    Files.writeString(root.resolve("arrow/_metadata"), "PAR1\030\015eur/0.parquet");
    Files.writeString(root.resolve("repartitioned/_metadata"), "PAR1\030\015x=1/0.parquet");
    Files.writeString(root.resolve("dask/_metadata"), "PAR1\030\0110.parquet");
    List<String> locations =
        SEGMENTS.stream()
            .flatMap(
                first ->
                    Stream.concat(
                        Stream.of(first), SEGMENTS.stream().map(second -> first + "/" + second)))
            .map(glob -> root + "/" + glob)
            .toList();

    Process python =
        new ProcessBuilder("python3", "-B", "-c", SCRIPT)
            .directory(CommandRunner.REPOSITORY.resolve("python").toFile())
            .redirectInput(Files.write(directory.resolve("locations"), locations).toFile())
            .redirectErrorStream(true)
            .start();

    assertThat(python.inputReader().lines())
        .containsExactlyElementsOf(
            locations.stream().map(PythonListingTest::describeListing).toList());
  }

  private static String describeListing(String location) {
    String parts;
    try {
      parts =
          LocalInputFiles.listFiles(location).stream()
              .map(InputFile::location)
              .collect(Collectors.joining(" "));
    } catch (WinnowException e) {
      parts = e.getCode().name();
    }
    boolean marked = Files.exists(SuccessMarker.resolvePath(Path.of(location)));
    try {
      InputStores.createUnrestricted(Map.of()).requireMarker(location, true);
    } catch (WinnowException e) {
      marked &= e.getCode() != ErrorCode.INPUT_NOT_READY;
    }
    return location + (marked ? " True " : " False ") + parts;
  }
}
