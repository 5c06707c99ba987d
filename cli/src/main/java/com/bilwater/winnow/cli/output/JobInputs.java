package com.bilwater.winnow.cli.output;

import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.cli.options.ObjectOutputOption;
import com.bilwater.winnow.client.download.InputMatcher;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Tells which output locations the jobs of one command read, or would read once they exist. */
public final class JobInputs {
  private static final int MAX_CONCURRENT_LISTINGS = 8;

  private final List<Reader> readers = new CopyOnWriteArrayList<>();
  private final BiPredicate<InputMatcher, Set<String>> selector;

  /** {@code resultName} names a side input that is an earlier result, and is null for others. */
  private record Reader(
      JobSpec job, String input, @Nullable String resultName, InputMatcher matcher) {
    boolean readsEarlierResult() {
      return resultName != null;
    }
  }

  /** An input that {@code matcherFactory} leaves unresolved is compared by its name alone. */
  public JobInputs(List<JobSpec> jobs, Function<String, InputMatcher> matcherFactory) {
    this(jobs, matcherFactory, InputMatcher::matchesAliases);
  }

  private JobInputs(
      List<JobSpec> jobs,
      Function<String, InputMatcher> matcherFactory,
      BiPredicate<InputMatcher, Set<String>> selector) {
    this.selector = selector;
    Map<String, InputMatcher> matchersByLocation =
        jobs.stream()
            .flatMap(job -> job.listInputLocations().stream())
            .distinct()
            .gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_LISTINGS,
                    location -> Map.entry(location, matcherFactory.apply(location))))
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    for (JobSpec job : jobs) {
      readers.add(
          new Reader(
              job, job.input(), null, Objects.requireNonNull(matchersByLocation.get(job.input()))));
      job.getSideInputs()
          .forEach(
              (name, location) ->
                  readers.add(
                      new Reader(
                          job,
                          location,
                          JobSpec.isEarlierResult(name) ? name : null,
                          Objects.requireNonNull(matchersByLocation.get(location)))));
    }
  }

  /** Returns the input of a submitted job. */
  public static JobInputs createForStatus(JobStatus job) {
    return new JobInputs(
        List.of(
            JobSpec.builder(job.type(), job.inputLocation())
                .name(job.name())
                .sideInputs(job.sideInputLocations())
                .build()),
        InputMatcher::createWithTimeout,
        InputMatcher::canSelect);
  }

  boolean isResolved(JobSpec job) {
    return readers.stream()
        .allMatch(reader -> reader.matcher().isResolved() || !reader.job().equals(job));
  }

  /** Adds the links that a later listing has found. Thread-safe. */
  void addInputs(JobInputs resolvedInputs) {
    readers.addAll(resolvedInputs.readers);
  }

  private List<Reader> listReaders(String location) {
    Set<String> aliases = InputMatcher.listAliases(location);
    return readers.stream().filter(reader -> selector.test(reader.matcher(), aliases)).toList();
  }

  boolean containsLocation(String location) {
    return !listReaders(location).isEmpty();
  }

  /** Returns whether an input selects {@code location}, but not {@code otherLocation}. */
  boolean hasExclusiveReader(String location, String otherLocation) {
    return !listReaders(otherLocation).containsAll(listReaders(location));
  }

  /**
   * Returns whether a job reads {@code location}, except as the earlier result of {@code jobName}.
   */
  boolean hasOtherReader(String location, @Nullable String jobName) {
    return listReaders(location).stream()
        .anyMatch(reader -> !reader.readsEarlierResult() || !reader.job().name().equals(jobName));
  }

  /** Such an earlier result may be the job's own. */
  boolean hasUnresolvedResultInput(JobSpec job) {
    return readers.stream()
        .anyMatch(
            reader ->
                reader.readsEarlierResult()
                    && !reader.matcher().isResolved()
                    && reader.job().equals(job));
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
  public void requireSeparateOutput(JobSpec writer, String primaryLocation) {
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

  /** As {@link #requireSeparateOutput}, for the job of {@link #createForStatus}. */
  public void requireSeparateTables(JobStatus.Result result, String primaryLocation) {
    JobSpec writer = readers.getFirst().job();
    for (JobStatus.Table table : result.tables()) {
      String location = ResultTable.formatLocation(primaryLocation, table.name());
      requireUnread(location, location.equals(primaryLocation) ? writer : null);
    }
  }

  /**
   * Throws if a job reads {@code location}, except as the earlier result of {@code allowedReader}.
   */
  void requireUnread(String location, @Nullable JobSpec allowedReader) {
    for (Reader reader : listReaders(location)) {
      String resultName = reader.resultName();
      if (resultName == null) {
        throw new UsageException(
            "Output %s is an input of job '%s', which reads %s; choose another --output"
                .formatted(location, reader.job().name(), reader.input()));
      }
      if (!reader.job().equals(allowedReader)) {
        throw new UsageException(
            "Output %s may be replaced before job '%s' has read it as its %s; give that job a copy, or choose another --output"
                .formatted(location, reader.job().name(), resultName.replace('_', ' ')));
      }
    }
  }
}
