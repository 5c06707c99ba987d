package com.bilwater.winnow.cli.cluster;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.QuarantinePurge;
import com.bilwater.winnow.protocol.api.ReplicaCheck;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code winnow cluster purge-quarantine}. */
@Command(
    name = "purge-quarantine",
    description =
        "Check the results, and then delete the files that workers keep for other catalogs.")
public final class PurgeQuarantineCommand implements Callable<Integer> {
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    WinnowClient client = connection.createClient();
    ReplicaCheck check = ClusterCheckCommand.runCheck(client);
    System.err.println(ClusterCheckCommand.describeCheck(check));
    QuarantinePurge purge;
    try {
      purge = client.purgeQuarantine();
    } catch (WinnowException refusal) {
      if (refusal.getCode() != ErrorCode.INVALID_PARAMETER) {
        throw refusal;
      }
      System.err.println("Nothing was deleted. " + refusal.getMessage());
      return ExitStatus.FAILURE;
    }
    output.printResult(purge, () -> describePurge(purge));
    return purge.skippedWorkerIds().isEmpty() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
  }

  private static String describePurge(QuarantinePurge purge) {
    String text =
        "Deleted %d quarantined files with %s"
            .formatted(purge.fileCount(), Units.formatSize(purge.byteCount()));
    return purge.skippedWorkerIds().isEmpty()
        ? text
        : "%s. Workers %s have not confirmed it; repeat the command when they are up"
            .formatted(text, purge.skippedWorkerIds());
  }
}
