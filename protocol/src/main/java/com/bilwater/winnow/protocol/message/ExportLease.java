package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.error.Reason;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A job's exclusive right to write the reusable keys of {@code export}. It lasts until every logged
 * upload is completed or aborted, so it can outlive the job.
 *
 * @param failure set once a driver has abandoned the export, after which no upload is logged
 */
public record ExportLease(
    long jobId,
    ExportDescriptor export,
    Map<String, ExportUpload> uploadsByLocation,
    @Nullable Reason failure) {}
