package com.bilwater.winnow.cli.cluster;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.security.CredentialRotation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code winnow credentials}. */
@Command(name = "credentials", description = "Create or rotate the credentials of a cluster.")
public final class CredentialsCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final String DIRECTORY_DESCRIPTION = "A copy of the nodes' credentials.";

  @Command(
      name = "create",
      description = "Create the node secret, the client token and the TLS certificates.")
  void createCredentials(
      @Parameters(paramLabel = "DIRECTORY", description = "Where to write the files.")
          Path directory,
      @Option(
              names = "--host",
              paramLabel = "NAME",
              split = ",",
              description =
                  "A DNS name, wildcard or IP address of the nodes, for curl and browsers."
                      + " Repeatable.")
          @Nullable List<String> hostNames)
      throws IOException {
    ClusterCredentials credentials =
        ClusterCredentials.generateWithCertificates(
            directory, hostNames == null ? List.of() : hostNames);
    System.out.printf(
        """
        Created the credentials of cluster %s in %s
          Nodes need every file.
          Clients need only client.token and ca.pem.
        """,
        credentials.getClusterId(), directory);
  }

  @Command(
      name = "rotate",
      description = "Add new credentials in DIRECTORY/next. Nodes accept them beside the old ones.")
  void rotateCredentials(
      @Parameters(paramLabel = "DIRECTORY", description = DIRECTORY_DESCRIPTION) Path directory,
      @Option(
              names = "--only",
              paramLabel = "CREDENTIAL",
              split = ",",
              description = "token, secret or certificate. Repeatable. Default: all three.")
          @Nullable Set<CredentialRotation.Credential> replaced,
      @Option(
              names = "--host",
              paramLabel = "NAME",
              split = ",",
              description = "The names in the new certificate. Default: those in the old one.")
          @Nullable List<String> hostNames)
      throws IOException {
    CredentialRotation.addNext(
        directory,
        replaced == null ? EnumSet.allOf(CredentialRotation.Credential.class) : replaced,
        hostNames);
    System.out.printf(
        """
        Added new credentials in %1$s/next
          1. Copy %1$s to every node, and run: winnow credentials check %1$s
          2. Give every client next/client.token and next/ca.pem.
          3. Run: winnow credentials promote %1$s
        """,
        directory);
  }

  @Command(name = "promote", description = "Replace the credentials with those in DIRECTORY/next.")
  void promoteCredentials(
      @Parameters(paramLabel = "DIRECTORY", description = DIRECTORY_DESCRIPTION) Path directory)
      throws IOException {
    CredentialRotation.promoteNext(directory);
    System.out.printf(
        """
        Removed the old credentials from %1$s
          1. Copy %1$s to every node, and run: winnow credentials check %1$s
          2. Give every client ca.pem.
        """,
        directory);
  }

  @Command(
      name = "check",
      description = "Wait until every running node has loaded the credentials in DIRECTORY.")
  int checkCredentials(
      @Parameters(paramLabel = "DIRECTORY", description = DIRECTORY_DESCRIPTION) Path directory,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = "20s",
              converter = Units.DurationConverter.class,
              description = "How long to wait. Default: 20s.")
          Duration timeout,
      @Option(
              names = "--without",
              paramLabel = "NODE",
              split = ",",
              description = "A node that is down and cannot serve the old credentials. Repeatable.")
          @Nullable List<String> stoppedNodeIds,
      @Mixin ConnectionOptions connection)
      throws IOException, InterruptedException {
    ClusterCredentials credentials = ClusterCredentials.load(directory);
    String expectedId = credentials.getCredentialsId();
    Predicate<ClusterStatus.Node> down = node -> node.state().equals("DOWN");
    // A node that only the coordinators cannot reach still accepts revoked credentials.
    Predicate<ClusterStatus.Node> exempt =
        down.and(
            node ->
                credentials.isRotating()
                    || (stoppedNodeIds != null && stoppedNodeIds.contains(node.id())));
    Predicate<ClusterStatus.Node> outdated =
        exempt.negate().and(node -> !node.credentialsId().equals(expectedId));
    WinnowClient client = connection.createClient();
    long startNanos = System.nanoTime();
    List<ClusterStatus.Node> nodes = client.getClusterStatus().nodes();
    while (nodes.stream().anyMatch(outdated)
        && System.nanoTime() - startNanos < timeout.toNanos()) {
      Thread.sleep(POLL_INTERVAL);
      nodes = client.getClusterStatus().nodes();
    }
    for (ClusterStatus.Node node : nodes) {
      if (down.and(outdated).test(node)) {
        System.out.printf(
            "%s is down or cut off, and may accept the old credentials; give it the files or stop"
                + " it, and pass --without %1$s%n",
            node.id());
      } else if (down.test(node)) {
        System.out.println(node.id() + " is down; it needs the files before it can return");
      } else if (outdated.test(node)) {
        System.out.println(
            node.id()
                + " has the credentials "
                + node.credentialsId()
                + "; copy the files, or see its log");
      }
    }
    System.out.printf(
        "%d of %d nodes have the credentials %s%n",
        nodes.stream().filter(down.or(outdated).negate()).count(), nodes.size(), expectedId);
    return nodes.stream().anyMatch(outdated) ? ExitStatus.FAILURE : ExitStatus.SUCCESS;
  }
}
