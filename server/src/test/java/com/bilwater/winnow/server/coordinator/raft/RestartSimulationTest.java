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

  @ParameterizedTest(name = "memberCount={0}")
  @ValueSource(ints = {3, 5})
  void keepsEveryCommitWhileAMinorityHasOldDisks(int memberCount) {
    int commitCount = 0;
    int resumedCommitCount = 0;
    for (int seed = 0; seed < Integer.getInteger("winnow.raft.seedCount", 200); seed++) {
      var run = new Run(memberCount, seed);
      try {
        IntStream.range(0, STEP_COUNT).forEach(_ -> run.takeStep());
      } catch (AssertionError error) {
        throw new AssertionError("Seed " + seed, error);
      }
      commitCount += run.commitsByLogId.size();
      resumedCommitCount +=
          (int) run.commitsByLogId.keySet().stream().filter(run.parentByLogId::containsKey).count();
    }
    assertThat(commitCount).isGreaterThan(resumedCommitCount);
    assertThat(resumedCommitCount).isGreaterThan(20);
  }

  private static final class Run {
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

    Run(int memberCount, long seed) {
      random = new Random(seed);
      members = new SimulatedMembers(memberCount, seed);
      indexes = IntStream.range(0, memberCount).toArray();
      members.startMembers(Disk.EMPTY, indexes);
      IntStream.of(indexes).forEach(_ -> images.add(new ArrayList<>()));
    }

    void takeStep() {
      int index = random.nextInt(indexes.length);
      int action = random.nextInt(100);
      if (action < 3 || !members.isRunning(index)) {
        restartMember(index);
      } else if (action < 10) {
        members.getMember(index).replies.remove(random.nextInt(indexes.length));
      } else if (action < 60) {
        IntStream.of(drawIndexes(index)).forEach(peer -> members.probePeer(index, peer));
        members.advanceState(index);
      } else if (action < 66) {
        runCommand(index);
      } else if (action < 68) {
        images.get(index).add(members.getMember(index).getDisk());
      } else if (action < 76) {
        electLeader(index);
      } else {
        IntStream.of(indexes)
            .filter(leader -> members.isRunning(leader) && members.getMember(leader).leader)
            .forEach(this::appendAndReplicate);
      }
      oldIndexes.removeIf(old -> members.getGate(old).caughtUp());
    }

    private int[] drawIndexes(int includedIndex) {
      return IntStream.of(indexes)
          .filter(index -> index == includedIndex || random.nextInt(4) > 0)
          .toArray();
    }

    private void restartMember(int index) {
      List<Disk> disks = images.get(index);
      int choice = random.nextInt(6);
      if (choice == 0) {
        disks.add(members.getMember(index).getDisk());
        members.startMembers(Disk.EMPTY, index);
        oldIndexes.remove(index);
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

    private void electLeader(int index) {
      Member candidate = members.getMember(index);
      long term = candidate.getReportedTerm() + 1 + random.nextInt(2);
      List<Integer> voters = members.listVoters(index, term, drawIndexes(index));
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

    private void appendAndReplicate(int leaderIndex) {
      Member leader = members.getMember(leaderIndex);
      List<Entry> log = leader.log.subList(0, leader.log.size() - random.nextInt(4) / 3);
      long holderCount =
          IntStream.of(drawIndexes(leaderIndex))
              .filter(index -> !log.isEmpty() && members.replicateLog(leaderIndex, index, log))
              .count();
      if (holderCount > indexes.length / 2 && log.getLast().term() == leader.term) {
        requireAllCommits(leader);
        commitsByLogId
            .computeIfAbsent(leader.gate.getIdentity().id(), _ -> new HashSet<>())
            .addAll(log.subList(1, log.size()));
        appendEntry(leader);
      }
    }
  }
}
