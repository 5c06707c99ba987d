package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.stores.s3.Payload;
import com.bilwater.winnow.stores.s3.S3ObjectWriter;
import com.bilwater.winnow.stores.s3.S3OutputStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Writes to an S3Proxy on loopback that verifies Signature Version 4. */
class S3OutputTest {
  private static final S3ObjectWriter.Metadata METADATA =
      new S3ObjectWriter.Metadata(
          "abc",
          "abc,def,ghi",
          "id",
          Map.of("first", "_winnow/a, b=+ü%/id/first.csv", "second", "_winnow/a/id/second.csv"));

  @AutoClose private static final S3TestServer SERVER = new S3TestServer();

  private static S3ObjectWriter openObject(String key, String secretKey) {
    Map<String, String> environment = new HashMap<>(SERVER.getEnvironment());
    environment.put("AWS_SECRET_ACCESS_KEY", secretKey);
    return new S3OutputStore(List.of("s3://bucket/out"), environment)
        .openObject("s3://bucket/" + key, () -> {});
  }

  @Test
  void objectAppearsOnlyOnCompletion() throws IOException {
    String key = "out/a b+ü~*.csv";
    byte[] content = new byte[(int) S3ObjectWriter.MIN_PART_BYTES + 3];
    new SplittableRandom(1).nextBytes(content);
    S3ObjectWriter writer = openObject(key, S3TestServer.SECRET_KEY);
    String uploadId = writer.createUpload("text/csv", METADATA);
    writer.uploadPart(
        uploadId,
        2,
        Payload.measureContent(output -> output.write(content, content.length - 3, 3)));
    writer.uploadPart(
        uploadId,
        1,
        Payload.measureContent(output -> output.write(content, 0, content.length - 3)));
    assertThat(writer.findObject()).isEmpty();
    assertThatThrownBy(
            () ->
                writer.completeUpload(uploadId, new long[] {content.length - 3, 3, 1}, _ -> false))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUTPUT_CHANGED);

    writer.completeUpload(uploadId, new long[] {content.length - 3, 3}, _ -> false);
    assertThat(SERVER.readObject(key)).isEqualTo(content);
    assertThat(writer.findObject().orElseThrow().metadata()).isEqualTo(METADATA);
  }

  @Test
  void replacesOnlyTheObjectThatPrecededTheUpload() throws IOException {
    S3ObjectWriter writer = openObject("out/replaced", S3TestServer.SECRET_KEY);
    writer.putObject("text/plain", "first");
    String firstTag = writer.findObject().orElseThrow().entityTag();
    String uploadId = writer.createUpload("text/csv", METADATA);
    writer.uploadPart(
        uploadId, 1, Payload.measureContent(output -> output.write(new byte[] {'x'})));
    writer.putObject("text/plain", "second");
    assertThatThrownBy(
            () ->
                writer.completeUpload(
                    uploadId, new long[] {1}, object -> object.entityTag().equals(firstTag)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUTPUT_CHANGED);
    assertThat(SERVER.readObject("out/replaced")).asString().isEqualTo("second");

    writer.completeUpload(uploadId, new long[] {1}, writer.findObject().orElseThrow()::equals);
    assertThat(SERVER.readObject("out/replaced")).asString().isEqualTo("x");
    writer.deleteObject();
    assertThat(writer.findObject()).isEmpty();
  }

  @Test
  void rejectsWrongKeysAndLocationsOutsideTheRoots() {
    assertThatThrownBy(() -> openObject("out/a", "wrong").createUpload("text/csv", METADATA))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUTPUT_NOT_ALLOWED);
    for (String key : List.of("outside", "out/../a")) {
      assertThatThrownBy(() -> openObject(key, S3TestServer.SECRET_KEY))
          .hasMessageContaining("output-roots");
    }
  }

  @Test
  void readsAllOfALargeManifest() {
    S3ObjectWriter writer = openObject("out/_MANIFEST.json", S3TestServer.SECRET_KEY);
    // The digest spans two blocks of a search.
    String text = " ".repeat((3 << 20) - 3) + "digest";
    writer.putObject("application/json", text);

    assertThat(writer.findText().orElseThrow().text().length()).isEqualTo(text.length());
    assertThat(writer.containsMatch(Pattern.compile("other|digest"))).isTrue();
    assertThat(writer.containsMatch(Pattern.compile("other"))).isFalse();
  }
}
