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
    assertThat(addresses.listAddresses(2).getLast()).isEqualTo("c:1");

    failPoll();
    failPoll();

    assertThat(addresses.listAddresses(2).getLast()).isEqualTo("d:1");
  }

  @Test
  void ignoresAListOfAnotherLengthOrOrder() {
    announceReplacement(1, "a:1", "c:1", "b:1");
    announceReplacement(2, "a:1", "b:1", "d:1", "e:1", "f:1");

    failPoll();

    assertThat(addresses.listAddresses(2).getLast()).isEqualTo("c:1");
  }

  @Test
  void ignoresAProcessThatMayHaveVoted() {
    addresses.recordAnnouncement(
        new PeerMessage.DescribeNode(2, List.of("a:1", "b:1", "d:1"), 1, false));

    failPoll();

    assertThat(addresses.listAddresses(2).getLast()).isEqualTo("c:1");
  }

  @Test
  void ignoresAProcessThatRanConcurrentlyWithTheCurrentOne() {
    announceReplacement(1, "a:1", "b:1", "d:1");
    addresses.recordReply(2, "c:1", "c:1");
    announceReplacement(1, "a:1", "b:1", "d:1");

    failPoll();

    assertThat(addresses.listAddresses(2).getLast()).isEqualTo("c:1");
  }

  @Test
  void acceptsMessagesOnlyFromTheCurrentAddress() throws IOException {
    announceReplacement(1, "a:1", "b:1", "d:1");
    addresses.admitSender(2, "c:1", true);
    assertThatIOException().isThrownBy(() -> addresses.admitSender(2, "d:1", true));

    replaceProcess(1, "d:1");
    addresses.recordReply(2, "c:1", "c:1");

    addresses.admitSender(2, "d:1", true);
    assertThatIOException().isThrownBy(() -> addresses.admitSender(2, "c:1", true));
  }

  @Test
  void rejectsAReplacedProcessAfterARestartWithAnOutdatedList() throws IOException {
    List<String> updatedAddresses = List.of("a:1", "b:1", "d:1");
    replaceProcess(1, "d:1");

    PeerAddresses restartedAddresses =
        new PeerAddresses(addresses.getConfiguredAddresses(), directory);
    restartedAddresses.recordAnnouncement(
        new PeerMessage.DescribeNode(1, updatedAddresses, 2, false));
    restartedAddresses.recordAnnouncement(
        new PeerMessage.DescribeNode(2, updatedAddresses, 1, false));

    assertThatIOException().isThrownBy(() -> restartedAddresses.admitSender(2, "c:1", true));
    restartedAddresses.admitSender(2, "d:1", true);
  }

  @Test
  void overridesOnlyTheConfiguredAddressesOfReplacedProcesses() throws IOException {
    replaceProcess(1, "d:1");
    replaceProcess(2, "e:1");

    assertThat(
            new PeerAddresses(List.of("a:1", "b:1", "d:1"), directory).listAddresses(2).getLast())
        .isEqualTo("e:1");
    assertThat(
            new PeerAddresses(List.of("a:1", "b:1", "f:1"), directory).listAddresses(2).getLast())
        .isEqualTo("f:1");
  }

  @Test
  void storesOnlyTheLatestReplacementThatPeersReport() throws IOException {
    addresses.mergeReplacements(
        List.of(new PeerMessage.Replacement(2, 8, "e:1", List.of("c:1", "d:1"))));
    addresses.mergeReplacements(List.of(new PeerMessage.Replacement(2, 7, "d:1", List.of("c:1"))));

    assertThat(addresses.listAddresses(2).getLast()).isEqualTo("e:1");
    assertThat(
            new PeerAddresses(addresses.getConfiguredAddresses(), directory)
                .listAddresses(2)
                .getLast())
        .isEqualTo("e:1");
  }

  @Test
  void rejectsACorruptFile() throws IOException {
    replaceProcess(1, "d:1");
    Path file = directory.resolve("replaced-peers");
    Files.writeString(file, Files.readString(file).replace("d:1", "d:3"));

    assertThatIOException().isThrownBy(this::createAddresses).withMessageContaining("is corrupt");
  }

  @Test
  void acceptsAnotherHostNameOfTheCurrentProcess() throws IOException {
    addresses.recordReply(2, "c:1", "c.example:1");

    addresses.admitSender(2, "c.example:1", true);
  }

  @Test
  void aCandidateExcludesNoProcessAndIsNotPassedOn() throws IOException {
    announceReplacement(1, "a:1", "b:1", "d:1");
    failPoll();

    assertThat(addresses.admitSender(2, "d:1", false)).isTrue();
    assertThat(addresses.admitSender(2, "c:1", true)).isFalse();
    assertThat(addresses.listReplacements()).isEmpty();

    addresses.recordReply(2, "c:1", "c:1");
    assertThat(addresses.listAddresses(2)).containsExactly("c:1");
  }

  @Test
  void rejectsACandidateThatHasFloors() {
    announceReplacement(1, "a:1", "b:1", "d:1");
    failPoll();

    assertThatIOException().isThrownBy(() -> addresses.admitSender(2, "d:1", true));
  }

  @Test
  void aDelayedAnnouncementDoesNotUndoALaterReplacement() throws IOException {
    replaceProcess(1, "e:1");

    announceReplacement(2, "a:1", "b:1", "d:1");
    failPoll();

    assertThat(addresses.admitSender(2, "e:1", true)).isFalse();
    addresses.recordReply(2, "e:1", "e:1");
    assertThat(addresses.listAddresses(2)).containsExactly("e:1");
  }

  @Test
  void ignoresAnAnnouncementThatPrecedesTheLatestReplacement() {
    announceReplacement(1, "a:1", "b:1", "d:1");
    addresses.mergeReplacements(
        List.of(new PeerMessage.Replacement(2, 8, "e:1", List.of("c:1", "d:1"))));

    failPoll();

    assertThat(addresses.listAddresses(2)).containsExactly("e:1");
    assertThatIOException().isThrownBy(() -> addresses.admitSender(2, "d:1", false));
  }

  @Test
  void onlyAnEmptyProcessTakesAReplacedAddress() throws IOException {
    replaceProcess(1, "d:1");
    addresses.recordAnnouncement(
        new PeerMessage.DescribeNode(2, List.of("a:1", "b:1", "c:1"), 9, false));
    failPoll();
    assertThatIOException().isThrownBy(() -> addresses.admitSender(2, "c:1", false));

    replaceProcess(2, "c:1");

    assertThat(addresses.admitSender(2, "c:1", true)).isFalse();
    assertThatIOException().isThrownBy(() -> addresses.admitSender(2, "d:1", true));
  }

  @Test
  void aConfirmationOutranksAKnownReplacementWithAFasterClock() {
    addresses.mergeReplacements(
        List.of(new PeerMessage.Replacement(2, 900, "d:1", List.of("c:1"))));

    addresses.confirmReplacement(2, 100);

    assertThat(addresses.listReplacements())
        .containsExactly(new PeerMessage.Replacement(2, 901, "c:1", List.of("d:1")));
  }

  private void failPoll() {
    addresses.recordFailure(2, addresses.listAddresses(2).getFirst());
  }

  private void replaceProcess(long version, String address) {
    announceReplacement(version, "a:1", "b:1", address);
    failPoll();
    addresses.mergeReplacements(
        List.of(new PeerMessage.Replacement(2, version, address, List.of())));
  }

  private void announceReplacement(long processId, String... raftAddresses) {
    addresses.recordAnnouncement(
        new PeerMessage.DescribeNode(2, List.of(raftAddresses), processId, true));
  }
}
