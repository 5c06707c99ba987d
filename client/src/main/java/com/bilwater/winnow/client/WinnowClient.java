package com.bilwater.winnow.client;

import static com.bilwater.winnow.client.http.ApiPaths.encodeComponent;
import static com.bilwater.winnow.client.http.ApiPaths.getJobPath;

import com.bilwater.winnow.client.download.AtomicFile;
import com.bilwater.winnow.client.download.DownloadWarmUp;
import com.bilwater.winnow.client.download.InputMatcher;
import com.bilwater.winnow.client.download.TableDownloader;
import com.bilwater.winnow.client.http.CoordinatorConnection;
import com.bilwater.winnow.client.http.CoordinatorConnection.Request;
import com.bilwater.winnow.client.http.HttpTransport;
import com.bilwater.winnow.client.upload.ChunkUploader;
import com.bilwater.winnow.client.upload.OfferLister;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.protocol.api.BatchList;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.BatchSelector;
import com.bilwater.winnow.protocol.api.BatchStatus;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.api.JobEventList;
import com.bilwater.winnow.protocol.api.JobExplanation;
import com.bilwater.winnow.protocol.api.JobList;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.QuarantinePurge;
import com.bilwater.winnow.protocol.api.RecoveryOutcome;
import com.bilwater.winnow.protocol.api.ReplicaCheck;
import com.bilwater.winnow.protocol.api.ReplicatedSettings;
import com.bilwater.winnow.protocol.api.ResumeOutcome;
import com.bilwater.winnow.protocol.api.ResumeRequest;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.api.SettingsVersion;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadChunk;
import com.bilwater.winnow.protocol.api.UploadList;
import com.bilwater.winnow.protocol.api.WorkerSelector;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client of one cluster.
 *
 * <p>Every request is idempotent and is retried on the other coordinators. Methods throw {@link
 * WinnowException} when the cluster rejects a request, with {@code CLUSTER_UNAVAILABLE} once
 * retries have failed for the retry timeout. A refused or failed job is a status, not an exception.
 */
public final class WinnowClient {
  /** Bounds the progress interval, and the time spent waiting on a paused coordinator. */
  static final int POLL_MILLIS = 500;

  /** The pause before listing chunks again when the driver has none to offer yet. */
  private static final int UPLOAD_POLL_MILLIS = 20;

  /** The address of a local cluster. */
  private static final String LOOPBACK_HOST = "127.0.0.1";

  private final boolean tlsEnabled;

  /** Plaintext on loopback costs too little per byte for a page stream to save any time. */
  private final boolean pageStreamsEnabled;

  private final CoordinatorConnection coordinators;
  private final ChunkUploader uploader;
  private final TableDownloader downloader;

  /**
   * The jobs that this client has submitted. Another catalog may have other jobs with their ids.
   */
  private final Map<String, JobIdentity> identitiesByJobId = new ConcurrentHashMap<>();

  /**
   * Creates a client without connecting.
   *
   * @param retryTimeout null for the default: 8 s until the first response, then 2 minutes
   */
  public WinnowClient(
      List<URI> coordinatorUrls, ClientCredentials credentials, @Nullable Duration retryTimeout)
      throws IOException {
    tlsEnabled = "https".equals(coordinatorUrls.getFirst().getScheme());
    pageStreamsEnabled = tlsEnabled || !LOOPBACK_HOST.equals(coordinatorUrls.getFirst().getHost());
    HttpTransport transport = new HttpTransport(credentials, tlsEnabled);
    coordinators = new CoordinatorConnection(coordinatorUrls, transport, retryTimeout);
    uploader = new ChunkUploader(transport);
    downloader = new TableDownloader(coordinators, transport, pageStreamsEnabled);
  }

  /**
   * Throws unless the cluster has a leader, accepts the token, and serves results with the scheme
   * of the coordinator URLs.
   */
  public void checkConnection() throws InterruptedException {
    coordinators.sendRequest(new Request("GET", "/v1/jobs?limit=0"), InputStream::readAllBytes);
    coordinators.requireNodeScheme();
  }

  /**
   * Submits a job, uploads its input if the workers cannot read it, and waits until it leaves
   * LOADING. That includes its wait for input.
   *
   * @param requestId a repeated call with the same id attaches to the same job, or throws {@code
   *     INPUT_CHANGED} if its input has changed; see {@link JobReplacement}
   * @param forceUpload whether to upload even if the workers see the same files
   * @param listener receives each status
   */
  public JobStatus submitJob(
      String requestId, JobSpec spec, boolean forceUpload, Consumer<JobStatus> listener)
      throws InterruptedException {
    return submitJob(requestId, null, spec, forceUpload, listener);
  }

  /**
   * Submits a job of a run that {@link #startBatch} has declared. Throws {@code CANCELLED} if the
   * run was cancelled before the job was created.
   */
  public JobStatus submitBatchJob(
      BatchRun run, JobSpec spec, boolean forceUpload, Consumer<JobStatus> listener)
      throws InterruptedException {
    return submitJob(run.batchId() + "/" + spec.name(), run.runId(), spec, forceUpload, listener);
  }

  private JobStatus submitJob(
      String requestId,
      @Nullable String batchRunId,
      JobSpec spec,
      boolean forceUpload,
      Consumer<JobStatus> listener)
      throws InterruptedException {
    JobSubmission submission = new JobSubmission(this, requestId, batchRunId, spec, forceUpload);
    return submission.waitForAcceptance(
        submission.sendRequest(), status -> pollJob(status, "accepted"), listener);
  }

  /**
   * Starts {@code run} and submits {@code jobs} with one request, which creates them atomically.
   * Background threads then upload their inputs and follow them all with one poll.
   *
   * <p>A job that exceeds the request's limits, or whose local files take over 3 s to list, is only
   * declared by that request, and is submitted separately.
   *
   * @param run from {@link BatchRun#create} or {@link #startBatch}. It may name further jobs, for
   *     {@link #submitBatchJob}
   * @param listener receives each job's spec with each of its statuses, on several threads
   * @return for each job its terminal status, or the exception that {@link #submitJob} would throw
   */
  public List<Future<JobStatus>> submitBatch(
      BatchRun run,
      List<JobSpec> jobs,
      boolean forceUpload,
      BiConsumer<JobSpec, JobStatus> listener)
      throws InterruptedException {
    return new BatchSubmitter(this, run, forceUpload, listener).submitJobs(jobs);
  }

  CoordinatorConnection getCoordinators() {
    return coordinators;
  }

  JobStatus sendSubmission(SubmitRequest request) throws InterruptedException {
    return recordSubmission(
        coordinators.requestJson(new Request("POST", "/v1/jobs", request, 0), JobStatus.class));
  }

  JobStatus recordSubmission(JobStatus status) {
    identitiesByJobId.put(status.id(), new JobIdentity(status));
    return status;
  }

  /** Returns the job's status once it is terminal, or after {@code timeout} unless that is null. */
  public JobStatus waitForJob(
      String jobId, @Nullable Duration timeout, Consumer<JobStatus> listener)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    long timeoutMillis = timeout == null ? Long.MAX_VALUE : timeout.toMillis();
    long remainingMillis = timeoutMillis;
    JobIdentity identity = identitiesByJobId.get(jobId);
    JobStatus status;
    do {
      status = pollJob(jobId, identity, "finished", Math.clamp(remainingMillis, 0, POLL_MILLIS));
      identity = new JobIdentity(status);
      listener.accept(status);
      remainingMillis = timeoutMillis - (System.nanoTime() - startNanos) / 1_000_000;
    } while (!status.state().isTerminal() && remainingMillis > 0);
    return status;
  }

  public JobStatus getJob(String jobId) throws InterruptedException {
    return requestStatus(new Request("GET", getJobPath(jobId)), identitiesByJobId.get(jobId));
  }

  private JobStatus requestStatus(Request request, @Nullable JobIdentity expected)
      throws InterruptedException {
    return requireIdentity(coordinators.requestJson(request, JobStatus.class), expected);
  }

  /** Throws {@code JOB_NOT_FOUND} if the job has another identity than {@code expected}. */
  static JobStatus requireIdentity(JobStatus status, @Nullable JobIdentity expected) {
    if (expected != null && !expected.matchesJob(status)) {
      throw new WinnowException(
          ErrorCode.JOB_NOT_FOUND,
          ("Job %s belongs to request '%s' instead of '%s', because the coordinators now have"
                  + " another catalog; submit the job again")
              .formatted(status.id(), status.requestId(), expected.requestId()));
    }
    return status;
  }

  public List<JobStatus> listJobs() throws InterruptedException {
    return coordinators.requestJson(new Request("GET", "/v1/jobs"), JobList.class).jobs();
  }

  /** Returns the job with this request id, or the jobs of the batch with this id. */
  public List<JobStatus> listJobs(String requestId) throws InterruptedException {
    String path = "/v1/jobs?request_id=" + URLEncoder.encode(requestId, StandardCharsets.UTF_8);
    return coordinators.requestJson(new Request("GET", path), JobList.class).jobs();
  }

  /** Returns the job with exactly this request id, or null. */
  public @Nullable JobStatus findJob(String requestId) throws InterruptedException {
    return listJobs(requestId).stream()
        .filter(job -> requestId.equals(job.requestId()))
        .findAny()
        .orElse(null);
  }

  /** Declares the jobs of a batch, so that its totals count those that are not yet submitted. */
  public BatchRun startBatch(String batchId, List<String> jobNames) throws InterruptedException {
    BatchRun run = BatchRun.create(batchId, jobNames);
    coordinators.sendRequest(new Request("POST", "/v1/batches", run, 0), InputStream::readAllBytes);
    return run;
  }

  /** Cancels the unfinished jobs of a batch, and the further submissions of its present runs. */
  public void cancelBatch(String batchId) throws InterruptedException {
    coordinators.sendRequest(
        new Request(
            "POST",
            "/v1/batches/cancel",
            new BatchSelector(batchId, UUID.randomUUID().toString()),
            0),
        InputStream::readAllBytes);
  }

  /** Returns the totals of each batch that has retained or unsubmitted jobs. */
  public List<BatchStatus> listBatches() throws InterruptedException {
    return coordinators.requestJson(new Request("GET", "/v1/batches"), BatchList.class).batches();
  }

  /** Cancels the job unless it has finished, and returns its status. */
  public JobStatus cancelJob(String jobId) throws InterruptedException {
    if (identitiesByJobId.containsKey(jobId)) {
      var _ = getJob(jobId);
    }
    return coordinators.requestJson(
        new Request("POST", getJobPath(jobId) + "/cancel"), JobStatus.class);
  }

  /** Deletes a finished job's record and result. */
  public void deleteJob(String jobId) throws InterruptedException {
    // This reports an unknown job, which a retried DELETE cannot tell from its own effect.
    var _ = getJob(jobId);
    try {
      coordinators.sendRequest(new Request("DELETE", getJobPath(jobId)), InputStream::readAllBytes);
    } catch (WinnowException e) {
      if (e.getCode() != ErrorCode.JOB_NOT_FOUND) {
        throw e;
      }
    }
  }

  /** Frees the request id of a finished job, which keeps its id and its result. */
  public void detachJob(String jobId) throws InterruptedException {
    coordinators.sendRequest(
        new Request("POST", getJobPath(jobId) + "/detach"), InputStream::readAllBytes);
  }

  public ClusterStatus getClusterStatus() throws InterruptedException {
    return coordinators.requestJson(new Request("GET", "/v1/cluster"), ClusterStatus.class);
  }

  /** Changes the settings that {@code overrides} has, and returns all of them. */
  public ReplicatedSettings updateSettings(SettingsOverrides overrides)
      throws InterruptedException {
    // An attempt that the network delays must not undo a later change.
    long version =
        coordinators
            .requestJson(new Request("GET", "/v1/cluster/settings/version"), SettingsVersion.class)
            .version();
    return coordinators.requestJson(
        new Request("POST", "/v1/cluster/settings?expected_version=" + version, overrides, 0),
        ReplicatedSettings.class);
  }

  /** Like {@link #getClusterStatus}, but throws early while the cluster waits for a resume. */
  public ClusterStatus inspectCluster() throws InterruptedException {
    return coordinators.requestJson(
        new Request("GET", "/v1/cluster"),
        ClusterStatus.class,
        failure -> String.valueOf(failure.getMessage()).startsWith(ResumeOutcome.WAITING_STATE));
  }

  /** Continues without the coordinators at {@code excludedIndexes}, if the others wait for them. */
  public ResumeOutcome resumeCluster(List<Integer> excludedIndexes) throws InterruptedException {
    return coordinators.requestJson(
        new Request("POST", "/v1/cluster/resume", new ResumeRequest(excludedIndexes), 0),
        ResumeOutcome.class);
  }

  /** Accepts that confirmed writes may be gone, if the cluster has stopped for that reason. */
  public RecoveryOutcome recoverCluster() throws InterruptedException {
    return coordinators.requestJson(
        new Request("POST", "/v1/cluster/recover"), RecoveryOutcome.class);
  }

  /** States that every worker has registered since a restore or recovery. */
  public void confirmWorkers() throws InterruptedException {
    confirmWorkers(false);
  }

  /** After a restore or recovery, a changed disk requires {@code changedDisksConfirmed}. */
  public void confirmWorkers(boolean changedDisksConfirmed) throws InterruptedException {
    coordinators.sendRequest(
        new Request("POST", "/v1/cluster/confirm-workers?changed_disks=" + changedDisksConfirmed),
        InputStream::readAllBytes);
  }

  /** Throws unless a downloaded file is intact. */
  @FunctionalInterface
  public interface FileVerifier {
    void verifyFile(Path file) throws IOException;
  }

  /** Downloads a backup of the catalog, which replaces {@code outputFile} only if it is intact. */
  public void downloadBackup(Path outputFile, FileVerifier verifier)
      throws IOException, InterruptedException {
    try (AtomicFile file = new AtomicFile(outputFile)) {
      file.restrictToOwner();
      coordinators.sendRequest(
          new Request("GET", "/v1/cluster/backup"),
          body -> {
            file.truncate();
            file.writeBytes(ByteBuffer.wrap(body.readAllBytes()), 0);
            verifier.verifyFile(file.getTemporaryFile());
            return true;
          });
      file.commit();
    }
  }

  /** Returns the job's history, oldest first. */
  public List<JobEvent> listEvents(String jobId) throws InterruptedException {
    return coordinators
        .requestJson(new Request("GET", getJobPath(jobId) + "/events"), JobEventList.class)
        .events();
  }

  /** Returns the steps in which a job has spent its time, and the causes of its reruns. */
  public JobExplanation explainJob(String jobId) throws InterruptedException {
    return coordinators.requestJson(
        new Request("GET", getJobPath(jobId) + "/explanation"), JobExplanation.class);
  }

  /** Applies {@code action} (drain, undrain or remove) and returns the selected workers. */
  public ClusterStatus updateWorkers(String action, WorkerSelector selector)
      throws InterruptedException {
    return coordinators.requestJson(
        new Request("POST", "/v1/workers/" + encodeComponent(action), selector, 0),
        ClusterStatus.class);
  }

  /** Starts reading and repairing every replica of the retained results. */
  public ReplicaCheck startReplicaCheck() throws InterruptedException {
    return coordinators.requestJson(
        new Request("POST", "/v1/cluster/check", null, 0), ReplicaCheck.class);
  }

  /** Returns the progress of the latest {@link #startReplicaCheck}. */
  public ReplicaCheck getReplicaCheck() throws InterruptedException {
    return coordinators.requestJson(
        new Request("GET", "/v1/cluster/check", null, 0), ReplicaCheck.class);
  }

  /** Deletes the workers' quarantined files. The latest check must have found every block. */
  public QuarantinePurge purgeQuarantine() throws InterruptedException {
    return coordinators.requestJson(
        new Request("POST", "/v1/cluster/purge-quarantine", null, 0), QuarantinePurge.class);
  }

  /** Downloads the primary table of a succeeded job; see {@link #downloadTable}. */
  public void downloadResult(JobStatus job, Path outputFile)
      throws IOException, InterruptedException {
    downloadTable(job, ResultTable.PRIMARY_NAME, outputFile);
  }

  /**
   * Atomically writes a table of a succeeded job to {@code outputFile}: as Parquet if the file name
   * ends in {@code .parquet}, else as CSV. Both are checked against the published digest. Throws
   * {@code INVALID_PARAMETER} for a file that the job's input would select.
   */
  public void downloadTable(JobStatus job, String tableName, Path outputFile)
      throws IOException, InterruptedException {
    InputMatcher.requireOutsideInput(
        job, List.of(outputFile), tableName.equals(ResultTable.PRIMARY_NAME));
    stageTable(job, tableName, outputFile);
  }

  /** As {@link #downloadTable} for a temporary file, without listing the job's input. */
  public void stageTable(JobStatus job, String tableName, Path outputFile)
      throws IOException, InterruptedException {
    List<JobStatus.Table> tables = job.result() == null ? List.of() : job.result().tables();
    JobStatus.Table table =
        tables.stream()
            .filter(candidate -> candidate.name().equals(tableName))
            .findFirst()
            .orElseThrow(
                () ->
                    new WinnowException(
                        ErrorCode.INVALID_PARAMETER,
                        "Job %s has no table '%s'; its tables are %s"
                            .formatted(
                                job.id(),
                                tableName,
                                tables.stream().map(JobStatus.Table::name).toList())));
    downloader.downloadTable(job.id(), table, outputFile);
  }

  TableDownloader getDownloader() {
    return downloader;
  }

  /** Returns the status that follows {@code previous}, once {@code condition} holds or shortly. */
  JobStatus pollJob(JobStatus previous, String condition) throws InterruptedException {
    return pollJob(previous.id(), new JobIdentity(previous), condition, POLL_MILLIS);
  }

  private JobStatus pollJob(
      String jobId, @Nullable JobIdentity expected, String condition, int waitMillis)
      throws InterruptedException {
    String path = getJobPath(jobId) + "?until=" + condition + "&wait_millis=" + waitMillis;
    JobStatus status = requestStatus(new Request("GET", path, null, waitMillis), expected);
    warmUpDownload(status);
    return status;
  }

  void warmUpDownload(JobStatus status) {
    if (status.input() != null && !status.state().isTerminal()) {
      DownloadWarmUp.startWarmUp(status.input().byteCount(), pageStreamsEnabled, tlsEnabled);
    }
  }

  /** Returns whether a chunk was uploaded. */
  boolean uploadListedChunks(String jobId, OfferLister offers, int timeoutMillis)
      throws IOException, InterruptedException {
    List<UploadChunk> chunks =
        coordinators
            .requestJson(new Request("GET", getJobPath(jobId) + "/uploads"), UploadList.class)
            .chunks();
    if (chunks.isEmpty()) {
      Thread.sleep(UPLOAD_POLL_MILLIS);
      return false;
    }
    uploader.uploadChunks(chunks, offers.getOfferedFiles(), timeoutMillis);
    return true;
  }
}
