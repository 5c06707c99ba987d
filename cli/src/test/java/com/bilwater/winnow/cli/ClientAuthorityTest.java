package com.bilwater.winnow.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.cli.options.Algorithms;
import com.bilwater.winnow.client.http.HttpTransport;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.server.worker.EmbeddedCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ClientAuthorityTest {
  @TempDir Path dataDirectory;
  @TempDir Path nodeDirectory;
  @TempDir Path clientDirectory;

  @Test
  void reusesNoSessionOfARemovedAuthority() throws IOException {
    ClusterCredentials.generateWithCertificates(nodeDirectory, List.of());
    ClusterCredentials.generateWithCertificates(clientDirectory, List.of());
    String otherAuthority = Files.readString(clientDirectory.resolve("ca.pem"));
    for (String name : List.of("ca.pem", "client.token")) {
      Files.copy(
          nodeDirectory.resolve(name),
          clientDirectory.resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(dataDirectory, nodeDirectory, true, Algorithms.createRegistry())) {
      HttpTransport transport = new HttpTransport(ClientCredentials.load(clientDirectory), true);
      URI url = URI.create(cluster.getWorkers().getFirst().httpUrl() + "/metrics");
      sendRequest(transport, url);

      Files.writeString(clientDirectory.resolve("ca.pem"), otherAuthority);

      assertThatThrownBy(() -> sendRequest(transport, url))
          .isInstanceOf(SSLHandshakeException.class);
    }
  }

  private static void sendRequest(HttpTransport transport, URI url) throws IOException {
    try (InputStream body =
        HttpTransport.openResponse(transport.createRequest("GET", url, 60_000))) {
      body.readAllBytes();
    }
  }
}
