package com.bilwater.winnow.bench.fleet;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.result.DigestSink;
import com.bilwater.winnow.generator.NightJob;
import com.bilwater.winnow.generator.NightSpec;
import com.bilwater.winnow.reference.Checker;
import com.bilwater.winnow.reference.Evidence;
import com.bilwater.winnow.reference.InvalidResultException;
import com.bilwater.winnow.reference.ResultVerifier;
import com.bilwater.winnow.stores.InputStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Streams the generator into the reference checkers, on one machine or in parts on many. */
@Command(
    name = "verify-night",
    mixinStandardHelpOptions = true,
    description = "Check the results of a generated night without its input files.")
public final class GeneratedNightVerifier implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "RESULT_DIRECTORY")
  private Path resultDirectory;

  @Parameters(index = "1", paramLabel = "PRESET")
  private NightSpec.Preset preset;

  @Parameters(index = "2", paramLabel = "SCALE")
  private double scale;

  @Parameters(index = "3", paramLabel = "SEED")
  private long seed;

  @Parameters(index = "4", arity = "0..1", paramLabel = "JOB_NAME_REGEX")
  private String namePattern = ".*";

  @Option(names = "--ids", description = "As given to generate. Default: mixed.")
  private NightSpec.IdMix ids = NightSpec.IdMix.MIXED;

  @Option(names = "--part-count", paramLabel = "N", description = "The number of row ranges.")
  private int partCount = 1;

  @Option(
      names = "--part-index",
      paramLabel = "INDEX",
      description = "Scan only this row range of each input, and write its evidence.")
  private @Nullable Integer partIndex;

  @Option(
      names = "--evidence",
      paramLabel = "DIRECTORY",
      description =
          "Receives a part's evidence. Without --part-index: holds that of all parts, which is"
              + " combined.")
  private @Nullable Path evidenceDirectory;

  /** Exits with 1 unless every selected result, or its part, is valid. */
  public static void main(String[] arguments) {
    System.exit(runCommand(arguments));
  }

  static int runCommand(String... arguments) {
    return new CommandLine(new GeneratedNightVerifier())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .execute(arguments);
  }

  @Override
  public Integer call() {
    boolean validPart = partIndex == null || (partIndex >= 0 && partIndex < partCount);
    if (!validPart
        || partCount < 1
        || (evidenceDirectory == null && (partIndex != null || partCount > 1))) {
      System.err.println("Parts require --evidence, and a --part-index from 0 to --part-count - 1");
      return 2;
    }
    NightSpec night = new NightSpec(seed, scale, preset, ids);
    List<NightJob> jobs =
        night.createJobs().stream().filter(job -> job.name().matches(namePattern)).toList();
    long validCount = jobs.stream().filter(job -> verifyJob(night, job)).count();
    System.out.println(
        "%d of %d results %s"
            .formatted(
                validCount,
                jobs.size(),
                partIndex == null ? "are valid" : "have no defect in this part"));
    return validCount > 0 && validCount == jobs.size() ? 0 : 1;
  }

  /**
   * Prints the checker's report or counterexample, and returns whether there is no counterexample.
   */
  private boolean verifyJob(NightSpec night, NightJob job) {
    Path resultFile = resultDirectory.resolve(job.name() + ".csv").toAbsolutePath();
    GeneratedInput input =
        new GeneratedInput(job, Objects.requireNonNullElse(partIndex, 0), partCount);
    try {
      Checker checker =
          ResultVerifier.createChecker(
              InputStores.createUnrestricted(Map.of()),
              job.createSpec(),
              input.getSchema(),
              resultFile.toString());
      Evidence evidence;
      if (evidenceDirectory == null) {
        evidence = checker.scanInput(input);
      } else {
        String subject = night + ", result SHA-256 " + computeDigest(resultFile);
        EvidenceFiles files = new EvidenceFiles(evidenceDirectory, job.name(), partCount, subject);
        if (partIndex != null) {
          files.writePart(partIndex, checker.scanInput(input));
          return true;
        }
        evidence = files.combineParts();
      }
      Record report = checker.finishCheck(evidence);
      checker.recheckInput(new GeneratedInput(job, 0, 1), evidence);
      System.out.println(job.name() + ": valid; " + report);
      return true;
    } catch (InvalidResultException | WinnowException e) {
      System.out.println(job.name() + ": INVALID. " + e.getMessage());
    } catch (IOException e) {
      System.out.println(job.name() + ": NOT CHECKED. " + e);
    }
    return false;
  }

  private static String computeDigest(Path file) throws IOException {
    DigestSink digest = new DigestSink();
    Files.copy(file, digest);
    return digest.finishDigest();
  }
}
