package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputSelection;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.LocalInputFiles;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells which output locations the jobs of one command read, or would read once they exist. */
final class JobInputs {
  private final Map<String, Source> sourcesByLocation = new HashMap<>();
  private final List<Reader> readers = new ArrayList<>();

  private record Reader(JobSpec job, boolean sideInput, Source source) {}

  /**
   * An input location.
   *
   * @param aliases the location, and for a local one its forms without symbolic links
   * @param linksByTarget the symbolic links that a listing of the location encounters
   */
  private record Source(Set<String> aliases, Map<Path, List<Path>> linksByTarget) {
    boolean canSelect(String location) {
      if (matchesName(location)) {
        return true;
      }
      if (linksByTarget.isEmpty() || ObjectOutputOption.isObjectLocation(location)) {
        return false;
      }
      Path file = Path.of(location);
      for (Path target = file; target != null; target = target.getParent()) {
        for (Path link : linksByTarget.getOrDefault(target, List.of())) {
          if (matchesName(link.resolve(target.relativize(file)).toString())) {
            return true;
          }
        }
      }
      return false;
    }

    private boolean matchesName(String location) {
      return aliases.stream().anyMatch(alias -> InputSelection.canSelect(alias, location));
    }
  }

  JobInputs(List<JobSpec> jobs) {
    for (JobSpec job : jobs) {
      readers.add(new Reader(job, false, getSource(job.input())));
      if (job.sideInput() != null) {
        readers.add(new Reader(job, true, getSource(job.sideInput())));
      }
    }
  }

  /** Returns the input of a submitted job. A cluster before release 3.0.0 does not report it. */
  static JobInputs createForStatus(JobStatus job) {
    String location = job.inputLocation();
    return new JobInputs(
        location == null
            ? List.of()
            : List.of(JobSpec.builder(job.type(), location).name(job.name()).build()));
  }

  /** The client may run on a worker's machine, so a {@code worker://} path counts as local. */
  private Source getSource(String location) {
    return sourcesByLocation.computeIfAbsent(
        location.replaceFirst("^worker:///", "/"), JobInputs::resolveSource);
  }

  private static Source resolveSource(String location) {
    if (location.contains("://")) {
      return new Source(Set.of(location), Map.of());
    }
    Map<Path, List<Path>> linksByTarget = new HashMap<>();
    try {
      LocalInputFiles.listFiles(
          location,
          Long.MAX_VALUE,
          entry -> {
            if (Files.isSymbolicLink(entry)) {
              linksByTarget.computeIfAbsent(resolveLinks(entry), _ -> new ArrayList<>()).add(entry);
            }
          });
    } catch (WinnowException _) {
      // The job reports an absent or invalid input. Its names are compared all the same.
    }
    return new Source(listAliases(location), linksByTarget);
  }

  /** Returns the names of the directory entry at {@code location}, and of the file behind it. */
  private static Set<String> listAliases(String location) {
    if (ObjectOutputOption.isObjectLocation(location)) {
      return Set.of(location);
    }
    Path path = Path.of(location).toAbsolutePath();
    String suffix = location.endsWith("/") ? "/" : "";
    return Stream.of(path, resolveParent(path), resolveLinks(path))
        .map(alias -> alias + suffix)
        .collect(Collectors.toSet());
  }

  private static Path resolveParent(Path path) {
    Path parent = path.getParent();
    return parent == null ? path : resolveLinks(parent).resolve(path.getFileName()).normalize();
  }

  /** As {@link Path#toRealPath}, for an absolute path that need not exist. */
  private static Path resolveLinks(Path path) {
    try {
      return Files.isSymbolicLink(path) && Files.notExists(path)
          ? resolveLinks(path.resolveSibling(Files.readSymbolicLink(path)))
          : path.toRealPath();
    } catch (IOException _) {
      return resolveParent(path);
    }
  }

  private List<Reader> listReaders(String location) {
    Set<String> aliases = listAliases(location);
    return readers.stream()
        .filter(reader -> aliases.stream().anyMatch(reader.source()::canSelect))
        .toList();
  }

  boolean containsLocation(String location) {
    return !listReaders(location).isEmpty();
  }

  /** Returns {@code files} without the existing ones that a job reads. */
  List<Path> excludeInputs(Collection<Path> files) {
    return files.stream()
        .filter(file -> Files.notExists(file) || !containsLocation(file.toString()))
        .toList();
  }

  /**
   * Throws if a table of {@code writer} would replace or join an input. A job may start from its
   * own earlier result, because it has read that before it writes.
   */
  void requireSeparateOutput(JobSpec writer, String primaryLocation) {
    for (String tableName : ResultFiles.listTableNames(writer)) {
      String location = ResultTable.formatLocation(primaryLocation, tableName);
      requireUnread(location, location.equals(primaryLocation) ? writer : null);
    }
    if (ObjectOutputOption.isObjectLocation(primaryLocation)) {
      // An export deletes the obsolete tables of its key, and knows only its own job's inputs.
      for (String location : ResultFiles.listLocationsOfAllTypes(primaryLocation)) {
        if (listReaders(location).stream().noneMatch(reader -> reader.job().equals(writer))) {
          requireUnread(location, null);
        }
      }
    }
  }

  /** Throws if a job reads {@code location}, except as the side input of {@code allowedReader}. */
  void requireUnread(String location, @Nullable JobSpec allowedReader) {
    for (Reader reader : listReaders(location)) {
      if (!reader.sideInput()) {
        throw new UsageException(
            "Output %s is an input of job '%s', which reads %s; choose another --output"
                .formatted(location, reader.job().name(), reader.job().input()));
      }
      if (!reader.job().equals(allowedReader)) {
        throw new UsageException(
            "Output %s may be replaced before job '%s' has read it as its initial centers; give that job a copy, or choose another --output"
                .formatted(location, reader.job().name()));
      }
    }
  }
}
