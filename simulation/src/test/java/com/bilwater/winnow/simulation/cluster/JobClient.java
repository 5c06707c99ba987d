package com.bilwater.winnow.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.SealHeader;
import com.bilwater.winnow.core.job.JobSpecBuilder;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.core.result.DigestSink;
import com.bilwater.winnow.core.result.PageStream;
import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.protocol.api.BatchSelector;
import com.bilwater.winnow.protocol.api.BatchSubmission;
import com.bilwater.winnow.protocol.api.JobEventList;
import com.bilwater.winnow.protocol.api.JobExplanation;
import com.bilwater.winnow.protocol.api.JobList;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.JobWait;
import com.bilwater.winnow.protocol.api.ResultPartList;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadChunk;
import com.bilwater.winnow.protocol.api.UploadList;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.stores.listing.Seal;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Runs random jobs through the HTTP API, one at a time, and checks every answer. */
final class JobClient {
  /** Marks the objects whose parts the store may refuse. */
  static final String DENIED_KEY_SUFFIX = "-denied";

  private static final Duration JOB_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final String CLIENT_DIRECTORY = "/client/";

  /** A replaced or removed disk may have had {@code worker://} parts. */
  private static final Set<ErrorCode> LOST_PART_CODES =
      Set.of(ErrorCode.INPUT_INCOMPLETE, ErrorCode.INPUT_CHANGED, ErrorCode.INSUFFICIENT_WORKERS);

  private enum Source {
    SHARED,
    /** Shared, and written only after the submission. */
    AWAITED,
    /** Shared, and written again with the same content while it may be loading. */
    REWRITTEN,
    WORKER_PARTS,
    UPLOAD,
    /** Sealed shards on two workers each, whose copies are compared. It is never drawn. */
    SEALED_COPIES
  }

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final RandomGenerator random = runtime.getRandom();
  private final String name;
  private final SimulatedCluster cluster;
  private final ApiClient api;
  private final MockS3Server store;
  private final BooleanSupplier diskReplaced;
  private final List<JobStatus> retainedJobs = new ArrayList<>();
  private int jobCount;

  /** Creates a client, on the thread that uses it. */
  JobClient(
      String name, SimulatedCluster cluster, MockS3Server store, BooleanSupplier diskReplaced) {
    this.name = name;
    this.cluster = cluster;
    this.store = store;
    this.diskReplaced = diskReplaced;
    api = cluster.getClient();
  }

  void runJob(Workload workload) throws IOException, InterruptedException {
    runJob(workload, Source.values()[random.nextInt(Source.SEALED_COPIES.ordinal())]);
  }

  void runSealedJob(Workload workload) throws IOException, InterruptedException {
    runJob(workload, Source.SEALED_COPIES);
  }

  private void runJob(Workload workload, Source source) throws IOException, InterruptedException {
    String batchId = name + "-" + jobCount++;
    String directory = SimulatedCluster.INPUT_DIRECTORY + "/" + batchId;
    SubmitRequest request = createRequest(batchId, workload, source, directory);
    JobStatus status = submitJob(batchId, request);
    if (source == Source.AWAITED) {
      runtime.sleep(Duration.ofMillis(random.nextInt(3000)));
      cluster.installSharedFiles(directory, workload.textsByName());
      cluster.installSharedFiles(directory, Map.of("_SUCCESS", ""));
    } else if (source == Source.REWRITTEN) {
      runtime.sleep(Duration.ofMillis(random.nextInt(30)));
      cluster.deleteInput(directory);
      cluster.installSharedFiles(directory, workload.textsByName());
    }
    boolean cancelled = random.nextInt(8) == 0;
    if (cancelled) {
      cancelJob(batchId, status);
    }
    status = awaitEnd(status, workload, directory);
    cluster.deleteInput(directory);
    assertThat(api.getValue("/v1/jobs?request_id=" + batchId, JobList.class).jobs())
        .extracting(JobStatus::id)
        .containsExactly(status.id());
    api.getValue(getPath(status) + "/events", JobEventList.class);
    api.getValue(getPath(status) + "/explanation", JobExplanation.class);
    if (status.state() == JobState.FAILED
        && status.reason().code() == ErrorCode.OUTPUT_NOT_ALLOWED) {
      assertThat(request.job().output()).contains(DENIED_KEY_SUFFIX);
      assertThat(Workload.listDigests(status)).isEqualTo(workload.expectedDigests());
      checkDownloads(status);
    } else if (!isRefusalJustified(status, source)
        && !(cancelled && status.state() == JobState.CANCELLED)) {
      ClusterSimulationTest.requireDigest(status);
      assertThat(Workload.listDigests(status)).isEqualTo(workload.expectedDigests());
      checkObjects(status);
      checkDownloads(status);
      retainedJobs.add(status);
    }
    if (!retainedJobs.isEmpty() && random.nextInt(3) == 0) {
      JobStatus deleted = retainedJobs.remove(random.nextInt(retainedJobs.size()));
      checkDownloads(deleted);
      api.callLeader("DELETE", getPath(deleted), null);
      assertThat(api.callLeader("GET", getPath(deleted), null).status())
          .isEqualTo(HttpURLConnection.HTTP_NOT_FOUND);
    }
  }

  /** The faults of a disk also affect the input files on it. */
  private boolean isRefusalJustified(JobStatus status, Source source) {
    return status.state() == JobState.REFUSED
        && (status.reason().message().contains("Input/output error")
            || status.reason().message().contains(DENIED_KEY_SUFFIX)
            || ((source == Source.WORKER_PARTS || source == Source.SEALED_COPIES)
                && diskReplaced.getAsBoolean()
                && LOST_PART_CODES.contains(status.reason().code())));
  }

  void checkRetainedJobs() throws InterruptedException {
    for (JobStatus job : retainedJobs) {
      assertThat(api.getValue(getPath(job), JobStatus.class).reason()).isNull();
      assertThat(api.getValue(getPath(job) + "/events", JobEventList.class).events())
          .noneMatch(event -> event.type().equals("REPAIR_FAILED"));
      checkDownloads(job);
    }
  }

  private static String getPath(JobStatus job) {
    return "/v1/jobs/" + job.id();
  }

  /** Also provides the input, unless the job is to wait for it. */
  private SubmitRequest createRequest(
      String batchId, Workload workload, Source source, String directory) throws IOException {
    JobSpecBuilder builder = workload.createBuilder(directory);
    UploadOffer offer = null;
    switch (source) {
      case SHARED, REWRITTEN -> cluster.installSharedFiles(directory, workload.textsByName());
      case AWAITED -> builder.waitForInput(JOB_TIMEOUT);
      case WORKER_PARTS -> {
        builder = workload.createBuilder(WorkerPartMode.SCHEME + directory);
        int copyCount = random.nextInt(1, 3);
        installParts(workload, directory, copyCount);
        // Otherwise the removal of a part's only holder declares the input complete without it.
        if (copyCount == 1 || random.nextBoolean()) {
          String mode =
              switch (jobCount % 3) {
                case 0 -> "verify";
                case 1 -> copyCount == 1 ? "distinct" : "copies";
                default -> "copies";
              };
          builder
              .minRecords(Workload.ROW_COUNT)
              .inputOptions(builder.build().inputOptions().toBuilder().workerParts(mode).build());
        }
      }
      case SEALED_COPIES -> {
        builder = workload.createBuilder(WorkerPartMode.SCHEME + directory).inputVersion(batchId);
        installSealedCopies(workload, directory + "/", batchId);
      }
      case UPLOAD -> {
        builder = workload.createBuilder(CLIENT_DIRECTORY);
        offer =
            new UploadOffer(
                workload.textsByName().entrySet().stream()
                    .map(
                        part ->
                            new InputFile(
                                CLIENT_DIRECTORY + part.getKey(), part.getValue().length(), "1"))
                    .toList(),
                List.of(),
                true);
      }
    }
    // Only a result with the same tables may replace another.
    String output =
        "%s/%s-%s%s.csv"
            .formatted(
                SimulatedCluster.OUTPUT_ROOT,
                name,
                workload.expectedDigests().getLast(),
                random.nextInt(6) == 0 ? DENIED_KEY_SUFFIX : "");
    builder
        .name("job")
        .priority(random.nextInt(2))
        .inputReplicas(random.nextInt(4) == 0 ? 3 : null)
        .output(random.nextInt(3) == 0 ? output : null);
    return new SubmitRequest(batchId + "/job", builder.build(), offer, null, batchId, false);
  }

  private void installParts(Workload workload, String directory, int copyCount) throws IOException {
    List<WorkerHost> workers = cluster.getWorkers();
    for (Map.Entry<String, String> part : workload.textsByName().entrySet()) {
      int firstIndex = random.nextInt(workers.size());
      for (int index = firstIndex; index < firstIndex + copyCount; index++) {
        SimulatedCluster.installFiles(
            workers.get(index % workers.size()).getMachine(), directory + "/", Map.ofEntries(part));
      }
    }
  }

  private void installSealedCopies(Workload workload, String prefix, String inputVersion)
      throws IOException {
    List<WorkerHost> workers = cluster.getWorkers();
    int shardCount = Math.min(2, workers.size() / 2);
    int firstIndex = random.nextInt(workers.size());
    List<String> names = workload.textsByName().keySet().stream().sorted().toList();
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      Map<String, String> textsByName = new TreeMap<>();
      List<InputFile> parts = new ArrayList<>();
      IntStream.Builder checksums = IntStream.builder();
      for (int index = shardIndex; index < names.size(); index += shardCount) {
        String text = workload.textsByName().get(names.get(index));
        textsByName.put(names.get(index), text);
        parts.add(new InputFile(prefix + names.get(index), text.length(), ""));
        CRC32C checksum = new CRC32C();
        checksum.update(text.getBytes(UTF_8));
        checksums.add((int) checksum.getValue());
      }
      long byteCount = parts.stream().mapToLong(InputFile::sizeBytes).sum();
      var header = new SealHeader(inputVersion, shardIndex, shardCount, parts.size(), byteCount);
      textsByName.put(
          "_SUCCESS", Seal.formatSeal(header, prefix, parts, checksums.build().toArray()));
      for (int copyIndex = 0; copyIndex < 2; copyIndex++) {
        WorkerHost worker = workers.get((firstIndex + 2 * shardIndex + copyIndex) % workers.size());
        SimulatedCluster.installFiles(worker.getMachine(), prefix, textsByName);
      }
    }
  }

  private JobStatus submitJob(String batchId, SubmitRequest request) throws InterruptedException {
    if (random.nextBoolean()) {
      BatchSubmission.Outcome outcome =
          api.callLeader(
                  "POST",
                  "/v1/batches/submit",
                  new BatchSubmission(batchId, "run", List.of(request), List.of()))
              .parseBody(BatchSubmission.Outcomes.class)
              .outcomes()
              .getFirst();
      if (outcome.job() != null) {
        return outcome.job();
      }
      assertThat(outcome.error().code()).isEqualTo(ErrorCode.CLUSTER_UNAVAILABLE);
    }
    JobStatus status = api.callLeader("POST", "/v1/jobs", request).parseBody(JobStatus.class);
    if (random.nextInt(4) == 0) {
      runtime.sleep(Duration.ofMillis(random.nextInt(200)));
      // Without its submission id, a repetition compares the input with that of the job.
      ApiClient.Response response =
          api.callLeader(
              "POST",
              "/v1/jobs",
              new SubmitRequest(request.requestId(), request.job(), request.upload()));
      if (response.status() != HttpURLConnection.HTTP_CONFLICT || !diskReplaced.getAsBoolean()) {
        assertThat(response.parseBody(JobStatus.class).id()).isEqualTo(status.id());
      }
    }
    return status;
  }

  private void cancelJob(String batchId, JobStatus job) throws InterruptedException {
    runtime.sleep(Duration.ofMillis(random.nextInt(200)));
    ApiClient.Response response =
        random.nextBoolean()
            ? api.callLeader("POST", getPath(job) + "/cancel", null)
            : api.callLeader("POST", "/v1/batches/cancel", new BatchSelector(batchId, "once"));
    assertThat(response.isSuccessful()).as(response.getText()).isTrue();
    assertThat(api.getValue(getPath(job), JobStatus.class).state())
        .matches(state -> state.isTerminal() || state == JobState.EXPORTING);
  }

  /** Uploads what the job requests, and deletes its source upon acceptance. */
  private JobStatus awaitEnd(JobStatus submitted, Workload workload, String directory)
      throws IOException, InterruptedException {
    long startNanos = runtime.getTimeNanos();
    JobStatus status = submitted;
    while (!status.state().isTerminal()) {
      assertThat(Duration.ofNanos(runtime.getTimeNanos() - startNanos))
          .as("The time of %s", status)
          .isLessThan(JOB_TIMEOUT);
      boolean loading = status.state() == JobState.LOADING;
      if (!loading) {
        cluster.deleteInput(directory);
      } else if (status.progress() != null && status.progress().uploadRequired()) {
        uploadChunks(status, workload);
      }
      JobStatus previous = status;
      status =
          loading
              ? api.getValue(getPath(status) + "?until=accepted&wait_millis=5000", JobStatus.class)
              : api.callLeader("POST", "/v1/jobs/wait", new JobWait(List.of(status.id()), 5000))
                  .parseBody(JobWait.Statuses.class)
                  .jobs()
                  .getFirst();
      assertThat(status.state()).isGreaterThanOrEqualTo(previous.state());
    }
    return status;
  }

  /** A chunk that fails is listed again. */
  private void uploadChunks(JobStatus job, Workload workload) throws InterruptedException {
    for (UploadChunk chunk : api.getValue(getPath(job) + "/uploads", UploadList.class).chunks()) {
      String text = workload.textsByName().get(chunk.location().replace(CLIENT_DIRECTORY, ""));
      int offset = (int) chunk.offset();
      api.sendRequest(
          "PUT",
          chunk.url(),
          text.substring(offset, offset + (int) chunk.length()).getBytes(UTF_8));
    }
    runtime.sleep(RETRY_DELAY);
  }

  private void checkObjects(JobStatus job) {
    for (JobStatus.Table table : job.result().tables()) {
      if (table.location() != null) {
        String key = URI.create(table.location()).getPath().substring(1);
        assertThat(store.findObject(key).map(JobClient::computeDigest))
            .as("The digest of %s", table.location())
            .contains(table.digest());
      }
    }
  }

  /** Any complete response must have the right rows, because other clients check no digest. */
  private void checkDownloads(JobStatus job) throws InterruptedException {
    for (JobStatus.Table table : job.result().tables()) {
      String query = "?table=" + table.name();
      String path = getPath(job) + "/result" + query;
      ByteArrayOutputStream text = new ByteArrayOutputStream();
      long firstRowCount = random.nextLong(1, table.recordCount() + 2);
      if (firstRowCount >= table.recordCount()) {
        text.writeBytes(download(path));
      } else {
        api.getValue(getPath(job) + "/parts" + query, ResultPartList.class);
        text.writeBytes(download(path + "&first_row=0&row_count=" + firstRowCount));
        byte[] pages =
            download(
                "%s&first_row=%d&row_count=%d&page_version=%d"
                    .formatted(
                        path,
                        firstRowCount,
                        table.recordCount() - firstRowCount,
                        PageFormat.VERSION));
        convertPages(pages, text);
      }
      assertThat(computeDigest(text.toByteArray())).as(path).isEqualTo(table.digest());
      if (random.nextInt(4) == 0) {
        byte[] file = download(path + "&format=parquet");
        assertThat(new String(file, StandardCharsets.ISO_8859_1))
            .startsWith("PAR1")
            .endsWith("PAR1");
      }
    }
  }

  private static void convertPages(byte[] pages, OutputStream text) {
    try {
      PageStream.convertToCsv(new ByteArrayInputStream(pages), text, false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] download(String path) throws InterruptedException {
    ApiClient.Response response = api.callLeader("GET", path, null);
    assertThat(response.isSuccessful()).as("%s with %s", path, response.getText()).isTrue();
    return response.body();
  }

  private static String computeDigest(byte[] bytes) {
    DigestSink digest = new DigestSink();
    digest.write(bytes);
    return digest.finishDigest();
  }
}
