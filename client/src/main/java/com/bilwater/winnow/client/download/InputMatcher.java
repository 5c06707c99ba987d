package com.bilwater.winnow.client.download;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.FileLookup;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.InputReport;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.stores.listing.InputSelection;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells whether an input reads a file or object, or would read it once it exists. */
public final class InputMatcher {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration REPEATED_STALL_TIMEOUT = Duration.ofSeconds(1);

  private final String input;
  private final List<InputSelection> selections;

  /** False if the input's file system failed or did not respond, so that its links are unknown. */
  private final boolean resolved;

  /** The symbolic links that a listing of the input encounters. */
  private final Map<Path, List<Path>> linksByTarget = new HashMap<>();

  /** When the newest link was created that leads to the input or to one of its parts. */
  private long newestLinkMillis = Long.MIN_VALUE;

  /** The client may run on a worker's machine, so a {@code worker://} path counts as local. */
  public InputMatcher(String input) {
    this(input, true);
  }

  private InputMatcher(String input, boolean resolved) {
    this.input = input;
    String location = input.replaceFirst("^worker:///", "/");
    Set<String> aliases = resolved ? listAliases(location) : Set.of(location);
    selections = aliases.stream().map(InputSelection::new).toList();
    this.resolved = resolved && (isUrl(location) || recordLinks(location));
  }

  /** Returns false after an I/O error, such as EIO or ESTALE. */
  private boolean recordLinks(String location) {
    try {
      recordLinkTimes(Path.of(location).toAbsolutePath(), new HashSet<>());
      LocalInputFiles.listFiles(location, Long.MAX_VALUE, this::recordLink);
      return true;
    } catch (WinnowException e) {
      // The job reports an absent, denied or invalid input. Its names are compared all the same.
      return switch (e.getCause()) {
        case NoSuchFileException _, AccessDeniedException _ -> true;
        case IOException _, DirectoryIteratorException _ -> false;
        case null, default -> true;
      };
    }
  }

  /** Returns a matcher that compares only names, which suffices for S3 objects. */
  public static InputMatcher createUnresolved(String input) {
    return new InputMatcher(input, false);
  }

  /** Returns an unresolved matcher if the input's file system does not respond. */
  public static InputMatcher createWithTimeout(String input) {
    return createWithTimeout(input, STALL_TIMEOUT, () -> new InputMatcher(input));
  }

  /** As {@link #createWithTimeout}, with a shorter timeout once an input has not responded. */
  public static Function<String, InputMatcher> createFactory() {
    return createFactory(
        (input, timeout) -> createWithTimeout(input, timeout, () -> new InputMatcher(input)));
  }

  static Function<String, InputMatcher> createFactory(
      BiFunction<String, Duration, InputMatcher> resolver) {
    AtomicBoolean stalled = new AtomicBoolean();
    return input -> {
      InputMatcher matcher =
          resolver.apply(input, stalled.get() ? REPEATED_STALL_TIMEOUT : STALL_TIMEOUT);
      stalled.compareAndSet(false, !matcher.resolved);
      return matcher;
    };
  }

  /** Abandons {@code resolver} once it has begun no lookup for {@code stallTimeout}. */
  static InputMatcher createWithTimeout(
      String input, Duration stallTimeout, Supplier<InputMatcher> resolver) {
    AtomicLong lookupCount = new AtomicLong();
    CompletableFuture<InputMatcher> result =
        CompletableFuture.supplyAsync(
            () -> ScopedValue.where(FileLookup.LOOKUP_COUNT, lookupCount).call(resolver::get),
            Thread.ofPlatform().daemon().name("input-matcher")::start);
    while (true) {
      long previousCount = lookupCount.get();
      try {
        return result.get(stallTimeout.toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException _) {
        if (lookupCount.get() == previousCount) {
          return createUnresolved(input);
        }
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : new CompletionException(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new WinnowException(
            ErrorCode.CANCELLED, "The listing of " + input + " was interrupted", e);
      }
    }
  }

  private static boolean isUrl(String location) {
    return !location.startsWith("/") && location.contains("://");
  }

  private void recordLink(Path entry) {
    if (Files.isSymbolicLink(entry)) {
      linksByTarget.computeIfAbsent(resolveLinks(entry), _ -> new ArrayList<>()).add(entry);
      recordLinkTimes(entry, new HashSet<>());
    }
  }

  /** Visits the links among the ancestors of {@code path}, and among those of their targets. */
  private void recordLinkTimes(Path path, Set<Path> visitedLinks) {
    for (Path entry = path; entry != null; entry = entry.getParent()) {
      if (Files.isSymbolicLink(entry) && visitedLinks.add(resolveParent(entry))) {
        try {
          newestLinkMillis =
              Math.max(
                  newestLinkMillis,
                  Files.getLastModifiedTime(entry, LinkOption.NOFOLLOW_LINKS).toMillis());
          recordLinkTimes(entry.resolveSibling(Files.readSymbolicLink(entry)), visitedLinks);
        } catch (IOException _) {
          // The link is being replaced.
          newestLinkMillis = Long.MAX_VALUE;
        }
      }
    }
  }

  /**
   * {@code aliases} are those of one location, from {@link #listAliases}. Throws {@code
   * INPUT_UNRESPONSIVE} for an existing file to which an unknown link of the input may lead.
   */
  public boolean canSelect(Set<String> aliases) {
    if (matchesAliases(aliases)) {
      return true;
    }
    for (String alias : aliases) {
      if (!resolved && !isUrl(alias) && Files.isRegularFile(Path.of(alias))) {
        throw new WinnowException(
            ErrorCode.INPUT_UNRESPONSIVE,
            "The file system of input %s fails or does not respond, and its links may lead to %s; check its mount, or choose an output that does not exist"
                .formatted(input, alias));
      }
    }
    return false;
  }

  /**
   * Throws {@code INVALID_PARAMETER} if an input of {@code job} selects one of {@code outputFiles},
   * or if its main input may have done so through a link that was replaced since. Where one of them
   * is the {@code primary} table, an earlier result is not checked.
   */
  public static void requireOutsideInput(JobStatus job, List<Path> outputFiles, boolean primary)
      throws IOException {
    for (String input :
        JobSpec.listProtectedLocations(job.inputLocation(), job.sideInputLocations(), primary)) {
      InputMatcher matcher = createWithTimeout(input);
      for (Path file : outputFiles) {
        if (matcher.canSelect(listAliases(file.toString()))) {
          throw new WinnowException(
              ErrorCode.INVALID_PARAMETER,
              "%s is an input of job %s, which reads %s; choose another output file"
                  .formatted(file, job.id(), input));
        }
        if (input.equals(job.inputLocation())) {
          matcher.requireNoFormerTarget(job, file);
        }
      }
    }
  }

  /** The cluster records no link targets, so any file of a possible age and size counts. */
  private void requireNoFormerTarget(JobStatus job, Path file) throws IOException {
    InputReport report = job.input();
    long startMillis = job.submittedAtMillis() + Math.round(1000 * job.inputWaitSeconds());
    if (report == null || newestLinkMillis < startMillis || !Files.isRegularFile(file)) {
      return;
    }
    long size = Files.size(file);
    if ((report.fileCount() == 1 ? size == report.byteCount() : size <= report.byteCount())
        && Files.getLastModifiedTime(file).toMillis() <= job.getEndMillis()) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "%s may have been an input of job %s, because a link of %s was replaced after that job started; choose another output, or delete the file"
              .formatted(file, job.id(), input));
    }
  }

  public boolean isResolved() {
    return resolved;
  }

  /** As {@link #canSelect}, but ignores unknown links. */
  public boolean matchesAliases(Set<String> aliases) {
    return aliases.stream().anyMatch(alias -> matchesName(alias) || matchesLink(alias));
  }

  private boolean matchesLink(String location) {
    if (linksByTarget.isEmpty() || isUrl(location)) {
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
    return selections.stream().anyMatch(selection -> selection.canSelect(location));
  }

  /** Returns the names of the directory entry at {@code location}, and of the file behind it. */
  public static Set<String> listAliases(String location) {
    if (isUrl(location)) {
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
}
