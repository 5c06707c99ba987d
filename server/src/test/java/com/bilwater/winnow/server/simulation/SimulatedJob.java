package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.BlockInfo;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A job's definition, and the ground truth about its blocks. */
final class SimulatedJob {
  final JobShape shape;
  final SimulatedInput input;
  JobSpec spec;
  final long capRecords;
  final Map<Long, SimulatedBlock> blocks = new LinkedHashMap<>();
  final Map<String, Long> heldRecordsByMachine = new HashMap<>();

  /** The committed blocks that cannot be recomputed: input and manifests, and then the result. */
  final Set<SimulatedBlock> essentialBlocks = new LinkedHashSet<>();

  /** The reasons with which the scenario allows the job to be refused. */
  final Set<ErrorCode> allowedRefusals = new HashSet<>();

  /** Whether the scenario keeps the disks full until the leader fails an accepted job. */
  boolean diskFailureAllowed;

  @Nullable UploadOffer offer;

  /** A location that no worker finds. All others list the files of {@link #input}. */
  @Nullable String missingLocation;

  long id;
  long executedAttemptCount;
  long grantRequestCount;
  long maxPrefetchRecords;

  /** Whether the driver published a block whose replicas were all in one named rack. */
  boolean publishedInOneRack;

  SimulatedJob(String name, JobShape shape, SimulatedInput input, double fraction) {
    this.shape = shape;
    this.input = input;
    offer = input.createUploadOffer();
    spec =
        JobSpec.builder(SyntheticAlgorithm.TYPE, input.getUri())
            .name(name)
            .inputOptions(
                ApiJson.GSON.fromJson(
                    ApiJson.GSON.toJson(
                        Collections.singletonMap("worker_parts", input.workerPartMode)),
                    InputOptions.class))
            .maxRounds(shape.roundCount())
            .maxInputFraction(fraction)
            .sideInput(input.sideInput)
            .minRecords(input.minRecords)
            .waitForInput(input.inputWait)
            .inputVersion(input.inputVersion)
            .parameters(shape.toParameters())
            .build();
    capRecords =
        fraction >= 1
            ? Long.MAX_VALUE
            : Math.max(4096, (long) (fraction * input.rows.recordCount()));
  }

  JobPlan getPlan() {
    return SyntheticAlgorithm.planJob(shape, input.rows.recordCount());
  }

  /** Returns the size of three replicas of the result. */
  long getResultDiskBytes() {
    List<RoundBound> rounds = getPlan().rounds();
    long recordCount =
        shape.accumulating()
            ? rounds.stream().mapToLong(RoundBound::outputRecords).sum()
            : rounds.getLast().outputRecords();
    return 3 * recordCount * SimulatedAttempt.STORED_RECORD_BYTES;
  }

  /** Returns the block with the id in {@code info}, which must always have the same content. */
  SimulatedBlock defineBlock(BlockInfo info, RecordRange records, long cappedRecords) {
    SimulatedBlock block =
        blocks.computeIfAbsent(
            info.blockId(), _ -> new SimulatedBlock(this, info, records, cappedRecords));
    InvariantChecker.checkInvariant(
        block.records.equals(records), "P2: %s has two contents", block);
    return block;
  }
}
