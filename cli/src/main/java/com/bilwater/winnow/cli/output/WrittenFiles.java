package com.bilwater.winnow.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.client.download.AtomicFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The files that batches have written to one directory, which are the only ones that a batch
 * deletes. They are those of the manifests, and those of a log that covers a killed batch. A file
 * is recognized by its name, size and modification time, which a rename preserves.
 */
final class WrittenFiles {
  private static final String LOG_NAME = ".winnow-files";

  private final Path logFile;
  private final Map<FileIdentity, String> jobNamesByFile = new HashMap<>();

  private record FileIdentity(String name, String version) {}

  WrittenFiles(Path directory) {
    logFile = directory.resolve(LOG_NAME);
  }

  static String readVersion(Path file) throws IOException {
    BasicFileAttributes attributes =
        Files.readAttributes(file, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    return attributes.size() + "@" + attributes.lastModifiedTime();
  }

  private static FileIdentity readIdentity(Path file) throws IOException {
    String name = String.valueOf(file.getFileName()).replaceFirst("[.]previous$", "");
    return new FileIdentity(name, readVersion(file));
  }

  private static Map<FileIdentity, String> indexFiles(OutputManifest manifest) {
    Map<FileIdentity, String> jobNames = new HashMap<>();
    for (OutputManifest.Entry job : manifest.jobs()) {
      for (OutputManifest.Table table : job.listTables()) {
        if (table.fileVersion() != null) {
          jobNames.put(new FileIdentity(table.file(), table.fileVersion()), job.name());
        }
      }
    }
    return jobNames;
  }

  /** Reads the log, and adds the files of {@code manifest} to it. */
  synchronized void loadFiles(OutputManifest manifest) throws IOException {
    if (Files.exists(logFile)) {
      for (String line : new String(Files.readAllBytes(logFile), UTF_8).split("\n", 0)) {
        String[] fields = line.split("\t", 0);
        if (fields.length == 3) {
          jobNamesByFile.put(new FileIdentity(fields[1], fields[2]), fields[0]);
        }
      }
    }
    jobNamesByFile.putAll(indexFiles(manifest));
    rewriteLog();
  }

  /** Logs a staged file that is about to get {@code fileName}, and returns its version. */
  synchronized String addFile(String jobName, String fileName, Path stagedFile) throws IOException {
    FileIdentity file = new FileIdentity(fileName, readVersion(stagedFile));
    jobNamesByFile.put(file, jobName);
    Files.writeString(
        logFile, formatLine(file, jobName), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    return file.version();
  }

  /** Returns the job for which a batch wrote {@code file}, or null. */
  synchronized @Nullable String findJobName(Path file) throws IOException {
    return Files.isRegularFile(file) ? jobNamesByFile.get(readIdentity(file)) : null;
  }

  /** Returns whether {@code manifest} identifies its files, and none is among {@code files}. */
  static boolean isObsolete(OutputManifest manifest, List<Path> files) throws IOException {
    return !manifest.jobs().isEmpty()
        && manifest.jobs().stream().allMatch(job -> job.tables() != null)
        && Collections.disjoint(indexFiles(manifest).keySet(), readIdentities(files));
  }

  private static Set<FileIdentity> readIdentities(List<Path> files) throws IOException {
    Set<FileIdentity> identities = new HashSet<>();
    for (Path file : files) {
      if (Files.isRegularFile(file)) {
        identities.add(readIdentity(file));
      }
    }
    return identities;
  }

  /** Reduces the log to the files that still exist and that {@code manifest} does not list. */
  synchronized void compactLog(OutputManifest manifest, List<Path> savedFiles) throws IOException {
    List<Path> files = new ArrayList<>(savedFiles);
    jobNamesByFile.keySet().removeAll(indexFiles(manifest).keySet());
    for (FileIdentity identity : jobNamesByFile.keySet()) {
      Path file = logFile.resolveSibling(identity.name());
      files.addAll(List.of(file, BatchDirectory.getRenamedFile(file)));
    }
    jobNamesByFile.keySet().retainAll(readIdentities(files));
    rewriteLog();
  }

  private void rewriteLog() throws IOException {
    if (jobNamesByFile.isEmpty()) {
      Files.deleteIfExists(logFile);
    } else {
      StringBuilder text = new StringBuilder();
      jobNamesByFile.forEach((file, jobName) -> text.append(formatLine(file, jobName)));
      AtomicFile.writeString(logFile, text.toString());
    }
  }

  /** A job name has no control character. */
  private static String formatLine(FileIdentity file, String jobName) {
    return String.join("\t", jobName, file.name(), file.version()) + "\n";
  }
}
