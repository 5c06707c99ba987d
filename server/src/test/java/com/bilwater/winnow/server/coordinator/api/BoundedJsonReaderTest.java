package com.bilwater.winnow.server.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.google.gson.JsonObject;
import com.google.gson.reflect.TypeToken;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BoundedJsonReaderTest {
  private static final String LONG_TEXT = "'" + "a".repeat(400_000) + "'";

  private static <T> T parseJson(String text, Class<T> type) {
    byte[] document = text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    return ApiJson.GSON.fromJson(new BoundedJsonReader(document, type), TypeToken.get(type));
  }

  @Test
  void ignoresOnlyTheMembersOfAnUnfinishedExport() {
    String text =
        "{'upload': {'unfinished_export': {'modification_millis': 5, 'input_absent': false}}}";

    assertThat(parseJson(text, Submission.class).upload()).isNotNull();
    assertThatThrownBy(
            () -> parseJson("{'upload': {'files': [{'unfinished_export': 1}]}}", Submission.class))
        .hasMessageContaining("Unknown member");
  }

  @Test
  void rejectsALongStringAnywhere() {
    for (String template : List.of("{'job': {'name': '%s'}}", "{'upload': {'%s': 1}}")) {
      assertThatThrownBy(
              () -> parseJson(template.formatted("€\\'" + "a".repeat(8_000_000)), Submission.class))
          .isInstanceOf(WinnowException.class)
          .hasMessageContaining("bytes for a string");
    }
  }

  @Test
  void rejectsLargeTrees() {
    String members =
        IntStream.range(0, 200_000).mapToObj("'%d': 1"::formatted).collect(Collectors.joining(","));
    for (String text :
        List.of(
            "{'job': {'parameters': {%s}}}".formatted(members),
            "{'upload': {}, 'manifest_entry': {'upload': [%s1]}}".formatted("{},".repeat(200_000)),
            "{'manifest_entry': [%s1]}".formatted((LONG_TEXT + ",").repeat(19)))) {
      assertThatThrownBy(() -> parseJson(text, Submission.class))
          .isInstanceOf(WinnowException.class)
          .hasMessageContaining("members other than upload");
    }
    assertThatThrownBy(() -> parseJson("{'upload': {%s}}".formatted(members), JsonObject.class))
        .isInstanceOf(WinnowException.class);
  }

  @Test
  void acceptsTheLargestOptionsInAnyNotationBesideALargeOffer() {
    String file = "{'location': %s, 'size_bytes': 1, 'version': '1'}".formatted(LONG_TEXT);
    String text =
        "{'upload': {'files': [%s]}, 'job': {'input': '%s', 'input_options': {'columns': [%s1]}}}"
            .formatted(
                (file + ",").repeat(14) + file, "\\u0061".repeat(65_536), "'',".repeat(65_535));

    Submission submission = parseJson(text, Submission.class);

    assertThat(submission.upload().files()).hasSize(15);
    assertThat(submission.job().inputOptions().columns()).hasSize(65_536);
  }
}
