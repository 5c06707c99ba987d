package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import org.jspecify.annotations.Nullable;

/**
 * A worker whose list of parts, or whose checksums of copies, are missing.
 *
 * @param failure set once the worker is no longer asked
 * @param inputUnresponsive whether its last call to the input timed out
 */
record PendingWorker(WorkerState worker, @Nullable Reason failure, boolean inputUnresponsive) {}
