package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.InputStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads from an S3Proxy on loopback that verifies Signature Version 4. */
class S3InputTest {
  private static final String SECRET_KEY = S3TestServer.SECRET_KEY;

  @AutoClose private static final S3TestServer SERVER = new S3TestServer();

  private static InputStore createStore(String root, String secretKey) {
    Map<String, String> environment = new HashMap<>(SERVER.getEnvironment());
    environment.put("AWS_SECRET_ACCESS_KEY", secretKey);
    return new InputStores(List.of(root), List.of(), environment);
  }

  private static List<List<Object>> readRows(String location) {
    InputStore store = createStore("s3://bucket", SECRET_KEY);
    InputReader reader = new InputReader(store);
    List<InputFile> files = store.listFiles(location);
    return MemoryInput.readSplits(
        reader,
        reader.inspectInput(files, InputShape.EDGES, InputOptions.DEFAULTS),
        files,
        300_000);
  }

  @Test
  void readsObjectsPrefixesAndGlobs() {
    SERVER.putObject("parts/a b+c~.csv", "source,target\n1,2\n");
    SERVER.putObject("parts/day=1/é&(2).csv", "source,target\n3,4\n");
    SERVER.putObject("parts/empty.txt", "");
    SERVER.putObject("parts/_SUCCESS", "done");
    SERVER.putObject("parts-old/a.csv", "source,target\n5,6\n");
    for (String location : List.of("parts", "parts/", "parts/**/*.csv")) {
      assertThat(readRows("s3://bucket/" + location))
          .containsExactly(List.of(1L, 2L), List.of(3L, 4L));
    }
    assertThat(readRows("s3://bucket/parts/a b+c~.csv")).containsExactly(List.of(1L, 2L));
    assertThat(readRows("s3://bucket/parts/day=*")).containsExactly(List.of(3L, 4L));
  }

  @Test
  void readsRangesOfTextAndParquet(@TempDir Path directory) throws Exception {
    String query = "SELECT i AS source, (hash(i) >> 1)::BIGINT AS target FROM range(150000) t(i)";
    for (String name : List.of("edges.csv", "edges.parquet", "edges.csv.zst")) {
      DuckDb.runQuery("COPY (%s) TO '%s'".formatted(query, directory.resolve(name)));
      SERVER.putObject(name, Files.readAllBytes(directory.resolve(name)));
      assertThat(
              Arrays.mismatch(
                  readRows("s3://bucket/" + name).toArray(), DuckDb.runQuery(query).toArray()))
          .isEqualTo(-1);
    }
  }

  @Test
  void requiresTheMarkerOfTheInputDirectory() {
    InputStore store = createStore("s3://bucket/export", SECRET_KEY);
    SERVER.putObject("export/a.csv", "1,2\n");
    SERVER.putObject("export/_SUCCESS.tmp", "");
    List<String> locations =
        Stream.of("", "/", "/a.csv", "/day=*/*.csv").map("s3://bucket/export"::concat).toList();
    for (String location : locations) {
      MemoryInput.assertRefused(
          () -> store.requireMarker(location, true),
          ErrorCode.INPUT_NOT_READY,
          "s3://bucket/export/_SUCCESS");
    }
    SERVER.putObject("export/_SUCCESS", "");
    locations.forEach(location -> store.requireMarker(location, true));
    MemoryInput.assertRefused(
        () -> createStore("s3://bucket", "wrong").requireMarker("s3://bucket/export", true),
        ErrorCode.INPUT_NOT_ALLOWED,
        "SignatureDoesNotMatch");
  }

  /** All empty markers have one entity tag, and their times have a resolution of a second. */
  @Test
  void givesARewrittenEmptyMarkerAnotherVersion() throws InterruptedException {
    InputStore store = createStore("s3://bucket/nightly", SECRET_KEY);
    SERVER.putObject("nightly/_SUCCESS", "");
    String version = store.requireMarker("s3://bucket/nightly", false).version();
    assertThat(store.requireMarker("s3://bucket/nightly", false).version()).isEqualTo(version);
    Thread.sleep(1100);
    SERVER.putObject("nightly/_SUCCESS", "");

    assertThat(store.requireMarker("s3://bucket/nightly", false).version()).isNotEqualTo(version);
  }

  @Test
  void reportsAGlobWithAMarkerButNoPartsAsNotReady() {
    InputStore store = createStore("s3://bucket/dated", SECRET_KEY);
    SERVER.putObject("dated/_SUCCESS", "");
    String glob = "s3://bucket/dated/day9-*.csv";
    MemoryInput.assertRefused(
        () -> MemoryInput.listAwaitedFiles(store, glob), ErrorCode.INPUT_NOT_READY, glob);
    MemoryInput.assertRefused(
        () -> MemoryInput.listAwaitedFiles(store, "s3://bucket/dated"),
        ErrorCode.INPUT_NOT_READY,
        "a part of");

    SERVER.putObject("dated/day9-0.csv", "1,2\n");
    assertThat(MemoryInput.listAwaitedFiles(store, glob)).hasSize(1);
  }

  @Test
  void listsEveryPage() {
    List<String> keys =
        IntStream.range(0, 1100).mapToObj("many/day=1 a+b~*/%05d.csv"::formatted).toList();
    keys.forEach(key -> SERVER.putObject(key, "1,2\n"));
    assertThat(createStore("s3://bucket/many", SECRET_KEY).listFiles("s3://bucket/many"))
        .extracting(file -> file.location().substring("s3://bucket/".length()))
        .isEqualTo(keys);
  }

  @Test
  void readsRotatedCredentialsFromTheFile(@TempDir Path home) throws IOException {
    SERVER.putObject("rotated.csv", "1,2\n");
    Map<String, String> environment =
        Map.of(
            "AWS_ENDPOINT_URL",
            SERVER.getEndpoint(),
            "HOME",
            home.toString(),
            "AWS_PROFILE",
            "night");
    InputStore store = InputStores.createUnrestricted(environment);
    ThrowingCallable listing = () -> store.listFiles("s3://bucket/rotated.csv");
    Path file = Files.createDirectory(home.resolve(".aws")).resolve("credentials");
    String text =
        "[night]\r\n"
            + "# aws_secret_access_key = old\r\n"
            + "aws_access_key_id = test-key\r\n"
            + "AWS_SECRET_ACCESS_KEY=%s\r\n"
            + "[default]\r\n"
            + "aws_access_key_id = other\r\n"
            + "aws_secret_access_key = other\r\n";
    MemoryInput.assertRefused(listing, ErrorCode.INPUT_NOT_ALLOWED, "[night]", file.toString());
    Files.writeString(file, text.formatted("stale-secret"));
    MemoryInput.assertRefused(listing, ErrorCode.INPUT_NOT_ALLOWED, "SignatureDoesNotMatch");

    Files.writeString(file, text.formatted(SECRET_KEY));

    assertThat(store.listFiles("s3://bucket/rotated.csv")).hasSize(1);
  }

  @Test
  void detectsReplacedObject() {
    SERVER.putObject("changing.csv", "1,2\n");
    InputStore store = createStore("s3://bucket", SECRET_KEY);
    List<InputFile> files = store.listFiles("s3://bucket/changing.csv");
    SERVER.putObject("changing.csv", "3,4\n");
    MemoryInput.assertRefused(
        () -> new InputReader(store).inspectInput(files, InputShape.EDGES, InputOptions.DEFAULTS),
        ErrorCode.INPUT_CHANGED,
        "changing.csv");
  }

  @ParameterizedTest
  @CsvSource({
    "s3://bucket/parts,s3://bucket/parts-old,test-secret,INPUT_NOT_ALLOWED,input roots",
    "/,s3://bucket/parts,test-secret,INPUT_NOT_ALLOWED,input roots",
    "s3://bucket/parts,s3://bucket/parts/../many,test-secret,INVALID_PARAMETER,segments",
    "s3://bucket,s3://bucket/absent,test-secret,INPUT_NOT_FOUND,absent",
    "s3://absent,s3://absent/parts,test-secret,INPUT_NOT_FOUND,NoSuchBucket",
    "s3://bucket,s3://bucket/parts,wrong-secret,INPUT_NOT_ALLOWED,SignatureDoesNotMatch",
    "s3://bucket,s3://bucket/parts,'',INPUT_NOT_ALLOWED,AWS_SECRET_ACCESS_KEY"
  })
  void explainsRefusals(
      String root, String location, String secretKey, ErrorCode expectedCode, String expectedText) {
    MemoryInput.assertRefused(
        () -> createStore(root, secretKey).listFiles(location), expectedCode, expectedText);
  }
}
