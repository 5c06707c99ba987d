package com.bilwater.winnow.systemtest.faults;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.console.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bench/faults}. The exit status is 1 after a violation. */
@Command(
    name = "bench/faults",
    subcommands = {CampaignCommand.class, ObserveCommand.class},
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class FaultsMain {
  private FaultsMain() {}

  /** The options of every subcommand. */
  static final class CommonOptions {
    @Option(names = "--output", required = true, description = "A directory to create.")
    @Nullable Path outputDirectory;

    @Option(
        names = "--timeout",
        converter = Units.DurationConverter.class,
        description = "A night that takes longer is reported as hung.")
    Duration timeout = Duration.ofMinutes(10);

    Path createOutputDirectory() throws IOException {
      if (Files.exists(requireNonNull(outputDirectory))) {
        throw new UsageException("--output " + outputDirectory + " exists; choose a new directory");
      }
      return Files.createDirectories(outputDirectory).toRealPath();
    }
  }

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new FaultsMain())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  /** Returns whether {@code violations} is empty. */
  static boolean printViolations(List<String> violations) {
    violations.stream()
        .distinct()
        .forEach(violation -> System.out.println("VIOLATION " + violation));
    return violations.isEmpty();
  }
}
