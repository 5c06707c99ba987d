package com.bilwater.winnow.protocol.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterCredentialsTest {
  @TempDir private Path directory;
  private ClusterCredentials credentials;
  private CredentialSet current;
  private CredentialSet next;

  @BeforeEach
  void startRotation() throws IOException {
    credentials =
        ClusterCredentials.generateWithCertificates(
            directory, List.of("*.example.com", "10.0.0.1"));
    credentials.getSslContext();
    CredentialRotation.addNext(directory, EnumSet.allOf(CredentialRotation.Credential.class), null);
    current = CredentialSet.readGenerations(directory).getFirst();
    next = CredentialSet.readGenerations(directory).getLast();
  }

  @Test
  void keepsItsCredentialsWhileACopyIsIncomplete() {
    var mixed =
        new NodeCertificate(
            next.certificate().certificatePem(),
            current.certificate().keyPem(),
            next.certificate().authoritiesPem());
    for (NodeCertificate certificate : Arrays.asList(mixed, null)) {
      var set = new CredentialSet(next.nodeSecret(), next.clientToken(), certificate);
      assertThatThrownBy(() -> credentials.replaceSets(List.of(set)))
          .hasMessageContaining("node.key");
      assertThat(credentials.getCredentialsId()).isEqualTo(current.computeId());
    }
  }

  @Test
  void refusesARevokedTokenAfterARestartWithOutdatedFiles(@TempDir Path dataDirectory)
      throws Exception {
    ClusterCredentials running = ClusterCredentials.load(directory);
    running.restorePromotion(dataDirectory);
    assertThat(running.isClientToken(current.clientToken())).isTrue();
    running.followPromotion(next.computeId());

    ClusterCredentials restarted = ClusterCredentials.load(directory);
    restarted.restorePromotion(dataDirectory);

    assertThat(restarted.listClientTokens()).containsExactly(next.clientToken());
    restarted.replaceSets(List.of(current, next));
    assertThat(restarted.listClientTokens()).containsExactly(next.clientToken());
  }

  @Test
  void keepsTheHostNamesAndEndsWithOneAuthority() throws Exception {
    assertThat(next.certificate().listHostNames()).isEqualTo(current.certificate().listHostNames());
    assertThat(TlsSettings.parseCertificates(next.certificate().authoritiesPem())).hasSize(2);

    CredentialRotation.promoteNext(directory);

    List<X509Certificate> authorities =
        TlsSettings.parseCertificates(CredentialFile.AUTHORITY.read(directory));
    assertThat(authorities).hasSize(1);
    next.certificate().parseCertificate().verify(authorities.getFirst().getPublicKey());
    assertThat(directory.resolve("next")).doesNotExist();
  }

  @Test
  void ignoresANextDirectoryThatACopyHasNotDeleted() throws IOException {
    next.certificate().writeFiles(directory);
    CredentialFile.NODE_SECRET.write(directory, next.nodeSecret());
    CredentialFile.CLIENT_TOKEN.write(directory, next.clientToken());

    assertThat(ClusterCredentials.load(directory).listClientTokens())
        .containsExactly(next.clientToken());
  }

  @ParameterizedTest
  @ValueSource(ints = {-4000, 30})
  void keepsItsCredentialsIfANewCertificateIsNotValidNow(int issueOffsetDays) throws IOException {
    var set =
        new CredentialSet(
            next.nodeSecret(),
            next.clientToken(),
            CertificateGenerator.generateCertificate(
                List.of(), Instant.now().plus(Duration.ofDays(issueOffsetDays))));

    for (List<CredentialSet> sets : List.of(List.of(current, set), List.of(set))) {
      assertThatThrownBy(() -> credentials.replaceSets(sets))
          .hasMessageContaining("node.pem is valid from");
      assertThat(credentials.getCredentialsId()).isEqualTo(current.computeId());
    }
  }
}
