package com.bilwater.winnow.server.coordinator.raft;

import com.bilwater.winnow.server.node.ConfigurationRejectedException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps a member from contradicting the votes and acknowledgements of its earlier processes. The
 * functions are pure: they read no clock, disk or random source. {@code tools/restart-model} has a
 * model of them.
 *
 * <p>An old disk cannot be recognized from its contents, so a process takes part in nothing until
 * it has floors: the highest term and the most recent entry of a sufficient set of reports.
 * Afterwards it rejects leaders below the term floor, and neither votes nor stands in a term at or
 * below the term floor or for a log below the entry floor. {@link IncarnationTracker} covers
 * quorums that were still forming. Three sets are sufficient:
 *
 * <ol>
 *   <li>n/2 + 1 caught-up peers. Any quorum that included this member included one of them.
 *   <li>All members, if every directory is complete and has one identity. Any quorum includes a
 *       member whose disk is not old.
 *   <li>The participants of an {@link IdentitySwitch}, once all of them have switched.
 * </ol>
 *
 * <p>Without the third, no commit is lost while at most a minority has old disks, however many are
 * empty or absent.
 *
 * <p>A switch has two phases, so that a crash cannot split its participants. Each stores the next
 * identity, and uses it once all have reported it or a peer uses it. Every other directory is then
 * foreign, and so are older images of the participants' own. A member also follows a peer that
 * completes a switch which a later one has replaced.
 *
 * <p>A first start is a switch of all members, which makes their directories complete. So every
 * directory is complete before the first election, and no later restart needs an operator.
 */
final class RestartProtocol {
  private RestartProtocol() {}

  /**
   * Returns the local member's next state. The caller makes its {@link StoredState} durable before
   * it uses or reports the state.
   *
   * @param flushedEntry the last entry of the local log that is on disk
   * @param commitIndex an index up to which the local log is known to be committed
   * @throws IllegalStateException if a majority has another log
   * @throws ConfigurationRejectedException if a restored backup would replace a peer's log
   */
  static GateState advanceState(MemberView previous, LogPosition flushedEntry, long commitIndex) {
    MemberView view =
        previous.withGate(previous.local().gate().withProcessIds(previous.getProcessIds()));
    view = view.withGate(updateCommand(view));
    view = view.withGate(switchIdentity(view));
    if (view.local().gate().getIdentity().restoring()) {
      return restoreBackup(view);
    }
    requireNoForeignMajority(view);
    GateState state = view.local().gate();
    // Until a command has committed, a leader may truncate the log to its entry 0.
    if (flushedEntry.hasCommands() && commitIndex > 0) {
      state = state.withStored(state.stored().withFirstStart(false));
    }
    if (state.caughtUp()) {
      return state;
    }
    Optional<List<MemberSummary>> reports = findSufficientReports(view);
    if (reports.isPresent()) {
      state = takeFloors(state, reports.get());
    } else if (view.findAllMembers().filter(RestartProtocol::isFirstStart).isPresent()) {
      List<MemberSummary> members = view.listMembers();
      return beginSwitch(view, members, new LogIdentity(deriveLogId(members), 0, false), true);
    }
    return state.hasFloor() && flushedEntry.compareTo(state.getEntryFloor()) >= 0
        ? state.markCaughtUp()
        : state;
  }

  /** Returns the state in which the local member, one of {@code participants}, begins a switch. */
  static GateState beginSwitch(
      MemberView view, List<MemberSummary> participants, LogIdentity nextIdentity) {
    return beginSwitch(view, participants, nextIdentity, false);
  }

  private static GateState beginSwitch(
      MemberView view,
      List<MemberSummary> participants,
      LogIdentity nextIdentity,
      boolean firstStart) {
    GateState state = view.local().gate();
    IdentitySwitch active = state.getActiveCommand();
    List<Integer> indexes = participants.stream().map(MemberSummary::memberIndex).toList();
    // A repeated command must not replace an identity to which a peer may be switching.
    if (active != null && active.listMemberIndexes().equals(indexes) && !active.isObsolete(view)) {
      return state;
    }
    int latestSequence = streamCommands(view).mapToInt(IdentitySwitch::sequence).max().orElse(0);
    return adoptCommand(
        state,
        new IdentitySwitch(
            latestSequence + 1,
            nextIdentity,
            participants.stream().map(IdentitySwitch.Participant::fromSummary).toList(),
            firstStart,
            false));
  }

  private static Stream<IdentitySwitch> streamCommands(MemberView view) {
    return view.listMembers().stream()
        .flatMap(member -> Stream.ofNullable(member.gate().command()));
  }

  /** Cancels an obsolete command, and begins phase 1 of a later one that names this process. */
  private static GateState updateCommand(MemberView view) {
    GateState state = view.local().gate();
    IdentitySwitch own = state.command();
    Optional<IdentitySwitch> later =
        streamCommands(view)
            .filter(command -> own == null || IdentitySwitch.ORDER.compare(command, own) > 0)
            .filter(command -> !command.cancelled() && !command.isObsolete(view))
            .filter(command -> command.listMemberIndexes().contains(view.local().memberIndex()))
            .max(IdentitySwitch.ORDER);
    if (later.isPresent()) {
      return adoptCommand(state, later.get());
    }
    return own != null && own.isObsolete(view) ? state.withCommand(own.markCancelled()) : state;
  }

  private static GateState adoptCommand(GateState state, IdentitySwitch command) {
    StoredState stored = state.stored().withNextIdentity(command.nextIdentity());
    return state
        .withCommand(command)
        .withStored(command.firstStart() ? stored.withFirstStart(true) : stored);
  }

  /** Phase 2. A peer's use of the identity shows that all participants completed phase 1. */
  private static GateState switchIdentity(MemberView view) {
    GateState state = view.local().gate();
    LogIdentity next = state.stored().nextIdentity();
    if (next == null) {
      return state;
    }
    boolean prepared =
        findParticipants(view)
            .filter(members -> members.stream().allMatch(member -> member.isSwitchingTo(next.id())))
            .isPresent();
    if (prepared || isUsed(view, next)) {
      return state.bindIdentity(next);
    }
    return state.stored().listPendingIdentities().reversed().stream()
        .filter(replaced -> isUsed(view, replaced))
        .findFirst()
        .map(replaced -> state.withStored(state.stored().withReplacedIdentity(replaced)))
        .orElse(state);
  }

  private static boolean isUsed(MemberView view, LogIdentity identity) {
    return view.listMembers().stream().anyMatch(member -> member.getLogId() == identity.id());
  }

  private static Optional<List<MemberSummary>> findParticipants(MemberView view) {
    return Optional.ofNullable(view.local().gate().getActiveCommand())
        .flatMap(command -> view.findConcurrentMembers(command.listMemberIndexes()));
  }

  /** Accepts the loss of the entries after a backup, once no peer is known to have them. */
  private static GateState restoreBackup(MemberView view) {
    for (MemberSummary peer : view.listMembers()) {
      if (!peer.lastEntry().equals(LogPosition.EMPTY)
          && !peer.lastEntry().equals(view.local().lastEntry())) {
        throw new ConfigurationRejectedException(
            ("The backup was not restored, because %s has a log. Stop every coordinator, move all"
                    + " their data directories away, and use --restore again")
                .formatted(RaftConfiguration.getNodeId(peer.memberIndex())));
      }
    }
    return view.findAllMembers()
        .map(
            members ->
                beginSwitch(view, members, LogIdentity.createRecovered(deriveLogId(members))))
        .orElse(view.local().gate());
  }

  /** The process ids are random, and members that begin the same switch derive the same sum. */
  private static long deriveLogId(List<MemberSummary> members) {
    return members.stream().mapToLong(MemberSummary::processId).sum();
  }

  /** Returns whether none of {@code members}, which are all members, has or awaits a command. */
  static boolean isFirstStart(List<MemberSummary> members) {
    return members.stream()
        .noneMatch(
            member ->
                member.lastEntry().hasCommands()
                    || member.gate().getEntryFloor().hasCommands()
                    || member.gate().getIdentity().restoring());
  }

  private static void requireNoForeignMajority(MemberView view) {
    MemberSummary local = view.local();
    Optional<List<MemberSummary>> majority =
        view.findMajorityLog(
            view.listDirectPeers().stream()
                .filter(peer -> peer.isForeignTo(local) && !peer.isSwitchingTo(local.getLogId()))
                .toList());
    if (majority.isPresent()) {
      // A restart can help, because the disks of the others may be mounted later.
      throw new IllegalStateException(OutageDiagnosis.describeForeignLogs(local, majority.get()));
    }
  }

  private static Optional<List<MemberSummary>> findSufficientReports(MemberView view) {
    return findCaughtUpPeers(view)
        .or(() -> view.findAllMembers().filter(RestartProtocol::permitsRestart))
        .or(() -> findSwitchedParticipants(view));
  }

  private static Optional<List<MemberSummary>> findCaughtUpPeers(MemberView view) {
    MemberSummary local = view.local();
    return view.findMajorityLog(
        view.listDirectPeers().stream()
            .filter(peer -> peer.gate().caughtUp())
            .filter(peer -> peer.getLogId() == local.getLogId() || !local.isIdentityFixed())
            .toList());
  }

  /** Returns whether {@code members}, which are all members, suffice without an operator. */
  static boolean permitsRestart(List<MemberSummary> members) {
    long logId = members.getFirst().getLogId();
    return members.stream()
        .allMatch(
            member ->
                member.isComplete()
                    && member.getLogId() == logId
                    && member.gate().stored().omittedIndex() == null);
  }

  private static Optional<List<MemberSummary>> findSwitchedParticipants(MemberView view) {
    return findParticipants(view)
        .filter(
            members -> {
              long logId =
                  Objects.requireNonNull(view.local().gate().command()).nextIdentity().id();
              return members.stream().allMatch(member -> member.getLogId() == logId);
            });
  }

  private static GateState takeFloors(GateState state, List<MemberSummary> reports) {
    MemberSummary holder = MemberView.getMostRecent(reports);
    var floor = new GateState.Floor(holder.lastEntry(), holder.memberIndex());
    if (state.hasFloor()) {
      // Every sufficient set gives a valid floor, so the lowest is kept. An earlier one may name an
      // entry that was never flushed, and later ones would recede while the leader appends.
      return floor.entry().compareTo(state.getEntryFloor()) < 0 ? state.withFloor(floor) : state;
    }
    long term = reports.stream().mapToLong(MemberSummary::term).max().orElseThrow();
    GateState next =
        state.withFloor(floor).withStored(state.stored().confirmIdentity().raiseTermFloor(term));
    // Floors are valid for one log only.
    return next.bindIdentity(holder.gate().getIdentity());
  }
}
