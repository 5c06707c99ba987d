package com.bilwater.winnow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.server.worker.WorkerConfiguration;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigurationsTest {
  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, tls=false, false",
    "127.0.0.1, tls=true, true",
    "0.0.0.0, tls=false, true",
    "0.0.0.0, insecure-plaintext=true, false"
  })
  void enablesTlsOffLoopbackUnlessDisabledExplicitly(
      String bindHost, String assignment, boolean expected) throws IOException {
    NodeSettings settings = new NodeSettings(NodeRole.WORKER);
    List.of(
            "id=w",
            "machine-id=w",
            "advertise=w",
            "data-directory=d",
            "credentials=c",
            "coordinators=127.0.0.1, [::1]:9001",
            "bind=" + bindHost,
            assignment)
        .forEach(settings::applyAssignment);
    WorkerConfiguration configuration = NodeConfigurations.configureWorker(settings);
    assertThat(configuration.tlsEnabled()).isEqualTo(expected);
    assertThat(configuration.coordinatorAddresses())
        .containsExactly("127.0.0.1:7401", "[::1]:9001");
    assertThat(configuration.inputRoots()).isEmpty();
  }
}
