package com.bilwater.winnow.server.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.server.coordinator.raft.SimulatedMembers.Disk;
import com.bilwater.winnow.server.coordinator.raft.SimulatedMembers.Entry;
import com.bilwater.winnow.server.coordinator.raft.SimulatedMembers.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seeded schedules of stale reports, restarts on empty and old directories, and commands. An
 * election and a commit are each one step. No leader may lack a commit, and no logs may diverge.
 */
class RestartSimulationTest {
  private static final int STEP_COUNT = 1_500;
  private static final int SEED_COUNT = Integer.getInteger("winnow.raft.seedCount", 200);

  @ParameterizedTest(name = "memberCount={0}")
  @ValueSource(ints = {3, 5})
  void keepsEveryCommitWhileAMinorityHasOldDisks(int memberCount) {
    int commitCount = 0;
    int resumedCommitCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var run = new Run(memberCount, seed, true);
      run.runSchedule();
      commitCount += run.commitsByLogId.size();
      resumedCommitCount +=
          (int) run.commitsByLogId.keySet().stream().filter(run.parentByLogId::containsKey).count();
    }
    assertThat(commitCount).isGreaterThan(resumedCommitCount);
    assertThat(resumedCommitCount).isGreaterThan(20);
  }

  @ParameterizedTest(name = "memberCount={0}")
  @ValueSource(ints = {3, 5})
  void intactDisksNeverNeedARecovery(int memberCount) {
    IntStream.range(0, SEED_COUNT).forEach(seed -> new Run(memberCount, seed, false).runSchedule());
  }

  @ParameterizedTest(name = "memberCount={0}")
  @ValueSource(ints = {1, 3, 5})
  void aFirstStartNeedsNoOperatorAfterRestartsAtAnyStep(int memberCount) {
    for (int seed = 0; seed < 5 * SEED_COUNT; seed++) {
      new Run(memberCount, seed, false).runFirstStart();
    }
  }

  private static final class Run {
    private final long seed;
    private final boolean diskFaults;
    private final Random random;
    private final SimulatedMembers members;
    private final int[] indexes;
    private final List<List<Disk>> images = new ArrayList<>();

    /** The members that were rolled back and have not caught up. */
    private final Set<Integer> oldIndexes = new HashSet<>();

    private final Map<Long, Set<Entry>> commitsByLogId = new HashMap<>();

    /** The log whose commits a resume must keep, if excluded and old disks were a minority. */
    private final Map<Long, Long> parentByLogId = new HashMap<>();

    private long nextValue = 100;
    private boolean commandsEnabled = true;

    Run(int memberCount, long seed, boolean diskFaults) {
      this.seed = seed;
      this.diskFaults = diskFaults;
      random = new Random(seed);
      members = new SimulatedMembers(memberCount, seed);
      indexes = IntStream.range(0, memberCount).toArray();
      members.startMembers(diskFaults ? Disk.EMPTY : Disk.withEntries(1, 1), indexes);
      IntStream.of(indexes).forEach(_ -> images.add(new ArrayList<>()));
    }

    void runSchedule() {
      try {
        IntStream.range(0, STEP_COUNT).forEach(_ -> takeStep());
        followPrintedRemedies();
      } catch (AssertionError error) {
        throw new AssertionError("Seed " + seed, error);
      }
    }

    void runFirstStart() {
      members.startMembers(Disk.EMPTY, indexes);
      commandsEnabled = false;
      IntStream.range(0, random.nextInt(STEP_COUNT / 4)).forEach(_ -> takeStep());
      members.restartMembers(IntStream.of(indexes).filter(_ -> random.nextInt(4) > 0).toArray());
      members.exchangeReports(indexes);
      int leader =
          members
              .findElectableMember(indexes)
              .orElseThrow(() -> new AssertionError("Seed " + seed));
      assertThat(members.listVoters(leader, Long.MAX_VALUE, indexes))
          .as("the voters of seed %d", seed)
          .hasSize(indexes.length);
      requireAllCommits(members.getMember(leader));
    }

    private void takeStep() {
      int index = random.nextInt(indexes.length);
      int action = random.nextInt(100);
      if (action < 3 || !members.isRunning(index)) {
        restartMember(index);
      } else if (action < 10) {
        members.getMember(index).replies.remove(random.nextInt(indexes.length));
      } else if (action < 60) {
        IntStream.of(drawIndexes(index)).forEach(peer -> members.probePeer(index, peer));
        members.advanceState(index);
      } else if (action < 66 && commandsEnabled) {
        runCommand(index);
      } else if (action < 68) {
        images.get(index).add(members.getMember(index).getDisk());
      } else if (action < 76) {
        long term = members.getMember(index).getReportedTerm() + 1 + random.nextInt(2);
        electLeader(index, term, drawIndexes(index));
      } else {
        IntStream.of(indexes)
            .filter(leader -> members.isRunning(leader) && members.getMember(leader).leader)
            .forEach(
                leader -> appendAndReplicate(leader, random.nextInt(4) / 3, drawIndexes(leader)));
      }
      oldIndexes.removeIf(old -> members.getGate(old).caughtUp());
    }

    /** Without further faults, the printed remedies lead to a commit on every member. */
    private void followPrintedRemedies() {
      for (int attempt = 0; attempt < 2 * indexes.length; attempt++) {
        members.exchangeReports(indexes);
        oldIndexes.removeIf(old -> members.getGate(old).caughtUp());
        Optional<Integer> leader = members.findElectableMember(indexes);
        if (leader.isEmpty()) {
          applyRemedy();
          continue;
        }
        IntStream.of(indexes).forEach(index -> members.getMember(index).leader = false);
        long term =
            IntStream.of(indexes)
                .mapToLong(index -> members.getMember(index).getReportedTerm() + 1)
                .max()
                .orElseThrow();
        electLeader(leader.get(), term, indexes);
        if (appendAndReplicate(leader.get(), 0, indexes) == indexes.length) {
          return;
        }
        replaceExitedMembers();
      }
      throw new AssertionError("No remedy helps: " + members.describeOutage(0));
    }

    private void applyRemedy() {
      int[] running = IntStream.of(indexes).filter(members::isRunning).toArray();
      String message = members.describeOutage(running[0]);
      if (!diskFaults) {
        assertThat(message).doesNotContain("cluster recover");
      }
      if (message.contains("cluster resume --without") || message.contains("cluster recover")) {
        IntStream.of(running).forEach(this::runCommand);
      } else if (running.length < indexes.length) {
        replaceExitedMembers();
      } else {
        assertThat(diskFaults).as(message).isTrue();
        IntStream.of(indexes)
            .filter(index -> members.describeOutage(index).contains("is unrelated"))
            .limit(1)
            .forEach(this::replaceMember);
      }
    }

    private void replaceExitedMembers() {
      IntStream.of(indexes).filter(index -> !members.isRunning(index)).forEach(this::replaceMember);
    }

    private void replaceMember(int index) {
      members.startMembers(Disk.EMPTY, index);
      oldIndexes.remove(index);
    }

    private int[] drawIndexes(int includedIndex) {
      return IntStream.of(indexes)
          .filter(index -> index == includedIndex || random.nextInt(4) > 0)
          .toArray();
    }

    private void restartMember(int index) {
      List<Disk> disks = images.get(index);
      int choice = random.nextInt(6);
      if (!diskFaults) {
        members.restartMembers(index);
      } else if (choice == 0) {
        disks.add(members.getMember(index).getDisk());
        replaceMember(index);
      } else if (choice <= 2
          && !disks.isEmpty()
          && (oldIndexes.contains(index) || oldIndexes.size() < indexes.length / 2)) {
        disks.add(members.getMember(index).getDisk());
        members.startMembers(disks.get(random.nextInt(disks.size())), index);
        oldIndexes.add(index);
      } else {
        members.restartMembers(index);
      }
    }

    private void runCommand(int index) {
      MemberView view = members.createView(index);
      List<Integer> excluded =
          OperatorCommands.findResumableMembers(view).map(view::listOtherIndexes).orElse(List.of());
      if (excluded.isEmpty()) {
        members.acceptLoss(index);
        return;
      }
      IdentitySwitch previous = members.getGate(index).command();
      try {
        members.resumeWithout(index, excluded.toArray(Integer[]::new));
      } catch (WinnowException _) {
        // The reports disagree, or this member is excluded.
        return;
      }
      IdentitySwitch command = members.getGate(index).command();
      if (!command.equals(previous)
          && command.nextIdentity().id() != view.local().getLogId()
          && Stream.concat(excluded.stream(), oldIndexes.stream()).distinct().count()
              <= indexes.length / 2) {
        parentByLogId.put(command.nextIdentity().id(), view.local().getLogId());
      }
    }

    private void electLeader(int index, long term, int[] reachableIndexes) {
      Member candidate = members.getMember(index);
      List<Integer> voters = members.listVoters(index, term, reachableIndexes);
      if (voters.size() <= indexes.length / 2) {
        return;
      }
      for (int voter : voters) {
        members.getMember(voter).term = term;
        members.getMember(voter).leader = voter == index;
      }
      requireAllCommits(candidate);
      appendEntry(candidate);
    }

    private void requireAllCommits(Member leader) {
      for (Long logId = leader.gate.getIdentity().id();
          logId != null;
          logId = parentByLogId.get(logId)) {
        assertThat(leader.log.containsAll(commitsByLogId.getOrDefault(logId, Set.of())))
            .as("the leader has every commit")
            .isTrue();
      }
    }

    private void appendEntry(Member leader) {
      leader.log =
          Stream.concat(leader.log.stream(), Stream.of(new Entry(leader.term, nextValue++)))
              .toList();
    }

    /**
     * Sends all but the last {@code unsentCount} entries, and returns how many members have them.
     */
    private long appendAndReplicate(int leaderIndex, int unsentCount, int[] reachableIndexes) {
      Member leader = members.getMember(leaderIndex);
      List<Entry> log = leader.log.subList(0, leader.log.size() - unsentCount);
      List<Integer> holderIndexes =
          IntStream.of(reachableIndexes)
              .filter(index -> !log.isEmpty() && members.replicateLog(leaderIndex, index, log))
              .boxed()
              .toList();
      long holderCount = holderIndexes.size();
      if (holderCount > indexes.length / 2 && log.getLast().term() == leader.term) {
        holderIndexes.forEach(index -> members.getMember(index).commitIndex = log.size() - 1L);
        requireAllCommits(leader);
        commitsByLogId
            .computeIfAbsent(leader.gate.getIdentity().id(), _ -> new HashSet<>())
            .addAll(log.subList(1, log.size()));
        appendEntry(leader);
      }
      return holderCount;
    }
  }
}
