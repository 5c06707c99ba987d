package com.bilwater.winnow.server.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DriverMessage.ListedSources;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Applies random histories of one request id to a catalog, and compares each acceptance with a
 * model that knows the content of every file.
 */
class ReplacementModelTest {
  private static final String REQUEST_ID = "night/job";

  /** Each machine has a worker with its id, and a second one if the parts are distinct. */
  private static final List<String> MACHINE_IDS = List.of("a", "b", "c", "d");

  private static final List<String> DIRECTORIES = List.of("/input", "/backup");
  private static final List<String> FILES =
      List.of("/job.csv", "/copy.csv", "s3://bucket/job.csv", "s3://bucket/copy.csv");

  /** Only histories with {@code distinct} parts contain jobs in a second mode. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsEveryUnambiguousJobAndNoWrongOne(boolean distinct) throws IOException {
    Map<String, Integer> countsByVerdict = new TreeMap<>();
    for (int seed = 0; seed < 2_000; seed++) {
      Model model = new Model(seed, distinct, countsByVerdict);
      for (int step = 0; step < 60; step++) {
        model.runStep();
      }
    }

    assertThat(countsByVerdict)
        .containsOnlyKeys("accepted", "lost part", "discarded result", "ambiguous")
        .allSatisfy((_, count) -> assertThat(count).isGreaterThan(100));
  }

  /** {@code resultJobId} is 0 for a file that the user has written. */
  private record FileContent(int version, long resultJobId) {}

  private static final class Model {
    private final Catalog catalog = new Catalog();
    private final Random random;
    private final boolean distinct;
    private final Map<String, Integer> countsByVerdict;
    private final List<String> trace = new ArrayList<>();
    private final Map<String, FileContent> contentsByLocation = new HashMap<>();
    private final Map<String, String> holderIdsByPart = new TreeMap<>();

    // The remaining collections cover the jobs since the request id was last free.
    private final Map<String, String> readHolderIdsByPart = new HashMap<>();
    private final Set<String> lostParts = new HashSet<>();
    private final Map<String, Integer> readVersionsByLocation = new HashMap<>();
    private final Map<Long, String> outputsByResultJobId = new HashMap<>();
    private final Map<Long, Set<String>> intactHolderIdsByCopiesJobId = new HashMap<>();

    private final Map<Long, String> outputsByJobId = new HashMap<>();
    private int clock;

    Model(int seed, boolean distinct, Map<String, Integer> countsByVerdict) {
      this.distinct = distinct;
      random = new Random(seed);
      this.countsByVerdict = countsByVerdict;
      trace.add("seed " + seed);
      FILES.forEach(this::writeUserFile);
      for (String machineId : MACHINE_IDS) {
        listWorkerIds(machineId).forEach(this::registerWorker);
        DIRECTORIES.forEach(
            directory -> holderIdsByPart.put(directory + "/" + machineId, machineId));
      }
    }

    private List<String> listWorkerIds(String machineId) {
      return distinct ? List.of(machineId, machineId + "2") : List.of(machineId);
    }

    void runStep() throws IOException {
      JobEntry owner = catalog.findJobByRequestId(REQUEST_ID);
      List<JobEntry> jobs = List.copyOf(catalog.getJobs());
      switch (jobs.isEmpty() ? 0 : random.nextInt(18)) {
        case 0, 1, 2, 3 -> submitJob(owner);
        case 4, 5, 6, 7, 8, 9 -> jobs.forEach(job -> advanceJob(job.id()));
        case 10 -> endJob(chooseElement(jobs));
        case 11 -> deleteJob(chooseElement(jobs));
        case 12 -> writeUserFile(chooseElement(FILES));
        case 13 -> replaceMachine(chooseElement(MACHINE_IDS));
        case 14 -> restoreOrDeletePart();
        case 15 -> {
          if (distinct) {
            replaceWorker(chooseElement(MACHINE_IDS));
          }
        }
        case 16 -> downloadResult(chooseElement(jobs), chooseElement(FILES));
        default -> {
          ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
          CatalogFormat.writeSnapshot(catalog, snapshot);
          CatalogFormat.readSnapshot(catalog, new ByteArrayInputStream(snapshot.toByteArray()));
        }
      }
      if (catalog.findJobByRequestId(REQUEST_ID) == null) {
        readHolderIdsByPart.clear();
        lostParts.clear();
        readVersionsByLocation.clear();
        outputsByResultJobId.clear();
        intactHolderIdsByCopiesJobId.clear();
      }
    }

    private <T> T chooseElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }

    private LogTime advanceClock() {
      clock++;
      return new LogTime(clock, clock);
    }

    private void applyRecord(CatalogRecord record) {
      assertThat(catalog.applyRecord(record, advanceClock())).as(trace::toString).isNull();
    }

    private void registerWorker(String workerId) {
      applyRecord(
          new CatalogRecord.AddWorkers(
              List.of(
                  CoordinatorFixtures.createRegistration(workerId, clock + 1, workerId + ":1"))));
    }

    private void replaceWorker(String workerId) {
      trace.add("remove " + workerId);
      applyRecord(new CatalogRecord.SetWorkerMode(List.of(workerId), WorkerEntry.Mode.REMOVED));
      registerWorker(workerId);
    }

    private void replaceMachine(String machineId) {
      listWorkerIds(machineId).forEach(this::replaceWorker);
      intactHolderIdsByCopiesJobId.values().forEach(holderIds -> holderIds.remove(machineId));
      holderIdsByPart.values().removeIf(machineId::equals);
      readHolderIdsByPart.forEach(
          (part, holderId) -> {
            if (holderId.equals(machineId)) {
              lostParts.add(part);
            }
          });
    }

    private void restoreOrDeletePart() {
      String part = chooseElement(DIRECTORIES) + "/" + chooseElement(MACHINE_IDS);
      if (holderIdsByPart.remove(part) == null) {
        holderIdsByPart.put(part, chooseElement(MACHINE_IDS));
      }
      trace.add(part + " is on " + holderIdsByPart.get(part));
    }

    private void writeUserFile(String location) {
      trace.add("write " + location);
      contentsByLocation.put(location, new FileContent(++clock, 0));
    }

    private void downloadResult(JobEntry job, String location) {
      if (isLocal(location) && job.getState() == JobState.SUCCEEDED) {
        trace.add("download %d to %s".formatted(job.id(), location));
        contentsByLocation.put(location, new FileContent(++clock, job.id()));
      }
    }

    private void endJob(JobEntry job) {
      ErrorCode code = random.nextBoolean() ? ErrorCode.CANCELLED : ErrorCode.INPUT_LOST;
      trace.add(code + " " + job.id());
      applyRecord(new CatalogRecord.EndJob(job.id(), new Reason(code, "injected")));
    }

    private void deleteJob(JobEntry job) {
      trace.add("delete " + job.id());
      applyRecord(new CatalogRecord.DeleteJobs(List.of(job.id())));
    }

    private InputFile listFile(String location) {
      return new InputFile(location, 1, Integer.toString(contentsByLocation.get(location).version));
    }

    /** A job in the mode "copies" takes the distinct parts for copies of one, and is sealed. */
    private void submitJob(JobEntry owner) {
      String previous = chooseElement(FILES);
      String output = random.nextBoolean() ? previous : chooseElement(FILES);
      boolean copies = distinct && random.nextInt(10) == 0;
      String workerParts = copies ? "copies" : distinct ? "distinct" : null;
      JobSpec spec =
          JobSpec.builder("test", "worker://" + chooseElement(DIRECTORIES))
              .name("job")
              .seed(clock)
              .inputVersion(copies || random.nextInt(10) == 0 ? "1" : null)
              .inputOptions(InputOptions.builder().workerParts(workerParts).build())
              .sideInput("previous", previous)
              .output(isLocal(output) ? null : output)
              .build();
      UploadOffer offer =
          isLocal(previous) ? new UploadOffer(List.of(), List.of(listFile(previous)), false) : null;
      SubmitRequest request = new SubmitRequest(REQUEST_ID, spec, offer, null, "id" + clock, false);
      if (owner != null) {
        String ownerId = Long.toString(owner.id());
        String resultId = Long.toString(contentsByLocation.get(previous).resultJobId);
        boolean overwritten =
            isLocal(previous)
                && (resultId.equals(ownerId)
                    || owner.submission().origin().history().listResults().stream()
                        .anyMatch(result -> result.jobId().equals(resultId)));
        request =
            request
                .withReplacedJob(ownerId)
                .withEvidence(resultId, overwritten ? List.of("previous") : List.of(), List.of());
      }
      Reason rejection =
          catalog.applyRecord(new CatalogRecord.SubmitJob(request, 1, null, null), advanceClock());
      trace.add("submit %s, %s to %s".formatted(spec.input(), previous, output));
      if (rejection == null) {
        outputsByJobId.put(catalog.getLastJobId(), output);
      } else {
        checkRefusal(spec, rejection, false);
      }
    }

    private static boolean isLocal(String location) {
      return location.startsWith("/");
    }

    private void advanceJob(long jobId) {
      JobEntry job = catalog.findJob(jobId);
      if (job == null || job.isFinished() || random.nextInt(4) == 0) {
        return;
      } else if (job.getState() == JobState.LOADING) {
        acceptJob(job);
        return;
      }
      trace.add("finish " + jobId);
      String output = outputsByJobId.get(jobId);
      applyDriverRequest(CoordinatorFixtures.createPublication(job.getLease(), "a", "b", "c"));
      if (!isLocal(output)) {
        JobLease lease = assignDriver(job);
        applyDriverRequest(new CatalogMessage.AcquireExportLease(lease, "e" + jobId));
        applyDriverRequest(new CatalogMessage.FinishExport(lease, JobCounters.ZERO, "e" + jobId));
      }
      assertThat(catalog.getJob(jobId).getState()).isEqualTo(JobState.SUCCEEDED);
      contentsByLocation.put(output, new FileContent(++clock, jobId));
      outputsByResultJobId.put(jobId, output);
    }

    private JobLease assignDriver(JobEntry job) {
      JobLease lease = new JobLease(job.id(), job.driver().epoch() + 1);
      applyRecord(new CatalogRecord.AssignDriver(lease, new WorkerProcess("a", 1), "assigned"));
      return lease;
    }

    private void applyDriverRequest(CatalogMessage.DriverRequest request) {
      applyRecord(new CatalogRecord.ApplyDriverRequest(request));
    }

    private void acceptJob(JobEntry job) {
      JobSpec spec = job.submission().spec();
      String previous = spec.getSideInputs().get("previous");
      Map<String, String> parts = new TreeMap<>(holderIdsByPart);
      parts.keySet().removeIf(part -> !isInInput(part, spec));
      if (parts.isEmpty()) {
        endJob(job);
        return;
      }
      trace.add("accept " + job.id());
      long ownerId = catalog.findJobByRequestId(REQUEST_ID).id();
      JobLease lease = assignDriver(job);
      CatalogMessage.AcceptJob accept = CoordinatorFixtures.createAcceptance(lease);
      SourceIdentity side =
          SourceIdentity.ofSingleListing(FileSetDigest.ofFile(listFile(previous)), false, 0);
      applyDriverRequest(
          new CatalogMessage.AcceptJob(
              lease,
              accept.manifest(),
              accept.input(),
              accept.plan(),
              accept.taskMemoryBytes(),
              accept.counters(),
              new ListedSources(identifyParts(parts, spec), Map.of("previous", side)),
              List.of()));
      Reason refusal = catalog.getJob(job.id()).getReason();
      if (refusal != null) {
        assertThat(catalog.findJobByRequestId(REQUEST_ID).id()).isEqualTo(ownerId);
        checkRefusal(spec, refusal, true);
        return;
      }
      assertThat(lacksLostPart(spec) || startsFromResult(spec)).as(trace::toString).isFalse();
      assertThat(catalog.findJobByRequestId(REQUEST_ID).id()).isEqualTo(job.id());
      countsByVerdict.merge("accepted", 1, Integer::sum);
      readVersionsByLocation.put(previous, contentsByLocation.get(previous).version);
      if (!isCopies(spec)) {
        lostParts.removeIf(part -> isInInput(part, spec));
        readHolderIdsByPart.keySet().removeIf(part -> isInInput(part, spec));
        readHolderIdsByPart.putAll(parts);
      } else {
        intactHolderIdsByCopiesJobId.put(job.id(), new HashSet<>(parts.values()));
      }
    }

    private static boolean isCopies(JobSpec spec) {
      return WorkerPartMode.parseMode(spec.inputOptions()) == WorkerPartMode.COPIES;
    }

    private static boolean isInInput(String part, JobSpec spec) {
      return ("worker://" + part).startsWith(spec.input());
    }

    private SourceIdentity identifyParts(Map<String, String> parts, JobSpec spec) {
      Map<String, List<Integer>> hashesByHolderId = new TreeMap<>();
      long partNameSum = 0;
      for (Map.Entry<String, String> part : parts.entrySet()) {
        int nameHash = part.getKey().hashCode();
        List<Integer> hashes =
            hashesByHolderId.computeIfAbsent(part.getValue(), _ -> new ArrayList<>());
        if (!isCopies(spec)) {
          hashes.addAll(distinct ? List.of(nameHash, ~nameHash) : List.of(nameHash));
          partNameSum += new Random(nameHash).nextLong();
        }
      }
      List<String> paths = List.of(spec.input().replace("worker://", ""));
      List<SourceIdentity.Listing> listings = new ArrayList<>();
      hashesByHolderId.forEach(
          (machineId, hashes) -> {
            for (String workerId : listWorkerIds(machineId)) {
              listings.add(
                  new SourceIdentity.Listing(
                      workerId,
                      FileSetDigest.EMPTY,
                      paths,
                      workerId.equals(machineId) ? hashes : List.of(),
                      Map.of(),
                      machineId));
            }
          });
      int minCopyCount = isCopies(spec) ? listings.size() : distinct ? 2 : 1;
      return new SourceIdentity(listings, false, minCopyCount, Set.of(), 0, partNameSum);
    }

    private boolean lacksLostPart(JobSpec spec) {
      return spec.inputVersion() == null
          && lostParts.stream()
              .anyMatch(part -> isInInput(part, spec) && !holderIdsByPart.containsKey(part));
    }

    /**
     * A job in the mode "copies" has read a part whose holders are all lost. It was sealed, so its
     * parts were never compared with those of the distinct jobs.
     */
    private boolean namesLostCopies(Reason refusal) {
      return intactHolderIdsByCopiesJobId.entrySet().stream()
          .anyMatch(
              entry ->
                  entry.getValue().isEmpty()
                      && refusal.message().contains("job " + entry.getKey() + " of"));
    }

    private boolean startsFromResult(JobSpec spec) {
      return outputsByResultJobId.containsKey(
          contentsByLocation.get(spec.getSideInputs().get("previous")).resultJobId);
    }

    /** No client compares an S3 object, or a file that changes after its submission. */
    private void checkRefusal(JobSpec spec, Reason refusal, boolean listed) {
      String previous = spec.getSideInputs().get("previous");
      String verdict;
      if (refusal.code() == ErrorCode.INPUT_INCOMPLETE) {
        verdict = lacksLostPart(spec) ? "lost part" : namesLostCopies(refusal) ? "ambiguous" : null;
      } else if (startsFromResult(spec)) {
        verdict = "discarded result";
      } else {
        boolean ambiguous =
            isLocal(previous)
                ? readVersionsByLocation.getOrDefault(previous, 0)
                        != contentsByLocation.get(previous).version
                    && listed
                    && refusal.message().contains("changed since the submission")
                : outputsByResultJobId.containsValue(previous);
        verdict = ambiguous ? "ambiguous" : null;
      }
      assertThat(verdict).as(() -> refusal + " after " + trace).isNotNull();
      countsByVerdict.merge(verdict, 1, Integer::sum);
    }
  }
}
