package com.bilwater.winnow.cli;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.generator.Dataset;
import com.bilwater.winnow.generator.DatasetWriter;
import com.bilwater.winnow.generator.FileFormat;
import com.bilwater.winnow.generator.GraphDataset;
import com.bilwater.winnow.generator.GraphSpec;
import com.bilwater.winnow.generator.NightJob;
import com.bilwater.winnow.generator.NightSpec;
import com.bilwater.winnow.generator.NightWriter;
import com.bilwater.winnow.generator.PartSelection;
import com.bilwater.winnow.generator.PointDataset;
import com.bilwater.winnow.generator.PointSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Writes seeded synthetic inputs. */
@Command(
    name = "generate",
    description = "Write seeded graphs, points or a whole night as CSV or Parquet.",
    footer = {
      "%nEach record is a function of the options, the seed and its row number, so the bytes are"
          + " the same on every machine. Parquet has the rows of the CSV, with null for an invalid"
          + " weight, and follows PyArrow's default encoding.",
      "%nTo spread the parts over a fleet, run the same command on every machine with its own"
          + " --machine-index. The copies of a part are machine-count / copies indexes apart. Each"
          + " machine writes the same manifest, with worker:// inputs, worker_parts copies and"
          + " exact min_records. Existing part-NNNNN files are replaced."
    },
    subcommands = {
      GenerateCommand.GraphCommand.class,
      GenerateCommand.PointsCommand.class,
      GenerateCommand.NightCommand.class
    })
public final class GenerateCommand {
  enum OutputFormat {
    CSV,
    PARQUET
  }

  /** The options of every kind of input. */
  static final class OutputOptions {
    @Spec(Spec.Target.MIXEE)
    @Nullable CommandSpec command;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "PATH",
        description = "The file to write; a directory for a night or with --parts.")
    @Nullable Path output;

    @Option(names = "--seed", paramLabel = "N", description = "The same seed gives the same bytes.")
    long seed;

    @Option(
        names = "--parts",
        paramLabel = "N",
        description = "Part files per input, or 0 for one file. A night's small jobs get fewer.")
    int partCount;

    @Option(
        names = "--machine-count",
        paramLabel = "N",
        description = "Distribute the parts over this many machines.")
    int machineCount = 1;

    @Option(
        names = "--machine-index",
        paramLabel = "N",
        description = "Write only the parts of this machine, numbered from 0.")
    int machineIndex;

    @Option(
        names = "--copies",
        paramLabel = "N",
        description = "The number of machines that write each part.")
    int copyCount = 1;

    @Option(
        names = "--output-format",
        paramLabel = "FORMAT",
        showDefaultValue = Visibility.NEVER,
        description = "csv or parquet. The default is parquet for a PATH that ends in .parquet.")
    @Nullable OutputFormat format;

    @Option(
        names = "--compression",
        paramLabel = "CODEC",
        showDefaultValue = Visibility.NEVER,
        description = "The codec of Parquet: snappy (the default), zstd or none.")
    FileFormat.@Nullable Codec codec;

    @Option(
        names = "--row-group-rows",
        paramLabel = "N",
        description = "The most rows of a Parquet row group.")
    int rowGroupRowCount = FileFormat.DEFAULT_ROW_GROUP_ROW_COUNT;

    FileFormat getFormat() {
      if (format == null
          ? getOutput().toString().endsWith(".parquet")
          : format == OutputFormat.PARQUET) {
        return new FileFormat(
            Objects.requireNonNullElse(codec, FileFormat.Codec.SNAPPY), rowGroupRowCount);
      }
      if (codec != null || rowGroupRowCount != FileFormat.DEFAULT_ROW_GROUP_ROW_COUNT) {
        throw new WinnowException(
            ErrorCode.INVALID_PARAMETER,
            "--compression and --row-group-rows apply to Parquet, but the format is csv; add"
                + " --output-format parquet");
      }
      return FileFormat.CSV;
    }

    Path getOutput() {
      return Objects.requireNonNull(output);
    }

    PartSelection getSelection() {
      return new PartSelection(machineIndex, machineCount, copyCount);
    }

    int writeDataset(Dataset dataset) throws IOException {
      long byteCount =
          new DatasetWriter(getSelection(), getFormat())
              .writeDataset(dataset, getOutput(), partCount);
      reportProgress(getOutput().toString(), dataset, byteCount);
      return 0;
    }

    void reportProgress(String name, Dataset dataset, long byteCount) {
      Objects.requireNonNull(command)
          .commandLine()
          .getErr()
          .printf(
              Locale.ROOT,
              "%-20s %,15d records %,12.1f MB written%n",
              name,
              dataset.getRecordCount(),
              byteCount / 1e6);
    }
  }

  @Command(
      name = "graph",
      description = "Write an edge list.",
      footer = {
        "%nBy default, sites are in Zipf-sized cities, and 60%% of the edges stay within a city. A"
            + " weight is a latency in milliseconds with 3 decimals: the distance plus up to 30%%"
            + " jitter. Duplicates and self-loops occur."
      },
      showDefaultValues = true)
  static final class GraphCommand implements Callable<Integer> {
    @Mixin OutputOptions options = new OutputOptions();

    @Option(names = "--edges", paramLabel = "N", description = "The number of rows.")
    long edgeCount = 1_000_000;

    @Option(
        names = "--vertices",
        paramLabel = "N",
        description = "The number of vertices to draw from.")
    long vertexCount = 100_000;

    @Option(names = "--topology", description = "cities, cliques, uniform, grid, path or star.")
    GraphSpec.Topology topology = GraphSpec.Topology.CITIES;

    @Option(names = "--weights", description = "latency, integer, uniform, equal, sorted or none.")
    GraphSpec.Weights weights = GraphSpec.Weights.LATENCY;

    @Option(
        names = "--ids",
        description =
            "dense, sparse, strided (multiples of 2^32), names, hosts (28 bytes) or ipv4.")
    GraphSpec.Ids ids = GraphSpec.Ids.DENSE;

    @Option(
        names = "--hub-fraction",
        paramLabel = "F",
        description = "The fraction of the edges that end at one hub.")
    double hubFraction;

    @Option(
        names = "--probes",
        paramLabel = "N",
        description = "The consecutive rows that measure one pair.")
    int probeCount = 1;

    @Option(names = "--group-by-source", description = "Write the rows of each source together.")
    boolean groupedBySource;

    @Option(
        names = "--invalid-fraction",
        paramLabel = "F",
        description = "The fraction of the weights that are empty, NaN or 'timeout'.")
    double invalidFraction;

    @Override
    public Integer call() throws IOException {
      return options.writeDataset(
          new GraphDataset(
              new GraphSpec(
                  options.seed,
                  edgeCount,
                  vertexCount,
                  topology,
                  weights,
                  ids,
                  hubFraction,
                  new GraphSpec.ProbeLog(probeCount, groupedBySource, invalidFraction))));
    }
  }

  @Command(
      name = "points",
      description = "Write a set of points.",
      footer = {
        "%nBy default, points are in bell-shaped clusters. Coordinates have 3 decimals, or 5 with"
            + " --geographic. uneven_cities has tighter clusters whose sizes fall faster, which"
            + " tests seeding."
      },
      showDefaultValues = true)
  static final class PointsCommand implements Callable<Integer> {
    @Mixin OutputOptions options = new OutputOptions();

    @Option(names = "--points", paramLabel = "N", description = "The number of rows.")
    long pointCount = 1_000_000;

    @Option(names = "--dimensions", paramLabel = "N", description = "The number of columns.")
    int dimensionCount = 2;

    @Option(names = "--geographic", description = "Write latitudes and longitudes.")
    boolean geographic;

    @Option(
        names = "--distribution",
        description = "cities, uniform, heavy_tailed, outliers, offset or uneven_cities.")
    PointSpec.Distribution distribution = PointSpec.Distribution.CITIES;

    @Option(
        names = "--clusters",
        paramLabel = "N",
        description = "The number of Zipf-sized cities.")
    int clusterCount = 3000;

    @Option(
        names = "--repeat-fraction",
        paramLabel = "F",
        description = "The fraction of the rows drawn from a fixed set of points.")
    double repeatFraction;

    @Option(names = "--repeated-points", paramLabel = "N", description = "The size of that set.")
    long repeatedPointCount = 1000;

    @Override
    public Integer call() throws IOException {
      return options.writeDataset(
          new PointDataset(
              new PointSpec(
                  options.seed,
                  pointCount,
                  dimensionCount,
                  geographic,
                  distribution,
                  clusterCount,
                  repeatFraction,
                  repeatedPointCount)));
    }
  }

  @Command(
      name = "night",
      description =
          "Write the inputs of 40 jobs and their manifest, night.json, and print its path.",
      footer = {
        "%nA night has 13 forests, 13 matchings and 14 k-means jobs, with dense graphs, grids,"
            + " paths, stars, hubs, sparse ids, repeated points and 1 to 32 dimensions. --scale"
            + " multiplies the record and vertex counts.",
        "%nAt scale 1, standard has about 10 GB, with jobs of 10,000 to 100M records. fleet has 46"
            + " GB: its largest forest and matching have 1B edges on 4M vertices. production has"
            + " 803 GB: its largest forest has 30B edges on 125M vertices. Both have a hub of 50M"
            + " edges, and k = 5,000 in the largest k-means jobs."
      },
      showDefaultValues = true)
  static final class NightCommand implements Callable<Integer> {
    enum NightJobType {
      MSF,
      MATCHING,
      KMEANS
    }

    @Mixin OutputOptions options = new OutputOptions();

    @Option(
        names = "--scale",
        paramLabel = "F",
        description = "The factor on every job's size; the standard night has about 10 GB at 1.")
    double scale = 0.01;

    @Option(
        names = "--preset",
        description =
            "standard; fleet for two 1B-edge graphs and 200M points; production for 30B edges"
                + " and 2B points; or probes for the standard sizes with IPv4 ids and host names.")
    NightSpec.Preset preset = NightSpec.Preset.STANDARD;

    @Option(names = "--ids", description = "dense, sparse or mixed.")
    NightSpec.IdMix ids = NightSpec.IdMix.MIXED;

    @Option(
        names = "--types",
        split = ",",
        paramLabel = "TYPE",
        description = "Write only the jobs of these types.")
    List<NightJobType> types = List.of(NightJobType.values());

    @Override
    public Integer call() throws IOException {
      List<NightJob> jobs =
          new NightSpec(options.seed, scale, preset, ids)
              .createJobs().stream()
                  .filter(
                      job ->
                          types.contains(NightJobType.valueOf(job.type().toUpperCase(Locale.ROOT))))
                  .toList();
      Path manifest =
          NightWriter.writeNight(
              jobs,
              options.getOutput(),
              options.partCount,
              options.getSelection(),
              options.getFormat(),
              (job, byteCount) -> options.reportProgress(job.name(), job.dataset(), byteCount));
      Objects.requireNonNull(options.command).commandLine().getOut().println(manifest);
      return 0;
    }
  }
}
