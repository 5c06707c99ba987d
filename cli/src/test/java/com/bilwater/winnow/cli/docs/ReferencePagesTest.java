package com.bilwater.winnow.cli.docs;

import static com.bilwater.winnow.cli.docs.MarkdownPage.escapeText;
import static com.bilwater.winnow.cli.docs.MarkdownPage.formatCode;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.server.http.Metric;
import com.bilwater.winnow.server.http.MetricsPage;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares docs/reference with the code. tools/generate-docs runs it to rewrite the pages. */
class ReferencePagesTest {
  private static final Path REPOSITORY = Path.of("..");

  @Test
  void commandsMatchTheParser() throws IOException {
    checkPage("commands.md", CommandReference.createCommandsPage());
  }

  @Test
  void jobOptionsMatchTheManifestParser() throws IOException {
    checkPage("job-options.md", CommandReference.createJobOptionsPage());
  }

  @Test
  void httpApiMatchesTheOpenApiDescription() throws IOException {
    String api = Files.readString(REPOSITORY.resolve("server/src/main/resources/web/openapi.json"));
    checkPage(
        "http-api.md", ApiReference.createPage(JsonParser.parseString(api).getAsJsonObject()));
  }

  @Test
  void metricsMatchTheirDefinitions() throws IOException {
    MarkdownPage page = new MarkdownPage("Metrics", "Metric and NodeCounter");
    List<String> header = List.of("Metric", "Meaning");
    page.addBlock(
        """
        Every node serves `/metrics` on its HTTP port, with the client token as the bearer token.
        A name that ends in `_total` is a counter, and any other is a gauge.
        """);
    for (Metric.Source source : Metric.Source.values()) {
      page.addBlock(
          switch (source) {
            case COORDINATOR -> "## Every coordinator";
            case LEADER -> "## The leading coordinator";
            case WORKER -> "## Workers";
          });
      page.addTable(
          header,
          Stream.of(Metric.values())
              .filter(metric -> metric.getSource() == source)
              .map(
                  metric ->
                      createMetricRow(
                          metric.getSeriesName(),
                          String.join(",", metric.getLabelNames()),
                          metric.getDescription()))
              .toList());
    }
    page.addBlock("## Counters of every node");
    page.addBlock(
        """
        These count from the start of the process, including a worker's warm-up. A label appears when it
        is first counted. A request that passes through a relay is counted at each hop.
        """);
    page.addTable(
        header,
        Stream.of(NodeCounter.values())
            .map(
                counter ->
                    createMetricRow(
                        MetricsPage.getSeriesName(counter),
                        counter.getLabelName(),
                        counter.getDescription()))
            .toList());
    checkPage("metrics.md", page);
  }

  @Test
  void reasonCodesMatchTheirDefinitions() throws IOException {
    MarkdownPage page = new MarkdownPage("Reason codes", "ErrorCode");
    page.addBlock(
        """
        Every refused, failed or cancelled job and every API error has one of these codes, and a message
        with the values involved. To run such a job again, pass `--retry-failed` or a new request id.
        """);
    page.addTable(
        List.of("Code", "Cause", "Remedy"),
        Stream.of(ErrorCode.values())
            .sorted(Comparator.comparing(ErrorCode::name))
            .map(code -> List.of(formatCode(code.name()), code.getCause(), code.getRemedy()))
            .toList());
    checkPage("reason-codes.md", page);
  }

  private static List<String> createMetricRow(String name, String labels, String description) {
    return List.of(
        formatCode(labels.isEmpty() ? name : name + "{" + labels + "}"), escapeText(description));
  }

  private static void checkPage(String fileName, MarkdownPage page) throws IOException {
    Path file = REPOSITORY.resolve("docs/reference").resolve(fileName);
    if (Boolean.getBoolean("winnow.writeDocs")) {
      Files.writeString(file, page.toString());
    }
    assertThat(file)
        .as("docs/reference/%s differs from the code; run tools/generate-docs", fileName)
        .usingCharset(UTF_8)
        .hasContent(page.toString());
  }
}
