package com.bilwater.winnow.cli.cluster;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.protocol.api.ResumeOutcome;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code winnow cluster resume}. */
@Command(
    name = "resume",
    description = "Continue after a restart, without coordinators that are absent or empty.",
    footer = {
      "%nIt is refused unless --without names exactly the coordinators that are unreachable,"
          + " incomplete or on another log. It changes nothing on a cluster that can elect a"
          + " leader, so it is safe to repeat. A command that times out can still take effect,"
          + " until one of its coordinators restarts or another command replaces it."
    })
final class ClusterResumeCommand implements Callable<Integer> {
  @Option(
      names = "--without",
      paramLabel = "INDEX",
      required = true,
      split = ",",
      description =
          "The coordinators that 'cluster status' names. They can rejoin only with an empty data"
              + " directory.")
  private List<Integer> excludedIndexes = List.of();

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    WinnowClient client = connection.createClient();
    ResumeOutcome outcome = client.resumeCluster(excludedIndexes);
    // Returns once there is a leader.
    client.getClusterStatus();
    output.printResult(
        outcome,
        () ->
            outcome.resumed()
                ? "Resumed without coordinators %s. Start them with empty data directories"
                    .formatted(excludedIndexes)
                : "The cluster has a leader without this command; nothing was changed");
    return ExitStatus.SUCCESS;
  }
}
