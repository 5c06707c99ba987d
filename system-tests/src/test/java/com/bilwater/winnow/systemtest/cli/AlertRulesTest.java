package com.bilwater.winnow.systemtest.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AlertRulesTest {
  @Test
  void eachRuleFiresOnlyInItsScenario(@TempDir Path directory) throws Exception {
    Optional<Path> promtool = Browser.findProgram("promtool");
    assumeTrue(promtool.isPresent(), "promtool is not installed");
    Path scenarios =
        CommandRunner.REPOSITORY.resolve("system-tests/src/test/resources/alerts-test.yml");
    new CommandRunner(directory)
        .startProgram(promtool.get(), "test rules " + scenarios, Map.of())
        .expectExit(0);
  }
}
