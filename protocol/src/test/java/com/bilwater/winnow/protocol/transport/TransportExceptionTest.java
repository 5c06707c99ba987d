package com.bilwater.winnow.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransportExceptionTest {
  @Test
  void takesOnlyARefusalForAClosedPort() {
    assertThat(isPortClosed(new ConnectException("Connection refused"))).isTrue();
    assertThat(
            List.of(
                new NoRouteToHostException("No route to host"),
                new SocketException("Network is unreachable"),
                new ConnectException("Connection timed out"),
                new UnknownHostException("Unknown host worker-1")))
        .noneMatch(TransportExceptionTest::isPortClosed);
  }

  private static boolean isPortClosed(Exception connectFailure) {
    return TransportException.wrapFailure(Kind.CONNECTION_REFUSED, connectFailure)
        .describeCall("TakeOver", "worker-1:7411")
        .isPortClosed();
  }
}
