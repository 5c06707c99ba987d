package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.LocalPathConverter;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.client.download.AtomicFile;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.SealHeader;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.listing.Seal;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import com.bilwater.winnow.stores.s3.S3Location;
import com.bilwater.winnow.stores.s3.S3OutputStore;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.RangeChecksum;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code winnow seal}. */
@Command(
    name = "seal",
    description = "Record the version and the parts of a complete export in its _SUCCESS.",
    footer = {
      "%nIt needs no cluster, reads every part once for its checksum, replaces any other content of"
          + " _SUCCESS, and refuses a directory with _temporary."
    })
public final class SealCommand implements Callable<Integer> {
  private static final Pattern SHARD = Pattern.compile("(\\d{1,9})/(\\d{1,9})");

  @Parameters(
      paramLabel = "DIRECTORY",
      description = "The export's directory or s3://BUCKET/PREFIX.")
  private String location;

  @Option(
      names = "--input-version",
      paramLabel = "TOKEN",
      required = true,
      description = "What a job must pass to read this export, such as its date.")
  private String inputVersion;

  @Option(
      names = "--shard",
      paramLabel = "INDEX/COUNT",
      description =
          "For worker:// inputs: this machine's index, from 0, among the machines of the export.")
  private @Nullable String shard;

  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    try {
      SealHeader.validateVersion(inputVersion);
    } catch (WinnowException e) {
      throw new UsageException(e.getReason().message(), e);
    }
    Shard parsedShard = parseShard();
    String directory = resolveDirectory();
    InputStores stores = InputStores.createUnrestricted(System.getenv());
    List<InputFile> parts = stores.listSealedFiles(directory);
    if (parts.isEmpty() && shard == null) {
      throw new WinnowException(
          ErrorCode.INPUT_NOT_FOUND,
          "%s has no files to seal (names that start with _ or . are skipped)"
              .formatted(directory));
    }
    SealHeader header =
        new SealHeader(
            inputVersion,
            parsedShard.index(),
            parsedShard.count(),
            parts.size(),
            parts.stream().mapToLong(InputFile::sizeBytes).sum());
    String markerLocation = directory + SuccessMarker.NAME;
    int[] checksums =
        parts.parallelStream().mapToInt(part -> computeChecksum(stores, part)).toArray();
    String seal = Seal.formatSeal(header, directory, parts, checksums);
    if (directory.startsWith(S3Location.SCHEME)) {
      new S3OutputStore(List.of(S3Location.SCHEME), System.getenv())
          .openObject(markerLocation, () -> {})
          .putObject("text/plain; charset=utf-8", seal);
    } else {
      AtomicFile.writeString(Path.of(markerLocation), seal);
    }
    output.printResult(
        header,
        () ->
            "Sealed %s parts (%s) in %s"
                .formatted(
                    Units.formatCount(parts.size()),
                    Units.formatSize(header.byteCount()),
                    markerLocation));
    return ExitStatus.SUCCESS;
  }

  private static int computeChecksum(InputStores stores, InputFile part) {
    try {
      return RangeChecksum.computeChecksum(stores, part);
    } catch (IOException e) {
      throw InputErrors.createUnreadable(part.location(), e);
    }
  }

  private record Shard(int index, int count) {}

  private Shard parseShard() {
    if (shard == null) {
      return new Shard(0, 0);
    }
    Matcher fields = SHARD.matcher(shard);
    if (!fields.matches()
        || Integer.parseInt(fields.group(1)) >= Integer.parseInt(fields.group(2))) {
      throw new UsageException(
          "--shard is '%s' but must be INDEX/COUNT with an index from 0 to COUNT - 1"
              .formatted(shard));
    }
    return new Shard(Integer.parseInt(fields.group(1)), Integer.parseInt(fields.group(2)));
  }

  /** Returns the directory or prefix with a trailing slash. */
  private String resolveDirectory() {
    if (location.startsWith(S3Location.SCHEME)) {
      return location.replaceFirst("/?$", "/");
    }
    if (location.startsWith(WorkerPartMode.SCHEME)) {
      throw new UsageException(
          "DIRECTORY is %s, but a seal is local; run 'winnow seal %s --shard INDEX/COUNT' on each machine"
              .formatted(location, location.substring(WorkerPartMode.SCHEME.length())));
    }
    Path directory = LocalPathConverter.parsePath("DIRECTORY", location).toAbsolutePath();
    if (!Files.isDirectory(directory)) {
      throw new UsageException(
          "DIRECTORY is %s, which is no directory; for a single file or a glob, seal the directory that has it"
              .formatted(location));
    }
    return directory.toString().replaceFirst("/?$", "/");
  }
}
