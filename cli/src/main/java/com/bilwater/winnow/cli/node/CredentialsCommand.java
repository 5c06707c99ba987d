package com.bilwater.winnow.cli.node;

import com.bilwater.winnow.protocol.security.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code winnow credentials}. */
@Command(name = "credentials", description = "Create the credentials of a cluster.")
public final class CredentialsCommand {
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
}
