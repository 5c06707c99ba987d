package com.bilwater.winnow.protocol.transport;

import static com.bilwater.winnow.protocol.transport.TransportFixture.TIMEOUT;
import static com.bilwater.winnow.protocol.transport.TransportFixture.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.protocol.security.ClientCredentials;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.security.CredentialRotation;
import com.bilwater.winnow.protocol.security.CredentialRotation.Credential;
import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class CredentialRotationTest {
  @AutoClose private final TransportFixture fixture = new TransportFixture();
  @TempDir private Path directory;
  private ClusterCredentials original;

  @BeforeEach
  void generateCredentials() throws IOException {
    original = ClusterCredentials.generateWithCertificates(directory, List.of("*.example.com"));
  }

  private String startServer(ClusterCredentials credentials, TransportOptions options)
      throws IOException {
    return TransportFixture.getAddress(
        fixture.startServer("127.0.0.1:0", credentials, options, request -> request));
  }

  @ParameterizedTest
  @CsvSource({"SECRET, false", "SECRET, true", "CERTIFICATE, true"})
  void connectsOnlyNodesThatAreAtMostOneStepApart(Credential credential, boolean tlsEnabled)
      throws IOException {
    TransportOptions options = TransportOptions.createDefault(tlsEnabled);
    CredentialRotation.addNext(directory, Set.of(credential), null);
    ClusterCredentials rotating = ClusterCredentials.load(directory);
    CredentialRotation.promoteNext(directory);
    List<ClusterCredentials> steps =
        List.of(original, rotating, ClusterCredentials.load(directory));

    for (ClusterCredentials server : steps) {
      assertThat(server.getClusterId()).isEqualTo(original.getClusterId());
      assertThat(server.getClientToken()).isEqualTo(original.getClientToken());
      String address = startServer(server, options);
      for (ClusterCredentials client : steps) {
        Callable<String> call =
            () -> fixture.createClient(client, options).call(address, "request", TIMEOUT);
        if (Math.abs(steps.indexOf(server) - steps.indexOf(client)) > 1) {
          assertFailure(Kind.AUTHENTICATION_FAILED, call);
        } else {
          assertThat(fixture.createClient(client, options).call(address, "request", TIMEOUT))
              .isEqualTo("request");
        }
      }
    }
  }

  @Test
  void runningNodeClosesTheConnectionsOfARetiredKey() throws Exception {
    TransportOptions options = TransportOptions.createDefault(true);
    ClusterCredentials server = ClusterCredentials.load(directory);
    String address = startServer(server, options);
    RpcClient<String> staleClient = fixture.createClient(original, options);
    RpcClient<String> updatedClient = fixture.createClient(server, options);
    List<RpcClient<String>> clients = List.of(staleClient, updatedClient);
    try (var _ = server.watchFiles()) {
      for (RpcClient<String> client : clients) {
        client.call(address, "request", TIMEOUT);
      }
      CredentialRotation.addNext(directory, EnumSet.allOf(Credential.class), null);
      awaitReload(server);
      String nextToken = ClientCredentials.load(directory.resolve("next")).getToken();
      assertThat(List.of(original.getClientToken(), nextToken)).allMatch(server::isClientToken);
      assertThat(server.listFiles()).contains(directory.resolve("next/node.secret"));
      for (RpcClient<String> client : clients) {
        client.call(address, "request", TIMEOUT);
      }

      CredentialRotation.promoteNext(directory);
      awaitReload(server);

      assertThat(server.listClientTokens())
          .containsExactly(nextToken)
          .doesNotContain(original.getClientToken());
      assertThat(updatedClient.call(address, "request", TIMEOUT)).isEqualTo("request");
      assertFailure(
          Kind.AUTHENTICATION_FAILED, () -> staleClient.call(address, "request", TIMEOUT));
    }
  }

  private void awaitReload(ClusterCredentials credentials) throws Exception {
    while (!credentials
        .getCredentialsId()
        .equals(ClusterCredentials.load(directory).getCredentialsId())) {
      Thread.sleep(20);
    }
  }

  @Test
  void rejectsStepsOutOfOrder() throws IOException {
    assertThatThrownBy(() -> CredentialRotation.promoteNext(directory))
        .hasMessageContaining("credentials rotate");
    CredentialRotation.addNext(directory, Set.of(Credential.TOKEN), null);
    assertThatThrownBy(() -> CredentialRotation.addNext(directory, Set.of(Credential.TOKEN), null))
        .hasMessageContaining("credentials promote");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsANodeThatAcceptsOnlyARevokedToken(boolean tlsEnabled) throws IOException {
    TransportOptions options = TransportOptions.createDefault(tlsEnabled);
    CredentialRotation.addNext(directory, Set.of(Credential.TOKEN), null);
    ClusterCredentials rotating = ClusterCredentials.load(directory);
    CredentialRotation.promoteNext(directory);
    ClusterCredentials promoted = ClusterCredentials.load(directory);
    assertThat(promoted.isClientToken(original.getClientToken())).isFalse();
    String address = startServer(promoted, options);

    for (String peer : List.of(address, startServer(original, options))) {
      assertThat(fixture.createClient(rotating, options).call(peer, "request", TIMEOUT))
          .isEqualTo("request");
    }
    assertFailure(
        Kind.AUTHENTICATION_FAILED,
        () -> fixture.createClient(original, options).call(address, "request", TIMEOUT));
  }

  @Test
  void removesTheOldAuthorityFromADirectoryThatGotTheClientFiles() throws IOException {
    Path authorityFile = directory.resolve("ca.pem");
    String oldAuthority = Files.readString(authorityFile).strip();
    CredentialRotation.addNext(directory, EnumSet.allOf(Credential.class), null);
    Files.writeString(authorityFile, Files.readString(directory.resolve("next/ca.pem")));
    assertThat(authorityFile).content().contains(oldAuthority);

    CredentialRotation.promoteNext(directory);

    assertThat(authorityFile).content().containsOnlyOnce("BEGIN").doesNotContain(oldAuthority);
  }

  @Test
  void refusesATokenWithALineBreakWithoutQuotingIt() throws IOException {
    String token = original.getClientToken();
    Files.writeString(directory.resolve("client.token"), token + "\n" + token);

    assertThatThrownBy(() -> ClientCredentials.load(directory))
        .hasMessageContaining("client.token")
        .hasMessageNotContaining(token);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ca.pem", "cluster.id"})
  void reportsFilesFromWhichItCouldNotRestart(String fileName) throws Exception {
    original.getSslContext();
    String originalId = original.getCredentialsId();
    CredentialRotation.addNext(directory, EnumSet.allOf(Credential.class), null);
    CredentialRotation.promoteNext(directory);
    Path file = directory.resolve(fileName);
    String content = Files.readString(file);
    if (fileName.equals("ca.pem")) {
      Files.writeString(file, content.substring(0, 300));
    } else {
      Files.delete(file);
    }

    try (var _ = original.watchFiles()) {
      while (original.getCredentialsId().equals(originalId)) {
        Thread.sleep(20);
      }
      assertThat(original.getCredentialsId()).isEqualTo(originalId + "+invalid");
      Files.writeString(file, content);
      awaitReload(original);
    }
  }
}
