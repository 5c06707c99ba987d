package com.bilwater.winnow.server.coordinator.fleet;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.protocol.message.DiskView;
import com.bilwater.winnow.server.coordinator.catalog.WorkerProcess;
import com.bilwater.winnow.server.coordinator.catalog.WorkerTable;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The disk faults of the live workers. Every heartbeat repeats them, so a new leader misses none.
 */
final class DiskFaultTable {
  private final WorkerTable workers;
  private final Map<WorkerProcess, DiskView.Fault> faultsByProcess = new HashMap<>();
  private @Nullable DiskView view;
  private long membershipVersion;

  DiskFaultTable(WorkerTable workers) {
    this.workers = workers;
  }

  void recordFault(WorkerProcess process, DiskView.Fault fault) {
    if (!fault.equals(faultsByProcess.getOrDefault(process, DiskView.Fault.NONE))) {
      faultsByProcess.put(process, fault);
      view = null;
    }
  }

  DiskView getView() {
    if (view == null || membershipVersion != workers.getVersion()) {
      membershipVersion = workers.getVersion();
      faultsByProcess.keySet().removeIf(process -> workers.findLiveWorker(process) == null);
      faultsByProcess.values().removeIf(DiskView.Fault.NONE::equals);
      Map<String, DiskView.Fault> faults = new TreeMap<>();
      faultsByProcess.forEach((process, fault) -> faults.put(process.workerId(), fault));
      long fingerprint = membershipVersion;
      for (Map.Entry<String, DiskView.Fault> entry : faults.entrySet()) {
        DiskView.Fault fault = entry.getValue();
        fingerprint = Hashing.deriveKey(fingerprint, entry.getKey().hashCode());
        fingerprint =
            Hashing.deriveKey(
                fingerprint,
                4 * fault.damageCount() + (fault.failing() ? 2 : 0) + (fault.slow() ? 1 : 0));
      }
      view = new DiskView(fingerprint, faults);
    }
    return view;
  }
}
