package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.console.TextTable;
import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.options.Algorithms;
import com.bilwater.winnow.cli.options.JobArguments;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.StrictInput;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.statistics.OmittedRows;
import com.bilwater.winnow.formats.BatchRows;
import com.bilwater.winnow.formats.InputLayout;
import com.bilwater.winnow.formats.InputReader;
import com.bilwater.winnow.formats.table.TableStore;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.listing.ExportLister;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.InputStore;
import com.bilwater.winnow.stores.source.RangeChecksum;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code winnow inspect}. */
@Command(
    name = "inspect",
    description = "Show how an input will be read, without a cluster.",
    footer = {
      "%nIt exits with status 3 if the input would be refused. If it has read all records, it also"
          + " compares them with --min-records, --max-invalid-fraction and --k. It reads no side"
          + " input, and 'winnow plan' checks the limits that depend on the cluster."
    })
public final class InspectCommand implements Callable<Integer> {
  private static final int PREVIEW_ROW_COUNT = 5;
  private static final long SAMPLE_RECORD_COUNT = 1_000_000;

  @Option(names = "--all", description = "Check every record. Default: the first million.")
  private boolean readAll;

  @Mixin private final JobArguments job = new JobArguments();
  @Mixin private final OutputOptions output = new OutputOptions();

  private final List<List<Object>> previewRows = new ArrayList<>();
  private long recordCount;
  private OmittedRows omittedRows = OmittedRows.NONE;

  private record ColumnReport(String name, ColumnType type, String sourceColumn) {}

  private record Refusal(Reason reason) {}

  /** The JSON document. If it is not {@code complete}, then the row counts are lower bounds. */
  private record Report(
      int fileCount,
      long byteCount,
      long recordCount,
      long invalidRowCount,
      boolean complete,
      Map<String, String> settings,
      List<ColumnReport> columns,
      List<List<Object>> rows) {}

  @Override
  public Integer call() {
    JobSpec spec = job.createSpec(Path.of(""));
    try {
      Report report = inspectInput(spec);
      output.printResult(report, () -> formatReport(report));
      return ExitStatus.SUCCESS;
    } catch (WinnowException e) {
      Reason reason =
          e.getCode() == ErrorCode.INPUT_NOT_READY
              ? SuccessMarker.createRefusal(
                  spec.toBuilder().waitForInput(null).build(), e.getReason().message())
              : e.getReason();
      output.printResult(
          new Refusal(reason),
          () ->
              "The input would be refused (%s): %s"
                  .formatted(reason.code(), TextTable.escapeControlCharacters(reason.message())));
      return ExitStatus.REFUSED;
    }
  }

  private Report inspectInput(JobSpec spec) {
    InputStore store = InputStores.createUnrestricted(System.getenv());
    InputReader reader =
        new InputReader(store).withSkipConsumer(rows -> omittedRows = omittedRows.addCounts(rows));
    TableStore.Listing listing = listFiles(store, spec);
    List<InputFile> files = listing.files();
    if (readAll && spec.inputVersion() != null && listing.snapshot() == null) {
      requireSealedContent(store, spec, Set.copyOf(files));
    }
    Algorithm algorithm = Algorithms.createRegistry().getAlgorithm(spec.type());
    InputLayout layout =
        reader.inspectInput(
            files, algorithm.getInputShape(), spec.inputOptions(), listing.snapshot());
    if (spec.strictInput()) {
      StrictInput.requireDeclarations(spec, layout.isHeaderOptional());
    }
    AdmissionCheck admission = new AdmissionCheck(algorithm, spec, layout);
    boolean complete = true;
    try {
      reader.readFiles(
          layout,
          files,
          batch -> {
            addBatch(batch);
            admission.addBatch(batch);
          });
    } catch (SampleCompleteException _) {
      complete = false;
    }
    List<ColumnReport> columns = new ArrayList<>();
    for (Column column : layout.schema().columns()) {
      columns.add(
          new ColumnReport(
              column.name(), column.type(), layout.selection().describeColumn(columns.size())));
    }
    long byteCount = files.stream().mapToLong(InputFile::sizeBytes).sum();
    admission.checkJob(omittedRows, files.size(), byteCount, complete);
    return new Report(
        files.size(),
        byteCount,
        recordCount,
        omittedRows.skippedCount(),
        complete,
        layout.describeSettings(),
        columns,
        previewRows);
  }

  /** Checks a seal as a job does, except that it does not wait. */
  private static TableStore.Listing listFiles(InputStore store, JobSpec spec) {
    return TableStore.listInput(
        store, spec.input(), spec.inputOptions().parseSelection(), findRequirement(spec));
  }

  private static @Nullable MarkerRequirement findRequirement(JobSpec spec) {
    return spec.inputVersion() == null ? null : new MarkerRequirement(false, spec.inputVersion());
  }

  /** Throws {@code INPUT_NOT_READY} if one of {@code files} differs from its sealed checksum. */
  private static void requireSealedContent(InputStore store, JobSpec spec, Set<InputFile> files) {
    ExportLister.Export export =
        ExportLister.listExport(store, spec.input(), Long.MAX_VALUE, findRequirement(spec));
    for (int index = 0; index < export.files().size(); index++) {
      InputFile file = export.files().get(index);
      long checksum = MarkerIdentity.getChecksum(export.marker(), index);
      try {
        if (checksum != MarkerIdentity.NO_CHECKSUM
            && files.contains(file)
            && RangeChecksum.computeChecksum(store, file) != (int) checksum) {
          throw SuccessMarker.createNotReady("the sealed content of " + file.location());
        }
      } catch (IOException e) {
        throw InputErrors.createUnreadable(file.location(), e);
      }
    }
  }

  private void addBatch(RecordBatch batch) {
    if (!readAll && recordCount >= SAMPLE_RECORD_COUNT) {
      throw new SampleCompleteException();
    }
    recordCount += batch.getRowCount();
    for (int row = 0; row < batch.getRowCount() && previewRows.size() < PREVIEW_ROW_COUNT; row++) {
      previewRows.add(BatchRows.getValues(batch, row));
    }
  }

  private static String formatReport(Report report) {
    TextTable summary =
        new TextTable(
            "files", "%d (%s)".formatted(report.fileCount(), Units.formatSize(report.byteCount())));
    String count = Units.formatCount(report.recordCount());
    summary.addRow(
        "records",
        report.complete() ? count : "more than %s (--all checks every record)".formatted(count));
    if (report.invalidRowCount() > 0) {
      summary.addRow("invalid rows", Units.formatCount(report.invalidRowCount()));
    }
    report.settings().forEach((name, value) -> summary.addRow(name.replace('_', ' '), value));
    TextTable columns = new TextTable("COLUMN", "TYPE", "READ FROM", "FIRST VALUES");
    for (int index = 0; index < report.columns().size(); index++) {
      List<String> values = new ArrayList<>();
      for (List<Object> row : report.rows()) {
        values.add(
            row.get(index) instanceof String text
                ? InputErrors.quoteText(text)
                : row.get(index).toString());
      }
      ColumnReport column = report.columns().get(index);
      columns.addRow(
          column.name(), column.type(), column.sourceColumn(), String.join(", ", values));
    }
    return summary + "\n" + columns;
  }

  /** Ends a read early. */
  private static final class SampleCompleteException extends RuntimeException {}
}
