package com.bilwater.winnow.server.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PeerAddressesTest {
  private final PeerAddresses addresses = new PeerAddresses(List.of("a:1", "b:1", "c:1"));

  @Test
  void usesAnAnnouncedAddressOnlyAfterTheCurrentOneFails() {
    addresses.recordAnnouncement(2, List.of("a:1", "b:1", "d:1"));
    assertThat(addresses.getAddress(2)).isEqualTo("c:1");

    addresses.recordFailure(2);
    addresses.recordFailure(2);

    assertThat(addresses.getAddress(2)).isEqualTo("d:1");
  }

  @Test
  void ignoresAListOfAnotherLengthOrOrder() {
    addresses.recordAnnouncement(2, List.of("a:1", "c:1", "b:1"));
    addresses.recordAnnouncement(2, List.of("a:1", "b:1", "d:1", "e:1", "f:1"));

    addresses.recordFailure(2);

    assertThat(addresses.getAddress(2)).isEqualTo("c:1");
  }
}
