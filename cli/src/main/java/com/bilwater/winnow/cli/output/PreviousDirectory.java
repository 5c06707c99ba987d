package com.bilwater.winnow.cli.output;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory {@code _previous}, which receives the files that must not stay beside a new result.
 * Nothing in it is overwritten: older files of the same name move to a numbered subdirectory.
 */
final class PreviousDirectory {
  private final Path path;

  PreviousDirectory(Path outputDirectory) {
    path = outputDirectory.resolve("_previous");
  }

  Path getSavedFile(Path file) {
    return path.resolve(file.getFileName());
  }

  /** Moves those of {@code files} that exist, in order. The tables of a result stay together. */
  void saveFiles(List<Path> files) throws IOException {
    saveFiles(files, List.of());
  }

  /** Copies those of {@code files} that are among {@code keptFiles}, and moves the others. */
  synchronized void saveFiles(List<Path> files, List<Path> keptFiles) throws IOException {
    List<Path> existingFiles = files.stream().filter(Files::isRegularFile).toList();
    if (existingFiles.isEmpty()) {
      return;
    }
    Files.createDirectories(path);
    List<Path> olderFiles = listExistingFiles(path, files);
    if (!olderFiles.isEmpty()) {
      int number = 1;
      while (!listExistingFiles(path.resolve(Integer.toString(number)), files).isEmpty()) {
        number++;
      }
      moveFiles(olderFiles, Files.createDirectories(path.resolve(Integer.toString(number))));
    }
    for (Path file : existingFiles) {
      if (keptFiles.contains(file)) {
        Files.copy(
            file,
            getSavedFile(file),
            StandardCopyOption.COPY_ATTRIBUTES,
            LinkOption.NOFOLLOW_LINKS);
      } else {
        Files.move(file, getSavedFile(file));
      }
    }
  }

  private static List<Path> listExistingFiles(Path directory, List<Path> files) {
    return files.stream()
        .map(file -> directory.resolve(file.getFileName()))
        .filter(file -> Files.exists(file, LinkOption.NOFOLLOW_LINKS))
        .toList();
  }

  private static void moveFiles(List<Path> files, Path directory) throws IOException {
    for (Path file : files) {
      Files.move(file, directory.resolve(file.getFileName()));
    }
  }

  /** Returns the saved files and their directories, each directory after its contents. */
  List<Path> listEntries() throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.walk(path, 2)) {
      return entries
          .filter(entry -> isOwnDirectory(Files.isDirectory(entry) ? entry : entry.getParent()))
          .toList()
          .reversed();
    }
  }

  private boolean isOwnDirectory(@Nullable Path directory) {
    return directory != null && path.relativize(directory).toString().matches("\\d*");
  }

  void deleteEmptyDirectories() throws IOException {
    for (Path entry : listEntries()) {
      if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
        // This has no effect on a directory with entries.
        var _ = entry.toFile().delete();
      }
    }
  }
}
