package com.bilwater.winnow.cli.cluster;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.protocol.api.ReplicaCheck;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code winnow cluster check}. */
@Command(
    name = "check",
    description =
        "Verify and repair the results, and wait until every accepted input is replicated.",
    footer = {
      "%nIt reads every replica of every result, accepted input and manifest, and replaces the"
          + " damaged ones. It exits with status 0 only if all results have their full replication,"
          + " and every accepted job has its input on as many machines as it was accepted with,"
          + " each in two zones if several are up. Otherwise it lists the jobs that are"
          + " under-replicated or lost."
    })
public final class ClusterCheckCommand implements Callable<Integer> {
  private static final int POLL_MILLIS = 250;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ReplicaCheck check = runCheck(connection.createClient());
    output.printResult(check, () -> describeCheck(check));
    return isClean(check) ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
  }

  static ReplicaCheck runCheck(WinnowClient client) throws InterruptedException {
    ReplicaCheck check = client.startReplicaCheck();
    System.err.println("Checking " + check.resultCount() + " results and unfinished jobs");
    return awaitCheck(client, check);
  }

  private static boolean isClean(ReplicaCheck check) {
    return check.underReplicatedJobIds().isEmpty() && check.lostJobIds().isEmpty();
  }

  /** Returns the outcome of a check, which starts again if another one has replaced it. */
  public static ReplicaCheck awaitCheck(WinnowClient client, ReplicaCheck started)
      throws InterruptedException {
    ReplicaCheck check = started;
    while (check.pendingResultCount() > 0) {
      Thread.sleep(POLL_MILLIS);
      ReplicaCheck progress = client.getReplicaCheck();
      check = progress.id() == check.id() ? progress : client.startReplicaCheck();
    }
    return check;
  }

  static String describeCheck(ReplicaCheck check) {
    StringBuilder text =
        new StringBuilder(
            "Checked %d results and unfinished jobs: %d replicas intact, %d absent or corrupt\n"
                .formatted(
                    check.resultCount(),
                    check.verifiedReplicaCount(),
                    check.damagedReplicaCount()));
    if (!check.underReplicatedJobIds().isEmpty()) {
      text.append(
          "Under-replicated, until more workers are up and have disk space, in a second zone if there is one: jobs %s\n"
              .formatted(String.join(", ", check.underReplicatedJobIds())));
    }
    if (!check.lostJobIds().isEmpty()) {
      text.append(
          "Lost; 'winnow status JOB' gives the remedy: jobs %s\n"
              .formatted(String.join(", ", check.lostJobIds())));
    }
    if (isClean(check)) {
      text.append(
          "Every result has its full replication, and every accepted input is on 2 machines");
    }
    return text.toString();
  }
}
