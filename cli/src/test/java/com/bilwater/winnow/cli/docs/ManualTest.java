package com.bilwater.winnow.cli.docs;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.server.http.Metric;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the links of all Markdown files, and that the alerts and the runbooks correspond. */
class ManualTest {
  private static final Path REPOSITORY = Path.of("").toAbsolutePath().resolve("..").normalize();
  private static final Path ALERTS = REPOSITORY.resolve("packaging/conf/alerts.yml");

  @Test
  void everyRelativeLinkResolves() throws IOException {
    assertThat(listPages(REPOSITORY)).contains(REPOSITORY.resolve("docs/algorithms/msf.md"));
    assertThat(listBrokenLinks(REPOSITORY)).isEmpty();
  }

  @Test
  void findsAbsentFilesAndAnchors(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("b.md"), "# Data from `4.0.0`\n```\n# Comment\n```\n");
    Files.writeString(
        directory.resolve("a.md"),
        "[1](b.md#data-from-400) [2](b.md#comment) [3](c.md) [4](#a) `[5](d.md)` [6](https://e)");

    assertThat(listBrokenLinks(directory))
        .containsExactly("a.md: b.md#comment", "a.md: c.md", "a.md: #a");
  }

  @Test
  void everyAlertNamesItsRunbook() throws IOException {
    String rules = Files.readString(ALERTS);
    String runbooks = Files.readString(REPOSITORY.resolve("docs/runbooks.md"));
    List<String> alertNames = listMatches("- alert: (\\w+)", rules);

    assertThat(listMatches("(?m)^## (.+)", runbooks)).isNotEmpty().isEqualTo(alertNames);
    assertThat(listMatches("runbook: /opt/winnow/docs/runbooks.md#(\\w+)", rules))
        .isEqualTo(alertNames.stream().map(ManualTest::createAnchor).toList());
    assertThat(listMatches("(?s)\n## (.+?)(?=\n## |\\z)", runbooks))
        .allSatisfy(
            runbook ->
                assertThat(runbook).containsSubsequence("**Symptom.**", "\n1. ", "**Check.**"));
  }

  @Test
  void alertsUseOnlyExportedMetrics() throws IOException {
    assertThat(listMatches("(winnow_\\w+)", Files.readString(ALERTS)))
        .isNotEmpty()
        .isSubsetOf(Stream.of(Metric.values()).map(Metric::getSeriesName).toList());
  }

  private static List<String> listBrokenLinks(Path root) throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    for (Path page : listPages(root)) {
      String text = readWithoutCodeBlocks(page).replaceAll("`[^`\n]*`", "");
      for (String link : listMatches("]\\((?![a-z]+:)([^)\\s]+)\\)", text)) {
        String[] parts = link.split("#", 2);
        Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
        if (!Files.exists(target)
            || (parts.length == 2 && !listAnchors(target).contains(parts[1]))) {
          brokenLinks.add(root.relativize(page) + ": " + link);
        }
      }
    }
    return brokenLinks;
  }

  /** Skips build output, in which other tests create and delete files. */
  private static List<Path> listPages(Path root) throws IOException {
    List<Path> pages = new ArrayList<>();
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            return directory.endsWith("target") || directory.endsWith(".git")
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (file.toString().endsWith(".md")) {
              pages.add(file);
            }
            return FileVisitResult.CONTINUE;
          }
        });
    return pages;
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return listMatches("(?m)^#+ (.+)", readWithoutCodeBlocks(page)).stream()
        .map(ManualTest::createAnchor)
        .toList();
  }

  private static String createAnchor(String heading) {
    return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-');
  }

  private static String readWithoutCodeBlocks(Path page) throws IOException {
    return Files.readString(page).replaceAll("(?sm)^```.*?^```", "");
  }

  private static List<String> listMatches(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(match -> match.group(1)).toList();
  }
}
