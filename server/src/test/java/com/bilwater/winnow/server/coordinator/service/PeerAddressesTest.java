package com.bilwater.winnow.server.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerAddressesTest {
  @TempDir Path directory;
  private PeerAddresses addresses;

  @BeforeEach
  void createAddresses() throws IOException {
    addresses = new PeerAddresses(List.of("a:1", "b:1", "c:1"), directory);
  }

  @Test
  void usesAnAnnouncedAddressOnlyAfterTheCurrentOneFails() {
    announceReplacement(1, "a:1", "b:1", "d:1");
    assertThat(addresses.getAddress(2)).isEqualTo("c:1");

    failPoll();
    failPoll();

    assertThat(addresses.getAddress(2)).isEqualTo("d:1");
  }

  @Test
  void ignoresAListOfAnotherLengthOrOrder() {
    announceReplacement(1, "a:1", "c:1", "b:1");
    announceReplacement(2, "a:1", "b:1", "d:1", "e:1", "f:1");

    failPoll();

    assertThat(addresses.getAddress(2)).isEqualTo("c:1");
  }

  @Test
  void ignoresAProcessThatMayHaveVoted() {
    addresses.recordAnnouncement(
        new PeerMessage.DescribeNode(2, List.of("a:1", "b:1", "d:1"), 1, false, true));

    failPoll();

    assertThat(addresses.getAddress(2)).isEqualTo("c:1");
  }

  @Test
  void ignoresAProcessThatRanConcurrentlyWithTheCurrentOne() {
    announceReplacement(1, "a:1", "b:1", "d:1");
    addresses.recordReply(2, "c:1", "c:1");
    announceReplacement(1, "a:1", "b:1", "d:1");

    failPoll();

    assertThat(addresses.getAddress(2)).isEqualTo("c:1");
  }

  @Test
  void adoptsAProcessAtMostOnce() {
    announceReplacement(1, "a:1", "b:1", "d:1");
    failPoll();
    announceReplacement(2, "a:1", "b:1", "c:1");
    failPoll();

    announceReplacement(1, "a:1", "b:1", "d:1");
    failPoll();

    assertThat(addresses.getAddress(2)).isEqualTo("c:1");
  }

  @Test
  void acceptsMessagesOnlyFromTheCurrentAddress() throws IOException {
    announceReplacement(1, "a:1", "b:1", "d:1");
    addresses.requireCurrentSender(2, "c:1");
    assertThatIOException().isThrownBy(() -> addresses.requireCurrentSender(2, "d:1"));

    failPoll();
    addresses.recordReply(2, "c:1", "c:1");

    addresses.requireCurrentSender(2, "d:1");
    assertThatIOException().isThrownBy(() -> addresses.requireCurrentSender(2, "c:1"));
  }

  @Test
  void rejectsAReplacedProcessAfterARestartWithAnOutdatedList() throws IOException {
    List<String> updatedAddresses = List.of("a:1", "b:1", "d:1");
    announceReplacement(1, "a:1", "b:1", "d:1");
    failPoll();

    PeerAddresses restartedAddresses =
        new PeerAddresses(addresses.getConfiguredAddresses(), directory);
    restartedAddresses.recordAnnouncement(
        new PeerMessage.DescribeNode(1, updatedAddresses, 2, false, true));
    restartedAddresses.recordAnnouncement(
        new PeerMessage.DescribeNode(2, updatedAddresses, 1, false, true));

    assertThatIOException().isThrownBy(() -> restartedAddresses.requireCurrentSender(2, "c:1"));
    restartedAddresses.requireCurrentSender(2, "d:1");
  }

  @Test
  void overridesOnlyTheConfiguredAddressesOfReplacedProcesses() throws IOException {
    announceReplacement(1, "a:1", "b:1", "d:1");
    failPoll();
    announceReplacement(2, "a:1", "b:1", "e:1");
    failPoll();

    assertThat(new PeerAddresses(List.of("a:1", "b:1", "d:1"), directory).getAddress(2))
        .isEqualTo("e:1");
    assertThat(new PeerAddresses(List.of("a:1", "b:1", "f:1"), directory).getAddress(2))
        .isEqualTo("f:1");
  }

  @Test
  void storesOnlyTheLatestReplacementThatPeersReport() throws IOException {
    addresses.mergeReplacements(
        List.of(new PeerMessage.Replacement(2, 8, 8, List.of("c:1", "d:1", "e:1"), 2)));
    addresses.mergeReplacements(
        List.of(new PeerMessage.Replacement(2, 7, 7, List.of("c:1", "d:1"), 1)));

    assertThat(addresses.getAddress(2)).isEqualTo("e:1");
    assertThat(new PeerAddresses(addresses.getConfiguredAddresses(), directory).getAddress(2))
        .isEqualTo("e:1");
  }

  @Test
  void rejectsACorruptFile() throws IOException {
    announceReplacement(1, "a:1", "b:1", "d:1");
    failPoll();
    Path file = directory.resolve("replaced-peers");
    Files.writeString(file, Files.readString(file).replace("d:1", "d:3"));

    assertThatIOException().isThrownBy(this::createAddresses).withMessageContaining("is corrupt");
  }

  @Test
  void acceptsAnotherHostNameOfTheCurrentProcess() throws IOException {
    addresses.recordReply(2, "c:1", "c.example:1");

    addresses.requireCurrentSender(2, "c.example:1");
  }

  @Test
  void adoptsARestartedPredecessorOfAProvisionalReplacement() throws IOException {
    announceReplacement(1, "a:1", "b:1", "d:1");
    failPoll();
    createAddresses();

    announcePredecessor("c:1", true);
    failPoll();
    assertThat(addresses.getAddress(2)).isEqualTo("d:1");

    announcePredecessor("c:1", false);
    failPoll();
    assertThat(addresses.getAddress(2)).isEqualTo("c:1");
    assertThatIOException().isThrownBy(() -> addresses.requireCurrentSender(2, "d:1"));
  }

  @Test
  void neverAdoptsAPredecessorOfAReplacementThatHasCaughtUp() throws IOException {
    announceReplacement(1, "a:1", "b:1", "d:1");
    failPoll();
    announcePredecessor("c:1", false);
    addresses.confirmReplacement(2, "d:1");
    failPoll();
    assertThat(addresses.getAddress(2)).isEqualTo("d:1");

    createAddresses();
    announceReplacement(2, "a:1", "b:1", "e:1");
    failPoll();
    announcePredecessor("c:1", false);
    failPoll();
    assertThat(addresses.getAddress(2)).isEqualTo("e:1");

    announcePredecessor("d:1", false);
    failPoll();
    assertThat(addresses.getAddress(2)).isEqualTo("d:1");
  }

  @Test
  void aConfirmationOutranksALaterAdoptionOfThePredecessor() throws IOException {
    addresses.mergeReplacements(
        List.of(new PeerMessage.Replacement(2, 7, 7, List.of("c:1", "d:1"), 0)));
    announcePredecessor("c:1", false);
    failPoll();
    createAddresses();
    assertThat(addresses.getAddress(2)).isEqualTo("c:1");

    addresses.mergeReplacements(
        List.of(new PeerMessage.Replacement(2, 7, 7, List.of("c:1", "d:1"), 1)));

    assertThat(addresses.getAddress(2)).isEqualTo("d:1");
  }

  @Test
  void ignoresTheAnnouncementOfAProcessThatHasStopped() {
    announceReplacement(1, "a:1", "b:1", "d:1");

    addresses.recordFailure(2, "c:1", _ -> false);

    assertThat(addresses.listReplacements()).isEmpty();
  }

  @Test
  void ignoresAnAnnouncementThatPrecedesTheLatestReplacement() {
    announceReplacement(1, "a:1", "b:1", "d:1");
    long version = System.currentTimeMillis() + 1;
    addresses.mergeReplacements(
        List.of(new PeerMessage.Replacement(2, version, version, List.of("c:1", "d:1", "e:1"), 2)));

    failPoll();

    assertThat(addresses.getAddress(2)).isEqualTo("e:1");
  }

  private void failPoll() {
    addresses.recordFailure(2, addresses.getAddress(2), _ -> true);
  }

  private void announcePredecessor(String address, boolean hasFloor) {
    addresses.recordAnnouncement(
        new PeerMessage.DescribeNode(2, List.of("a:1", "b:1", address), 9, false, hasFloor));
  }

  private void announceReplacement(long processId, String... raftAddresses) {
    addresses.recordAnnouncement(
        new PeerMessage.DescribeNode(2, List.of(raftAddresses), processId, true, false));
  }
}
