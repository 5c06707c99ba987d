package com.bilwater.winnow.cli.cluster;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.ReplicatedSettings;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code winnow cluster configure}. */
@Command(
    name = "configure",
    description = "Change the settings that all coordinators share, or show them.",
    footer = {
      "%nA change applies at once, but jobs keep the input fraction of their submission. Update the"
          + " coordinators' configuration files afterwards: one that starts with another value"
          + " exits with status 2."
    })
final class ClusterConfigureCommand implements Callable<Integer> {
  @Option(
      names = "--max-input-fraction",
      paramLabel = "F",
      description = "The largest fraction of an input on one machine, for new jobs.")
  private @Nullable Double maxInputFraction;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      converter = Units.DurationConverter.class,
      description = "How long finished jobs are kept. Older ones are deleted at once.")
  private @Nullable Duration retention;

  @Option(
      names = "--max-retained-jobs",
      paramLabel = "N",
      description = "Beyond this count, the oldest results are deleted.")
  private @Nullable Integer maxRetainedJobs;

  @Option(
      names = "--worker-timeout",
      paramLabel = "DURATION",
      converter = Units.DurationConverter.class,
      description = "The time without a heartbeat after which a worker is down.")
  private @Nullable Duration workerTimeout;

  @Option(
      names = "--strict-input",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "BOOLEAN",
      description = "Whether every job needs --input-version, --columns and, for text, --header.")
  private @Nullable Boolean inputStrict;

  @Option(
      names = "--input-replicas",
      paramLabel = "2|3",
      description = "The machines that store every job's input before it is accepted.")
  private @Nullable Integer inputReplicas;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var overrides =
        new SettingsOverrides(
            maxInputFraction,
            retention == null ? null : retention.toMillis(),
            maxRetainedJobs,
            workerTimeout == null ? null : workerTimeout.toMillis(),
            inputStrict,
            inputReplicas);
    try {
      var _ = overrides.applyTo(ReplicatedSettings.DEFAULT);
    } catch (WinnowException e) {
      throw new UsageException(e.getReason().message(), e);
    }
    ReplicatedSettings settings = connection.createClient().updateSettings(overrides);
    Optional<LocalCluster> localCluster = connection.findLocalCluster();
    if (localCluster.isPresent()) {
      localCluster.get().saveReplicatedSettings(settings);
    } else if (!overrides.equals(SettingsOverrides.NONE)) {
      System.err.println(
          "Update the coordinators' configuration files: one that states another value will not"
              + " start again");
    }
    output.printResult(
        settings,
        () ->
            settings.formatOptions().entrySet().stream()
                .map(option -> option.getKey() + " = " + option.getValue())
                .collect(Collectors.joining("\n")));
    return ExitStatus.SUCCESS;
  }
}
