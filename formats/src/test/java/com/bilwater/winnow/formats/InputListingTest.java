package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.listing.InputPattern;
import com.bilwater.winnow.stores.listing.InputTree;
import com.bilwater.winnow.stores.listing.TableFormats;
import com.bilwater.winnow.stores.source.InputStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lists the same files from a local directory, as worker parts and from S3. */
class InputListingTest {
  @AutoClose private static final S3TestServer SERVER = new S3TestServer();

  private final InputStore store = InputStores.createUnrestricted(SERVER.getEnvironment());
  @TempDir Path directory;

  /** Returns the locations of the directory, each with a trailing slash. */
  private List<String> createFiles(String names) throws IOException {
    for (String name : names.split(" +")) {
      Files.createDirectories(directory.resolve(name).getParent());
      Files.writeString(directory.resolve(name), "1,2\n");
      SERVER.putObject(directory.getFileName() + "/" + name, "1,2\n");
    }
    return List.of(
        directory + "/",
        "worker://" + directory + "/",
        "s3://bucket/" + directory.getFileName() + "/");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          day=0[^1]          ; day=02/a day=03/a                          ; day=01/a
          day=0[!12]         ; day=03/a                                   ; day=01/a day=02/a
          **/edges/**/*.csv  ; edges/a.csv edges/d/a.csv eu/edges/a.csv   ; a.csv edges/_a.csv .x/edges/a.csv
          a**b               ; ab axb                                     ; a/b
          e/**               ; e/a e/d/a                                  ; f/a
          */                 ; d/a                                        ; a
          [[:digit:]x-z]?    ; 1a yb                                      ; aa 1
          []-]               ; - ]                                        ; a
          a\\*               ; a*                                         ; ab
          {08..10}           ; 08 09 10                                   ; 8 11
          {9..1..4}          ; 1 5 9                                      ; 2
          {a..b}{,{x,y/z}}   ; a ax by/z                                  ; c az
          {a}*               ; {a}1                                       ; a1
          [a*                ; [a1                                        ; a1
          */_data/*          ; d/_data/a                                  ; d/_other/a d/_data/_b
          *a*a*a*a*a*a*a*a*b ; aaaaaaaab                                  ; aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa
          night[2]           ; night[2]/a                                 ; night2/a
          {a,b}~1/*.csv      ; {a,b}~1/a.csv                              ; a~1/a.csv
          a[1].csv           ; a[1].csv                                   ; a1.csv
          ~old               ; ~old/a                                     ; ~older/a
          d                  ; d/a.CSV d/b.csv.gz d/c.csv.2027-01-08.zst  ; d/.a.crc
          d                  ; d/part-0.c000 d/part-0.c001                ; d/_SUCCESS d/_temporary/0/a
          d                  ; d/E.01-08.4be1c07a.gz d/E.01-08.d0418832.gz ; d/_SUCCESS
          d/*.{csv,txt}      ; d/a.csv d/b.txt                            ; d/a.csv.md5
          d/data             ; d/data/a                                   ; d/metadata/2027-01-08.metadata.json d/manifest d/schema/schema-a
          d                  ; d/data/a d/metadata/b                      ; d/_SUCCESS
          d                  ; d/base_20270108/a d/delta_1_2/a            ; d/_SUCCESS
          d                  ; d/a.parquet                                ; d/_metadata
          */*.csv            ; d/a.csv                                    ; t/_delta_log/0.json t/a.parquet
          **/edges/*         ; edges/a                                    ; other/.spark-staging-1/a
          d/day=1/*.csv      ; d/day=1/a.csv                              ; d/_SUCCESS d/_temporary/0/a
          d/day=1            ; d/day=1/a                                  ; d/day=1/_SUCCESS d/_temporary/0/a
          d/copy             ; d/copy/a                                   ; d/_temporary/0/a
          day=1/*            ; day=1/a                                    ; day=2/_temporary/0/a
          **/edges/*         ; edges/a                                    ; other/_temporary/0/a
          """)
  void selectsParts(String glob, String expectedNames, String otherNames) throws IOException {
    for (String base : createFiles(expectedNames + " " + otherNames)) {
      assertThat(store.listFiles(base + glob))
          .extracting(file -> file.location().substring(base.replace("worker://", "").length()))
          .as(base + glob)
          .containsExactly(expectedNames.split(" +"));
    }
    InputPattern.checkMergedFiles(
        directory + "/" + glob, store.listFiles(directory + "/" + glob), false);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          d           ; d/part-0 d/_temporary/0/part-1            ; INPUT_INCOMPLETE ; d/ has _temporary
          d           ; d/_temporary/0/part-1                     ; INPUT_INCOMPLETE ; d/ has _temporary
          d/part-*    ; d/part-0 d/_temporary/0/part-1            ; INPUT_INCOMPLETE ; d/ has _temporary
          d/day=*     ; d/day=1/a d/_temporary/0/day=2/a          ; INPUT_INCOMPLETE ; d/ has _temporary
          */part-*    ; d/part-0 d/_SUCCESS e/_temporary/0/part-1 ; INPUT_INCOMPLETE ; e/ has _temporary
          d/a=1/b=2   ; d/a=1/b=2/p d/_temporary/0/a=1/b=2/q      ; INPUT_INCOMPLETE ; d/ has _temporary
          d/day=1     ; d/day=1/a d/_delta_log/0.json             ; INPUT_AMBIGUOUS  ; _delta_log
          d/day=*     ; d/day=1/a d/_delta_log/0.json             ; INPUT_AMBIGUOUS  ; _delta_log
          */day=*     ; d/day=1/a d/.hoodie/0                     ; INPUT_AMBIGUOUS  ; .hoodie
          d/a=1/b=*   ; d/a=1/b=2/p d/_delta_log/0.json           ; INPUT_AMBIGUOUS  ; _delta_log
          d           ; d/a.csv.gz d/a.csv.zst                    ; INPUT_AMBIGUOUS  ; a.csv.zst
          d           ; d/a.txt d/a.txt.md5                       ; INPUT_AMBIGUOUS  ; a.txt.md5
          d/*         ; d/a.txt d/a.txt.sha256                    ; INPUT_AMBIGUOUS  ; a.txt.sha256
          d           ; d/0000_part_00 d/manifest                 ; INPUT_AMBIGUOUS  ; d/manifest
          d           ; d/000000_0 d/README                       ; INPUT_AMBIGUOUS  ; d/README
          d           ; d/a.csv d/b.csv.6eF5b5da                  ; INPUT_AMBIGUOUS  ; b.csv.6eF5b5da
          d           ; d/a.csv d/a.csv~                          ; INPUT_AMBIGUOUS  ; a.csv~
          d           ; d/a.csv d/e/b.csv.tmp                     ; INPUT_AMBIGUOUS  ; b.csv.tmp
          d           ; d/a.csv d/a.csv.gz                        ; INPUT_AMBIGUOUS  ; a.csv.gz
          d           ; d/a d/_delta_log/0.json                   ; INPUT_AMBIGUOUS  ; _delta_log
          d           ; d/a d/e/.hoodie/0                         ; INPUT_AMBIGUOUS  ; .hoodie
          day=*       ; day=1/a day=1/_spark_metadata/0           ; INPUT_AMBIGUOUS  ; _spark_metadata
          d/**/*.csv  ; d/a.csv d/_delta_log/0.json               ; INPUT_AMBIGUOUS  ; Delta Lake
          d/x/y/a.csv ; d/x/y/a.csv d/_delta_log/0.json           ; INPUT_AMBIGUOUS  ; Delta Lake
          */p*.csv    ; d/p.csv d/_delta_log/0.json               ; INPUT_AMBIGUOUS  ; Delta Lake
          d/2027/01   ; d/2027/01/a d/.hoodie/0                   ; INPUT_AMBIGUOUS  ; Hudi
          d/data      ; d/data/a d/metadata/v2.metadata.json      ; INPUT_AMBIGUOUS  ; Iceberg
          d           ; d/data/a d/metadata/v2.gz.metadata.json   ; INPUT_AMBIGUOUS  ; Iceberg
          */data/*    ; d/data/a d/metadata/version-hint.text     ; INPUT_AMBIGUOUS  ; Iceberg
          d/data/x/a  ; d/data/x/a d/metadata/00001-0b6c1a52-3f0e-4c1d-9a77-5d2e8f4b6c10.metadata.json ; INPUT_AMBIGUOUS ; Iceberg
          d/bucket-0  ; d/bucket-0/a d/manifest/m d/schema/schema-0 ; INPUT_AMBIGUOUS ; Paimon
          d           ; d/base_0000001/a d/base_0000004/a         ; INPUT_AMBIGUOUS  ; base_0000004
          d/*/*/a     ; d/x=1/delta_0000002_0000002_0000/a        ; INPUT_AMBIGUOUS  ; Hive ACID
          d/base_0000004_v0000019/a ; d/base_0000004_v0000019/a   ; INPUT_AMBIGUOUS  ; Hive ACID
          d/0*        ; d/000000_0 d/delete_delta_0000002_0000002/a ; INPUT_AMBIGUOUS ; Hive ACID
          d           ; d/x=1/a d/_SUCCESS d/.spark-staging-1/x=2/a ; INPUT_INCOMPLETE ; .spark-staging-1
          d/x=*       ; d/x=1/a d/.spark-staging-1/x=2/a          ; INPUT_INCOMPLETE ; .spark-staging-1
          d/x=1       ; d/x=1/y=1/a d/.spark-staging-1/x=1/y=2/a  ; INPUT_INCOMPLETE ; .spark-staging-1
          */x=*       ; d/x=1/a d/.spark-staging-1/x=2/a          ; INPUT_INCOMPLETE ; .spark-staging-1
          {0..1024}   ; 1                                         ; INPUT_LIMIT_EXCEEDED ; 1024 alternatives
          """)
  void refusesInput(String glob, String names, ErrorCode expectedCode, String expectedText)
      throws IOException {
    for (String base : createFiles(names)) {
      MemoryInput.assertRefused(() -> store.listFiles(base + glob), expectedCode, expectedText);
    }
  }

  @Test
  void findsATableAfterTheFirstPageOfItsDirectory() throws IOException {
    String partitions =
        IntStream.range(0, InputTree.MAX_NAME_COUNT + 10)
            .mapToObj(index -> " d/" + index + "/a")
            .collect(Collectors.joining());
    for (String base : createFiles("d/_delta_log/0.json" + partitions)) {
      MemoryInput.assertRefused(
          () -> store.listFiles(base + "d/0/a"), ErrorCode.INPUT_AMBIGUOUS, "Delta Lake");
    }
  }

  @Test
  void refusesAPartThatTheParquetSummaryLacks() throws IOException {
    List<String> bases = createFiles("d/x=1/0.parquet d/x=1/1.parquet d/x=2/0.parquet");
    String summary = "PAR1\030\015x=1/0.parquet\030\020/d/x=2/0.parquet";
    Files.writeString(directory.resolve("d/_metadata"), summary);
    SERVER.putObject(directory.getFileName() + "/d/_metadata", summary);

    for (String base : bases) {
      assertThat(store.listFiles(base + "d/*/0.parquet")).hasSize(2);
      for (String glob : List.of("d", "d/x=1", "*/*/*.parquet")) {
        MemoryInput.assertRefused(
            () -> store.listFiles(base + glob), ErrorCode.INPUT_AMBIGUOUS, "such as x=1/1.parquet");
      }
    }
  }

  @Test
  void acceptsAnUnlistedPartWithoutARowGroup() throws Exception {
    String base = createFiles("d/0.parquet").getFirst();
    byte[] emptyPart = DuckDb.exportParquet(directory, "SELECT 1 AS a, 2 AS b WHERE false", "");
    Files.write(directory.resolve("d/1.parquet"), emptyPart);
    Files.writeString(directory.resolve("d/_metadata"), "PAR1\030\0110.parquet");

    assertThat(store.listFiles(base + "d")).isNotEmpty();
  }

  @Test
  void advisesToRestoreALostWorkerPart() throws IOException {
    InputFile part = store.listFiles(createFiles("d/a").get(1) + "d").getFirst();
    Files.delete(directory.resolve("d/a"));

    MemoryInput.assertRefused(() -> store.openFile(part), ErrorCode.INPUT_NOT_FOUND, "restore it");
  }

  /** The summary repeats the path of its one part for each column. */
  @ParameterizedTest
  @CsvSource({"eur/0.parquet, usa/0.parquet", "x=1/0.parquet, 0.parquet"})
  void refusesAStalePartOfAnyPartitioning(String listedPath, String stalePath) throws IOException {
    List<String> bases = createFiles("d/%s d/%s d/a/b/0.parquet".formatted(listedPath, stalePath));
    String summary = "PAR1" + ("\030\015" + listedPath).repeat(2);
    Files.writeString(directory.resolve("d/_metadata"), summary);
    SERVER.putObject(directory.getFileName() + "/d/_metadata", summary);

    for (String base : bases) {
      MemoryInput.assertRefused(
          () -> store.listFiles(base + "d"),
          ErrorCode.INPUT_AMBIGUOUS,
          "1 of the input's files, such as " + stalePath);
    }
  }

  @Test
  void refusesLinksIntoATable() throws IOException {
    createFiles("d/data/a d/metadata/v1.metadata.json e/b other/a");
    Files.createSymbolicLink(directory.resolve("link"), Path.of("d/data"));
    Files.createSymbolicLink(directory.resolve("e/a"), Path.of("../d/data/a"));
    Files.createSymbolicLink(directory.resolve("d/moved"), Path.of("../other"));

    for (String name : List.of("link", "link/a", "e", "e/a", "d/moved")) {
      MemoryInput.assertRefused(
          () -> store.listFiles(directory + "/" + name), ErrorCode.INPUT_AMBIGUOUS, "Iceberg");
    }
    assertThat(store.listFiles(directory + "/d/../other")).hasSize(1);
  }

  @Test
  void waitsForAStagedOverwrite() throws IOException {
    for (String base : createFiles("d/x=1/a d/.spark-staging-1/x=2/a d/_SUCCESS")) {
      MemoryInput.assertRefused(
          () -> MemoryInput.listAwaitedFiles(store, base + "d"),
          ErrorCode.INPUT_NOT_READY,
          ".spark-staging-1");
    }
  }

  @Test
  void listsTheFilesOfATableForAReload() throws IOException {
    for (String base : createFiles("d/base_0000001/a.csv d/_delta_log/0 d/.spark-staging-1/a")) {
      assertThat(
              ScopedValue.where(TableFormats.RELOAD, true)
                  .call(() -> store.listFiles(base + "d/**/*.csv")))
          .hasSize(1);
    }
  }

  @Test
  void acceptsAListingAndBracesExactlyAtTheirLimits() throws IOException {
    for (String base :
        createFiles("1 1024").stream().filter(name -> !name.startsWith("worker")).toList()) {
      List<InputFile> files = store.listFiles(base + "{1..1024}");
      long listingBytes = InputFile.getListingBytes(files);
      assertThat(store.listFiles(base, listingBytes)).hasSize(2).isEqualTo(files);
      MemoryInput.assertRefused(
          () -> store.listFiles(base, listingBytes - 1),
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "larger parts");
    }
  }

  @Test
  void acceptsAGlobOfExactlyTheMaxLength() throws IOException {
    for (String base : createFiles("a")) {
      assertThat(store.listFiles(base + "*".repeat(4096))).hasSize(1);
      MemoryInput.assertRefused(
          () -> store.listFiles(base + "*".repeat(4097)), ErrorCode.INPUT_LIMIT_EXCEEDED, "4096");
    }
  }

  @Test
  void acceptsExactlyTheMaxFileCount() {
    assertThat(listGeneratedFiles(250_000)).hasSize(250_000);
    MemoryInput.assertRefused(
        () -> listGeneratedFiles(250_001), ErrorCode.INPUT_LIMIT_EXCEEDED, "250000 files");
  }

  private static List<InputFile> listGeneratedFiles(int fileCount) {
    return new InputPattern("/", "", Long.MAX_VALUE)
        .listFiles(
            new InputTree() {
              @Override
              public boolean scanEntries(InputPattern pattern) {
                for (int index = 0; index < fileCount; index++) {
                  pattern.addObject(new InputFile("/" + index, 1, ""), Instant.EPOCH);
                }
                return true;
              }

              @Override
              public Optional<Instant> findFileTime(String location) {
                return Optional.empty();
              }

              @Override
              public Optional<Instant> findSubdirectoryTime(String parent, String name) {
                return Optional.empty();
              }

              @Override
              public boolean isAccessible(String parent) {
                return false;
              }

              @Override
              public List<String> listEnclosingDirectories(String location) {
                return List.of();
              }

              @Override
              public boolean isDenied(String directory) {
                return false;
              }

              @Override
              public boolean hasEntry(String parent, String name) {
                return false;
              }

              @Override
              public List<String> listNames(String parent, String prefix) {
                return List.of();
              }

              @Override
              public Optional<InputStream> openFile(String location) {
                return Optional.empty();
              }
            });
  }
}
