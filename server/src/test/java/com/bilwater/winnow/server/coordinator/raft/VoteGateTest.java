package com.bilwater.winnow.server.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class VoteGateTest {
  private static final StoredState INITIAL = StoredState.createComplete(LogIdentity.LEGACY);
  private static final LogIdentity OTHER_IDENTITY = new LogIdentity(2, 0, false);

  private final List<StoredState> writtenStates = new ArrayList<>();

  @Test
  void storesTheTermFloorAndBothPhasesOfASwitch() throws IOException {
    var gate = new VoteGate(writtenStates::add);
    StoredState withFloor = INITIAL.raiseTermFloor(3);
    List<StoredState> expectedStates =
        List.of(
            withFloor,
            withFloor.withNextIdentity(OTHER_IDENTITY),
            withFloor.withIdentity(OTHER_IDENTITY));

    for (StoredState stored : expectedStates) {
      changeState(gate, stored);
    }

    assertThat(writtenStates).isEqualTo(expectedStates);
  }

  @Test
  void publishesNoStateThatIsNotDurable() {
    var gate =
        new VoteGate(
            _ -> {
              throw new IOException("Injected write failure");
            });

    assertThatThrownBy(() -> changeState(gate, INITIAL.withNextIdentity(OTHER_IDENTITY)))
        .isInstanceOf(IOException.class);

    assertThat(gate.getState().stored()).isEqualTo(INITIAL);
  }

  @Test
  void adoptsTheIdentityOfALeaderOnlyWithoutCommands() throws IOException {
    var gate = new VoteGate(writtenStates::add);

    assertThatThrownBy(() -> gate.admitSender(OTHER_IDENTITY, true, new LogPosition(1, 1)))
        .hasMessageContaining("The sender has log 2");
    gate.admitSender(OTHER_IDENTITY, false, LogPosition.EMPTY);
    assertThat(writtenStates).isEmpty();

    gate.admitSender(OTHER_IDENTITY, true, LogPosition.EMPTY);
    assertThat(writtenStates).containsExactly(INITIAL.withIdentity(OTHER_IDENTITY));
  }

  private static void changeState(VoteGate gate, StoredState stored) throws IOException {
    var local = new MemberSummary(0, 1, 0, LogPosition.EMPTY, gate.getState());
    gate.applyTransition(
        new MemberView(1, local, List.of()),
        view -> Optional.of(view.local().gate().withStored(stored)));
  }
}
