package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * One part of an input.
 *
 * @param holders for a part on the workers' own disks, the workers that have a copy; otherwise none
 * @param file with several holders, its version joins the version of each copy in their order. One
 *     string takes a fraction of the heap of a list, and a listing has up to 100,000 parts.
 * @param sealedChecksum its CRC-32C according to a seal, or {@link MarkerIdentity#NO_CHECKSUM}
 */
record SourcePart(InputFile file, List<WorkerState> holders, long sealedChecksum) {
  private static final String VERSION_SEPARATOR = ",";

  SourcePart(InputFile file, List<WorkerState> holders) {
    this(file, holders, MarkerIdentity.NO_CHECKSUM);
  }

  boolean isChecksummed() {
    return sealedChecksum != MarkerIdentity.NO_CHECKSUM;
  }

  /** Returns the file with the version that {@code worker} must find when it reads the part. */
  InputFile getFile(WorkerState worker) {
    return holders.size() < 2 ? file : withVersion(getVersions().get(holders.indexOf(worker)));
  }

  /** Passes each holder and its {@link #getFile} to {@code visitor}. */
  void visitCopies(BiConsumer<WorkerState, InputFile> visitor) {
    List<String> versions = holders.size() < 2 ? List.of(file.version()) : getVersions();
    for (int index = 0; index < holders.size(); index++) {
      visitor.accept(holders.get(index), withVersion(versions.get(index)));
    }
  }

  /** A version includes the inode, so equal versions on one host are the same file. */
  int countDistinctCopies() {
    Set<Map.Entry<String, String>> copies = new HashSet<>();
    visitCopies(
        (holder, copy) -> copies.add(Map.entry(holder.getInfo().getHostName(), copy.version())));
    return copies.size();
  }

  /** Returns the copies that can be read, those of healthy workers first. */
  List<TaskWork.PartCopy> listResponsiveCopies() {
    return holders.stream()
        .filter(WorkerState::isResponsive)
        .sorted(Comparator.comparing(WorkerState::getHealth))
        .map(holder -> new TaskWork.PartCopy(holder.getInfo().address(), getFile(holder).version()))
        .toList();
  }

  /** Adds a copy. Holders stay in index order, so parts with the same holders have equal lists. */
  SourcePart addCopy(WorkerState worker, String version) {
    String versions = file.version() + VERSION_SEPARATOR;
    int index = 0;
    int offset = 0;
    for (; index < holders.size() && holders.get(index).index < worker.index; index++) {
      offset = versions.indexOf(VERSION_SEPARATOR, offset) + 1;
    }
    List<WorkerState> newHolders = new ArrayList<>(holders);
    newHolders.add(index, worker);
    StringBuilder joined = new StringBuilder(versions).insert(offset, version + VERSION_SEPARATOR);
    return new SourcePart(
        withVersion(joined.substring(0, joined.length() - 1)),
        List.copyOf(newHolders),
        sealedChecksum);
  }

  SourcePart removeCopy(WorkerState worker) {
    int index = holders.indexOf(worker);
    List<WorkerState> newHolders = new ArrayList<>(holders);
    List<String> versions = getVersions();
    newHolders.remove(index);
    versions.remove(index);
    return createPart(newHolders, versions);
  }

  /** Returns this part with only the copy of {@code holder}. */
  SourcePart retainCopy(WorkerState holder) {
    return new SourcePart(getFile(holder), List.of(holder), sealedChecksum);
  }

  SourcePart removeChangeTimes() {
    return new SourcePart(ChangeTimes.removeFromVersion(file), holders, sealedChecksum);
  }

  private SourcePart createPart(List<WorkerState> newHolders, List<String> versions) {
    return new SourcePart(
        withVersion(String.join(VERSION_SEPARATOR, versions)),
        List.copyOf(newHolders),
        sealedChecksum);
  }

  private List<String> getVersions() {
    return new ArrayList<>(List.of(file.version().split(VERSION_SEPARATOR, -1)));
  }

  private InputFile withVersion(String version) {
    return new InputFile(file.location(), file.sizeBytes(), version);
  }
}
