package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How consecutive load tasks read the main input or a side input.
 *
 * @param location null for an upload, which cannot be read again
 * @param selection has the snapshot that was loaded; null before release 4.0.0
 */
public record LoadedSource(
    @Nullable String location,
    TaskWork.Inspection inspection,
    OutputKind kind,
    List<SourceExtent> extents,
    @Nullable FileSelection selection) {
  public FileSelection getSelection() {
    return Objects.requireNonNullElse(selection, FileSelection.ALL);
  }
}
