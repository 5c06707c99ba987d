package com.bilwater.winnow.cli.options;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Reads a manifest by converting each job's keys to command-line options. */
public final class BatchManifest {
  private static final long MAX_MANIFEST_BYTES = 16 << 20;
  private static final int MAX_JOB_COUNT = 1_000;
  private static final Pattern JOB_NAME =
      Pattern.compile("[^/\\\\._\\p{Cntrl}][^/\\\\\\p{Cntrl}]*");

  /** Leaves room for the suffixes of result files within the usual limit of 255 bytes. */
  private static final int MAX_NAME_BYTES = 200;

  /** Twice the size of the largest options that a cluster accepts. */
  private static final int MAX_EXPANDED_LENGTH = 128 << 10;

  private final JobArguments arguments = new JobArguments();
  private final ObjectOutputOption output = new ObjectOutputOption();
  private final CommandLine parser =
      new CommandLine(arguments).addMixin("output", output).setExpandAtFiles(false);
  private final Path baseDirectory;
  private int expandedLength;

  private BatchManifest(Path baseDirectory) {
    this.baseDirectory = baseDirectory;
  }

  /** Returns the jobs of {@code file}, with inputs resolved against its directory. */
  public static List<JobSpec> readJobs(Path file) throws IOException {
    BatchManifest manifest =
        new BatchManifest(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    List<JobSpec> jobs = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (JsonElement element : readJobArray(file)) {
      try {
        JobSpec job = manifest.parseJob(element);
        if (!names.add(job.name().toLowerCase(Locale.ROOT))) {
          throw new UsageException("name '" + job.name() + "' is used by an earlier job");
        }
        jobs.add(job);
      } catch (UsageException e) {
        throw new UsageException(
            "%s, job %d: %s".formatted(file, jobs.size() + 1, e.getMessage()), e);
      }
    }
    return jobs;
  }

  /** Implements {@link com.bilwater.winnow.protocol.api.ManifestEntryParser} for the HTTP API. */
  public static JobSpec parseEntry(JsonElement entry, Path baseDirectory) {
    return new BatchManifest(baseDirectory).parseJob(entry);
  }

  private static JsonArray readJobArray(Path file) throws IOException {
    if (!Files.exists(file) || Files.size(file) > MAX_MANIFEST_BYTES) {
      throw new UsageException(
          "Manifest " + file + (Files.exists(file) ? " is larger than 16 MiB" : " does not exist"));
    }
    JsonElement document;
    try {
      document =
          ApiJson.GSON.fromJson(new String(Files.readAllBytes(file), UTF_8), JsonElement.class);
    } catch (JsonParseException e) {
      Matcher position =
          Pattern.compile(" at line \\d+ column \\d+").matcher(String.valueOf(e.getMessage()));
      throw new UsageException(
          "Manifest " + file + " is not valid JSON" + (position.find() ? position.group() : ""), e);
    }
    if (!(document instanceof JsonObject object
        && object.size() == 1
        && object.get("jobs") instanceof JsonArray jobs)) {
      throw new UsageException(
          "Manifest " + file + " must be an object whose only key is \"jobs\", an array");
    }
    if (jobs.size() > MAX_JOB_COUNT) {
      throw new UsageException(
          "Manifest %s has %d jobs but the limit is %d"
              .formatted(file, jobs.size(), MAX_JOB_COUNT));
    }
    return jobs;
  }

  private JobSpec parseJob(JsonElement element) {
    if (!(element instanceof JsonObject job)) {
      throw new UsageException("expected an object but found " + element);
    }
    for (String key : List.of("name", "type", "input")) {
      if (!job.has(key) || !job.get(key).isJsonPrimitive()) {
        throw new UsageException("key '" + key + "' is required and must be a string");
      }
    }
    List<String> options = new ArrayList<>();
    expandedLength = 0;
    job.asMap()
        .forEach(
            (key, value) -> {
              String option = "--" + key.replace('_', '-');
              if (key.equals("type")) {
                options.addFirst(value.getAsString());
              } else if (parser.getCommandSpec().optionsMap().containsKey(option)) {
                listValues(value).forEach(text -> options.add(option + "=" + chargeText(text)));
              } else {
                throw new UsageException(
                    "unknown key '%s'; expected one of %s".formatted(key, listKeys()));
              }
            });
    JobSpec spec;
    try {
      parser.parseArgs(options.toArray(String[]::new));
      spec = output.applyTo(arguments.createSpec(baseDirectory));
    } catch (ParameterException | InvalidPathException e) {
      throw new UsageException(String.valueOf(e.getMessage()), e);
    }
    if (!JOB_NAME.matcher(spec.name()).matches()
        || spec.name().getBytes(UTF_8).length > MAX_NAME_BYTES) {
      throw new UsageException(
          "name '"
              + spec.name()
              + "' must be a file name of up to "
              + MAX_NAME_BYTES
              + " bytes of UTF-8 that starts with neither '.' nor '_'");
    }
    return spec;
  }

  /** Limits the options of a job while they are built, because an object repeats its keys. */
  private String chargeText(String text) {
    expandedLength += text.length() + 1;
    if (expandedLength > MAX_EXPANDED_LENGTH) {
      throw new UsageException(
          "the options expand to more than %d characters; shorten them"
              .formatted(MAX_EXPANDED_LENGTH));
    }
    return text;
  }

  private List<String> listKeys() {
    return parser.getCommandSpec().options().stream()
        .map(BatchManifest::getKey)
        .distinct()
        .toList();
  }

  /** Returns the options that a manifest's job can have. */
  public static List<OptionSpec> listOptions() {
    return new BatchManifest(Path.of("")).parser.getCommandSpec().options();
  }

  /** Returns the manifest key of {@code option}. */
  public static String getKey(OptionSpec option) {
    return option.longestName().substring(2).replace('-', '_');
  }

  /** An array repeats its option, an object gives KEY=VALUE pairs, and null omits the option. */
  private static Stream<String> listValues(JsonElement value) {
    return switch (value) {
      case JsonArray array -> array.asList().stream().flatMap(BatchManifest::listValues);
      case JsonObject object ->
          object.entrySet().stream()
              .flatMap(
                  member ->
                      listValues(member.getValue()).map(text -> member.getKey() + "=" + text));
      default -> value.isJsonNull() ? Stream.empty() : Stream.of(value.getAsString());
    };
  }
}
