package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.ManifestEntryParser;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import com.bilwater.winnow.server.coordinator.service.CoordinatorService;
import com.bilwater.winnow.server.coordinator.service.PeerDirectory;
import com.bilwater.winnow.server.coordinator.service.PeerMessage;
import com.bilwater.winnow.server.http.HttpCall;
import com.bilwater.winnow.server.http.HttpEndpoint;
import com.bilwater.winnow.server.node.ProcessInfo;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The routes of a coordinator's HTTP port. The resource {@code web/openapi.json} describes them.
 */
public final class CoordinatorApi {
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html",
          "text/html",
          "css",
          "text/css",
          "js",
          "text/javascript",
          "json",
          "application/json");
  private static final List<String> STATIC_FILES =
      List.of(
          "openapi.json",
          "style.css",
          "page.js",
          "elements.js",
          "jobs.js",
          "job.js",
          "explanation.js",
          "plot.js",
          "fleet.js");

  private final HttpEndpoint endpoint;
  private final CoordinatorService service;
  private final PeerDirectory peers;
  private final ReplicatedLog log;
  private final ClusterCredentials credentials;
  private final HttpRelay relay;

  public CoordinatorApi(
      HttpEndpoint endpoint,
      CoordinatorService service,
      PeerDirectory peers,
      ReplicatedLog log,
      ClusterCredentials credentials) {
    this.credentials = credentials;
    relay = new HttpRelay(credentials);
    this.log = log;
    this.endpoint = endpoint;
    this.service = service;
    this.peers = peers;
  }

  /** Adds every route to the endpoint. */
  public void addRoutes(RpcClient<Message> workerClient, ManifestEntryParser entryParser) {
    SubmissionRoutes submissions = new SubmissionRoutes(service, workerClient, entryParser);
    addLeaderRoute("POST", "/v1/jobs", guardAgainstLoss(submissions::submitJob));
    addLeaderRoute("POST", "/v1/batches/submit", guardAgainstLoss(submissions::submitBatch));

    JobRoutes jobs = new JobRoutes(service, workerClient);
    addLeaderRoute("POST", "/v1/jobs/wait", jobs::waitForJobs);
    addLeaderRoute("GET", "/v1/jobs", jobs::listJobs);
    addLeaderRoute("GET", "/v1/jobs/{job}", jobs::getStatus);
    addLeaderRoute("DELETE", "/v1/jobs/{job}", guardAgainstLoss(jobs::deleteJob));
    addLeaderRoute("POST", "/v1/jobs/{job}/cancel", guardAgainstLoss(jobs::cancelJob));
    addLeaderRoute("POST", "/v1/jobs/{job}/detach", guardAgainstLoss(jobs::detachJob));
    addLeaderRoute("GET", "/v1/jobs/{job}/events", jobs::listEvents);
    addLeaderRoute("GET", "/v1/jobs/{job}/explanation", jobs::explainJob);
    addLeaderRoute("GET", "/v1/jobs/{job}/uploads", jobs::listUploads);

    BatchRoutes batches = new BatchRoutes(service);
    addLeaderRoute("GET", "/v1/batches", batches::listBatches);
    addLeaderRoute("POST", "/v1/batches", guardAgainstLoss(batches::startBatch));
    addLeaderRoute("POST", "/v1/batches/cancel", guardAgainstLoss(batches::cancelBatch));

    ResultRoutes results = new ResultRoutes(service, relay);
    addLeaderRoute("GET", "/v1/jobs/{job}/result", results::redirectDownload);
    addLeaderRoute("GET", "/v1/jobs/{job}/parts", results::listParts);
    addLeaderRoute("GET", "/v1/jobs/{job}/centers", results::relayCenters);

    ClusterRoutes cluster = new ClusterRoutes(service, peers);
    addLeaderRoute("GET", "/v1/cluster", cluster::getStatus);
    addLeaderRoute("POST", "/v1/cluster/check", guardAgainstLoss(cluster::startCheck));
    addLeaderRoute("GET", "/v1/cluster/check", guardAgainstLoss(cluster::getCheck));
    addLeaderRoute(
        "POST", "/v1/cluster/purge-quarantine", guardAgainstLoss(cluster::purgeQuarantine));
    addLeaderRoute("GET", "/v1/cluster/settings/version", cluster::getSettingsVersion);
    addLeaderRoute("POST", "/v1/cluster/settings", cluster::updateSettings);

    RecoveryRoutes recovery = new RecoveryRoutes(service, log, credentials.getClusterId());
    addLeaderRoute("POST", "/v1/cluster/confirm-workers", recovery::confirmWorkers);
    addLeaderRoute("GET", "/v1/cluster/backup", guardAgainstLoss(recovery::sendBackup));
    endpoint.addRoute("POST", "/v1/cluster/resume", recovery::resumeCluster);
    endpoint.addRoute(
        "POST",
        "/v1/cluster/recover",
        call -> {
          if (!recovery.acceptLostLogs(call)) {
            callLeader(call, recovery::acceptLostJobs);
          }
        });

    addLeaderRoute(
        "POST",
        "/v1/workers/drain",
        call -> cluster.setWorkerMode(call, WorkerEntry.Mode.DRAINING));
    addLeaderRoute(
        "POST",
        "/v1/workers/undrain",
        call -> cluster.setWorkerMode(call, WorkerEntry.Mode.ACTIVE));
    addLeaderRoute(
        "POST",
        "/v1/workers/remove",
        call -> cluster.setWorkerMode(call, WorkerEntry.Mode.REMOVED));

    MonitoringRoutes monitoring = new MonitoringRoutes(service, peers, log, credentials);
    endpoint.addRoute("GET", "/metrics", monitoring::getMetrics);
    endpoint.addPublicRoute("GET", "/ready", monitoring::getReadiness);
    endpoint.addPublicRoute("GET", "/health", call -> call.sendText(200, "ok\n"));

    STATIC_FILES.forEach(
        name -> endpoint.addPublicRoute("GET", "/" + name, call -> sendStaticFile(call, name)));
    endpoint.addPublicRoute("GET", "/", call -> sendStaticFile(call, "index.html"));
  }

  /** Wraps a handler whose answer or effect would be wrong if the catalog had lost jobs. */
  private HttpEndpoint.Handler guardAgainstLoss(HttpEndpoint.Handler handler) {
    return call -> {
      service.requireNoLoss();
      handler.handleCall(call);
    };
  }

  private void addLeaderRoute(String method, String path, HttpEndpoint.Handler handler) {
    endpoint.addRoute(method, path, call -> callLeader(call, handler));
  }

  private void callLeader(HttpCall call, HttpEndpoint.Handler handler) throws IOException {
    if (service.isLeading()) {
      handler.handleCall(call);
    } else if (!forwardToLeader(call)) {
      throw new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, log.describeOutage());
    }
  }

  /**
   * Redirects a request to the leader. A browser would drop the token on the way, so the page's
   * requests have the header {@code Winnow-Relay}, and get the leader's response.
   */
  private boolean forwardToLeader(HttpCall call) throws IOException {
    // A client that is still sending its body would see a reset connection instead of the answer.
    call.discardRequestBody();
    Optional<PeerMessage.NodeDescription> leader = peers.findRemoteLeader();
    if (leader.isPresent()) {
      URI uri = call.getExchange().getRequestURI();
      String url =
          leader.get().httpUrl()
              + uri.getRawPath()
              + (uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery());
      if (call.getExchange().getRequestHeaders().containsKey("Winnow-Relay")
          && call.getExchange().getRequestMethod().equals("GET")) {
        relay.relayResponse(call, url, ErrorCode.CLUSTER_UNAVAILABLE);
      } else {
        call.sendRedirect(url);
      }
    }
    return leader.isPresent();
  }

  private static void sendStaticFile(HttpCall call, String name) throws IOException {
    call.setHeader(
        "Content-Security-Policy",
        "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'");
    call.sendBytes(
        200,
        CONTENT_TYPES.get(name.substring(name.indexOf('.') + 1)) + "; charset=utf-8",
        ProcessInfo.readResource("/web/" + name));
  }
}
