package com.bilwater.winnow.simulation.disk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A directory. Unsynced changes of different names reach the medium independently of each other.
 */
final class DirectoryInode extends Inode {
  /** A creation, deletion or rename. A rename is atomic, also between two directories. */
  static final class Change {
    /** The previous changes of the same names, which reach the medium no later than this one. */
    private final List<Change> prerequisites = new ArrayList<>(1);

    private boolean durable;
    private boolean drawn;

    private void markDurable() {
      List<Change> changes = new ArrayList<>(List.of(this));
      while (!changes.isEmpty()) {
        Change change = changes.removeLast();
        change.durable = true;
        changes.addAll(change.prerequisites);
        change.prerequisites.clear();
      }
    }
  }

  /** The effect of a change on one name; a null inode removes it. */
  private record Update(Change change, String name, @Nullable Inode inode) {
    void applyTo(Map<String, Inode> entries) {
      if (inode == null) {
        entries.remove(name);
      } else {
        entries.put(name, inode);
      }
    }
  }

  private final Map<String, Inode> entries = new LinkedHashMap<>();
  private final Map<String, Inode> durableEntries = new LinkedHashMap<>();
  private final List<Update> unsyncedUpdates = new ArrayList<>();
  private final Map<String, Change> lastChangesByName = new HashMap<>();

  DirectoryInode(long number, long modifiedMillis) {
    super(number, modifiedMillis);
  }

  Map<String, Inode> getEntries() {
    return entries;
  }

  void updateEntry(Change change, String name, @Nullable Inode inode) {
    Update update = new Update(change, name, inode);
    update.applyTo(entries);
    unsyncedUpdates.add(update);
    Change previous = lastChangesByName.put(name, change);
    if (previous != null) {
      change.prerequisites.add(previous);
    }
  }

  @Override
  long getSize() {
    return FileInode.PAGE_BYTES;
  }

  @Override
  long syncChanges() {
    unsyncedUpdates.forEach(update -> update.change().markDurable());
    writeDurableUpdates();
    return FileInode.PAGE_BYTES;
  }

  @Override
  void failSync() {}

  /** Decides which changes survive. It precedes {@link #losePower} on all directories. */
  void drawSurvivingChanges(RandomGenerator random, double survivalProbability) {
    for (Update update : unsyncedUpdates) {
      Change change = update.change();
      if (!change.drawn && random.nextDouble() < survivalProbability) {
        change.markDurable();
      }
      change.drawn = true;
    }
  }

  @Override
  void losePower(RandomGenerator random, double survivalProbability) {
    writeDurableUpdates();
    entries.clear();
    entries.putAll(durableEntries);
  }

  private void writeDurableUpdates() {
    for (Update update : unsyncedUpdates) {
      if (update.change().durable) {
        update.applyTo(durableEntries);
      }
    }
    unsyncedUpdates.clear();
    lastChangesByName.clear();
  }
}
