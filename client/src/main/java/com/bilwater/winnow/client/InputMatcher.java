package com.bilwater.winnow.client;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputSelection;
import com.bilwater.winnow.core.job.LocalInputFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells whether an input reads a file or object, or would read it once it exists. */
public final class InputMatcher {
  private final List<InputSelection> selections;

  /** The symbolic links that a listing of the input encounters. */
  private final Map<Path, List<Path>> linksByTarget = new HashMap<>();

  /** The client may run on a worker's machine, so a {@code worker://} path counts as local. */
  public InputMatcher(String input) {
    String location = input.replaceFirst("^worker:///", "/");
    selections = listAliases(location).stream().map(InputSelection::new).toList();
    if (!isUrl(location)) {
      try {
        LocalInputFiles.listFiles(location, Long.MAX_VALUE, this::recordLink);
      } catch (WinnowException _) {
        // The job reports an absent or invalid input. Its names are compared all the same.
      }
    }
  }

  private static boolean isUrl(String location) {
    return !location.startsWith("/") && location.contains("://");
  }

  private void recordLink(Path entry) {
    if (Files.isSymbolicLink(entry)) {
      linksByTarget.computeIfAbsent(resolveLinks(entry), _ -> new ArrayList<>()).add(entry);
    }
  }

  /** {@code aliases} are those of one location, from {@link #listAliases}. */
  public boolean canSelect(Set<String> aliases) {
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
