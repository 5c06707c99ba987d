package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.JobSpecBuilder;
import com.bilwater.winnow.generator.Dataset;
import com.bilwater.winnow.generator.DatasetWriter;
import com.bilwater.winnow.generator.GraphDataset;
import com.bilwater.winnow.generator.GraphSpec;
import com.bilwater.winnow.generator.PartSelection;
import com.bilwater.winnow.generator.PointDataset;
import com.bilwater.winnow.generator.PointSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Jobs with side inputs, extra tables, pair statistics, table snapshots and mixed priorities. */
final class OptionCatalog {
  private static final int PRIORITY_COUNT = 3;
  private static final int CENTER_COUNT = 40;
  private static final int CANDIDATE_COUNT = 400;

  private final long seed;
  private final double scale;
  private final Path directory;
  private final List<JobSpec> jobs = new ArrayList<>();

  OptionCatalog(long seed, double scale, Path directory) {
    this.seed = seed;
    this.scale = scale;
    this.directory = directory;
  }

  /** Writes the inputs. No two jobs share a file, because a new link changes its change time. */
  List<JobSpec> writeInputs() throws IOException {
    for (String type : List.of("msf", "matching")) {
      String tableFlag = type.equals("msf") ? "list_components" : "list_unmatched";
      draftGraphJob(type, "names", GraphSpec.Ids.NAMES).setParameter(tableFlag, true).addJob();
      draftGraphJob(type, "median", GraphSpec.Ids.SPARSE)
          .setParameter("pair_weight", "median")
          .setParameter("direction_weight", "max")
          .addJob();
      draftGraphJob(type, "previous", GraphSpec.Ids.DENSE).addPreviousEdges().addJob();
      draftGraphJob(type, "previous-mean", GraphSpec.Ids.IPV4)
          .addPreviousEdges()
          .setParameter("pair_weight", "mean")
          .addJob();
      draftGraphJob(type, "where", GraphSpec.Ids.DENSE)
          .setConditions("weight >= 2", "source != 7")
          .addJob();
      addTableJobs(type);
    }
    draftGraphJob("matching", "different", GraphSpec.Ids.DENSE)
        .addVertexTable()
        .setParameter("list_unmatched", true)
        .addJob();
    draftGraphJob("matching", "different-previous", GraphSpec.Ids.NAMES)
        .addVertexTable()
        .addPreviousEdges()
        .addJob();
    draftGraphJob("matching", "more-pairs", GraphSpec.Ids.SPARSE)
        .setParameter("maximize_pairs", true)
        .addJob();
    draftPointJob("plain").addJob();
    draftPointJob("assignments").setParameter("list_assignments", true).addJob();
    draftPointJob("candidates").addSites("candidates", CANDIDATE_COUNT).addJob();
    draftPointJob("previous").addSites("previous", CENTER_COUNT).addJob();
    draftPointJob("capacities")
        .addSites("candidates", CANDIDATE_COUNT)
        .addSites("previous", CENTER_COUNT)
        .setParameter("max_load", 2 * scaleCount(2e7) / CENTER_COUNT)
        .addJob();
    return jobs;
  }

  private Dataset createGraph(long graphSeed, GraphSpec.Ids ids) {
    return new GraphDataset(
        new GraphSpec(
            graphSeed,
            scaleCount(4e7),
            scaleCount(1e6),
            GraphSpec.Topology.CITIES,
            GraphSpec.Weights.LATENCY,
            ids,
            0.05,
            new GraphSpec.ProbeLog(3, false, 0)));
  }

  private JobDraft draftGraphJob(String type, String name, GraphSpec.Ids ids) throws IOException {
    return new JobDraft(type, name, createGraph(seed, ids));
  }

  private JobDraft draftPointJob(String name) throws IOException {
    PointSpec points =
        new PointSpec(seed, scaleCount(2e7), 2, true, PointSpec.Distribution.CITIES, 100, 0, 10);
    return new JobDraft("kmeans", name, new PointDataset(points)).setParameter("k", CENTER_COUNT);
  }

  /** Adds a job on a CSV file, and one on each table format whose snapshot selects those rows. */
  private void addTableJobs(String type) throws IOException {
    draftGraphJob(type, "probes", GraphSpec.Ids.DENSE).addJob();
    for (TableWriter.Format format : TableWriter.Format.values()) {
      String name =
          type + "-probes" + ExpectedResults.ALIAS_INFIX + format.name().toLowerCase(Locale.ROOT);
      TableWriter table = new TableWriter(directory.resolve(name));
      List<String> conditions =
          table.writeTable(
              format,
              createGraph(seed, GraphSpec.Ids.DENSE),
              createGraph(~seed, GraphSpec.Ids.SPARSE));
      addJob(
          JobSpec.builder(type, directory.resolve(name).toString())
              .name(name)
              .inputOptions(InputOptions.builder().where(conditions).build()));
    }
  }

  private void addJob(JobSpecBuilder builder) {
    jobs.add(
        builder
            .seed(seed)
            .priority(jobs.size() % PRIORITY_COUNT)
            .inputReplicas(jobs.size() % 5 == 4 ? 3 : null)
            .build());
  }

  private long scaleCount(double count) {
    return Math.max(2 * CANDIDATE_COUNT, Math.round(count * scale));
  }

  /** A job on a CSV file, from whose rows its side inputs are derived. */
  private final class JobDraft {
    private final String name;
    private final boolean forest;
    private final Path inputFile;
    private final JobSpecBuilder builder;

    JobDraft(String type, String suffix, Dataset dataset) throws IOException {
      name = type + "-" + suffix;
      forest = type.equals("msf");
      inputFile = directory.resolve(name + ".csv");
      new DatasetWriter(PartSelection.ALL).writeDataset(dataset, inputFile, 0);
      builder = JobSpec.builder(type, inputFile.toString()).name(name);
    }

    JobDraft setParameter(String key, Object value) {
      builder.parameter(key, value);
      return this;
    }

    JobDraft setConditions(String... conditions) {
      builder.inputOptions(InputOptions.builder().where(List.of(conditions)).build());
      return this;
    }

    /** Adds a forest or a matching that is greedy in the order of the rows. */
    JobDraft addPreviousEdges() throws IOException {
      Set<String> vertices = new HashSet<>();
      List<String> lines = new ArrayList<>(List.of("source,target"));
      visitRows(
          row -> {
            int knownCount =
                (vertices.contains(row[0]) ? 1 : 0) + (vertices.contains(row[1]) ? 1 : 0);
            if (!row[0].equals(row[1]) && knownCount <= (forest ? 1 : 0)) {
              vertices.addAll(List.of(row[0], row[1]));
              lines.add(row[0] + "," + row[1]);
            }
          });
      return addSideInput("previous", lines);
    }

    JobDraft addVertexTable() throws IOException {
      Set<String> vertices = new LinkedHashSet<>();
      visitRows(row -> vertices.addAll(List.of(row[0], row[1])));
      Random random = new Random(seed);
      List<String> lines = new ArrayList<>(List.of("id,city,provider"));
      for (String vertex : vertices) {
        lines.add("%s,city-%d,provider-%d".formatted(vertex, random.nextInt(9), random.nextInt(4)));
      }
      return addSideInput("vertex_table", lines).setParameter("different", "city,provider");
    }

    /** Adds the first {@code siteCount} points as the side input {@code key}. */
    JobDraft addSites(String key, int siteCount) throws IOException {
      List<String> lines = new ArrayList<>();
      try (Stream<String> rows = Files.lines(inputFile)) {
        rows.limit(siteCount + 1L)
            .forEach(
                row -> lines.add((lines.isEmpty() ? "id" : "site-" + lines.size()) + "," + row));
      }
      return addSideInput(key, lines);
    }

    private void visitRows(Consumer<String[]> visitor) throws IOException {
      try (Stream<String> lines = Files.lines(inputFile)) {
        lines.skip(1).map(line -> line.split(",", -1)).forEach(visitor);
      }
    }

    private JobDraft addSideInput(String key, List<String> lines) throws IOException {
      builder.sideInput(
          key, Files.write(directory.resolve(name + "-" + key + ".csv"), lines).toString());
      return this;
    }

    void addJob() {
      OptionCatalog.this.addJob(builder);
    }
  }
}
