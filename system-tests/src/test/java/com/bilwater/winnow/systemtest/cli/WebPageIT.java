package com.bilwater.winnow.systemtest.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.bilwater.winnow.cli.cluster.LocalCluster;
import com.bilwater.winnow.cli.cluster.LocalNode;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;

/** The web page of a follower, in a real browser. The last tests kill nodes and add 500 jobs. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WebPageIT {
  /** More than the workers run at once, in their lanes for short tasks too. */
  private static final int BLOCKED_JOB_COUNT = 18;

  @TempDir static Path directory;
  private static CommandRunner runner;
  private static LocalCluster cluster;
  private static WinnowClient client;
  private static Browser browser;
  private static int pageCoordinatorIndex;
  private static String pageUrl;
  private static String token;
  private static MockS3Server s3;
  private static JobStatus lateJob;

  @BeforeAll
  static void startCluster() throws Exception {
    assumeTrue(Browser.findProgram("chromedriver").isPresent(), "chromedriver is not installed");
    runner = CommandRunner.create(directory);
    s3 = new MockS3Server();
    runner
        .startProgram(
            CommandRunner.WINNOW,
            "cluster up cluster --workers 3 --cores 1 --worker-option warm-up=false"
                + " --coordinator-option worker-timeout=3s",
            s3.getEnvironment())
        .expectExit(0);
    cluster = LocalCluster.open(directory.resolve("cluster"));
    client = cluster.createClient(null);
    token = Files.readString(cluster.getCredentialsDirectory().resolve("client.token")).strip();
    for (String id : List.of("first", "second")) {
      runner.runWinnow(
          0, "batch examples/night.json --output results --cluster cluster --request-id " + id);
    }
    lateJob =
        startJob(
            "old/backups",
            JobSpec.builder("matching", directory.resolve("export").toString())
                .name("backups")
                .waitForInput(Duration.ofHours(1))
                .build());
    pageCoordinatorIndex = findLeader().id().endsWith("0") ? 1 : 0;
    pageUrl = cluster.getCoordinatorUrls().get(pageCoordinatorIndex) + "/";
    browser = Browser.startBrowser();
    browser.driver().get(pageUrl);
    browser.signIn(token);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    if (browser != null) {
      browser.close();
    }
    if (runner != null) {
      runner.runWinnow(0, "cluster down cluster");
      s3.close();
    }
  }

  @BeforeEach
  void openJobs() throws Exception {
    browser.driver().get(pageUrl + "#fleet");
    browser.driver().get(pageUrl + "#jobs");
    browser.waitForText("main", "Id Name State");
  }

  private static ClusterStatus.Node findLeader() throws Exception {
    return client.getClusterStatus().nodes().stream()
        .filter(ClusterStatus.Node::leader)
        .findFirst()
        .orElseThrow();
  }

  /** Submits a job without waiting for its acceptance. */
  private static JobStatus startJob(String requestId, JobSpec spec) throws Exception {
    assertThatThrownBy(
            () ->
                client.submitJob(
                    requestId,
                    spec,
                    false,
                    _ -> {
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);
    return client.listJobs(requestId).getFirst();
  }

  @Test
  @Order(Integer.MAX_VALUE - 3)
  void marksALateJobAndNamesTheMarkerThatItWaitsFor() throws Exception {
    browser.driver().findElement(By.id("filter")).sendKeys("late");
    browser.waitForText("main", "backups LOADING LATE");
    assertThat(browser.getText("main"))
        .containsPattern(
            "Batch old.*? Active 1 Without a result 0 Late 1 .*? Waiting for input 1 Not expected"
                + " before ")
        .contains("Waiting for " + directory.resolve("export/_SUCCESS"));

    browser.driver().get(pageUrl + "#jobs/" + lateJob.id());
    browser.waitForText("h1", "LATE");
    assertThat(browser.getText(".notice")).endsWith("export/_SUCCESS");
  }

  @Test
  void namesTheSameDecidingJobAsTheExplainCommand() throws Exception {
    JobStatus lastJob =
        Collections.max(
            client.listJobs("second"), Comparator.comparingLong(JobStatus::getEndMillis));
    runner.runWinnow(0, "explain --request-id second --cluster cluster --trace trace.json");

    assertThat(Files.readString(directory.resolve("trace.json")))
        .contains(lastJob.name(), "round 1");
    assertThat(browser.getText("main"))
        .contains("Decided by " + lastJob.name() + ", whose longest step was ");
    browser.driver().get(pageUrl + "#jobs/" + lastJob.id());
    browser.waitForText("main", "Critical path");
    assertThat(browser.getText("main"))
        .containsPattern("loading [0-9.]+ s worker")
        .contains("Reruns after a driver change 0");
  }

  @Test
  void showsTheTotalsOfEachBatch() {
    assertThat(browser.getText("main"))
        .containsPattern(
            "Batch second.*? Succeeded 3 of 3 Active 0 .*Batch first.*? Succeeded 3 of 3 ");
  }

  @Test
  void countsUnsubmittedAndDeletedJobsAndStopsACancelledRun() throws Exception {
    BatchRun run = client.startBatch("partial", List.of("x", "y", "z"));
    browser.waitForText("main", "Succeeded 0 of 3 Active 0 Without a result 0 Not submitted 3");
    client.submitBatchJob(run, createInvalidSpec("x"), false, _ -> {});
    client.deleteJob(client.submitBatchJob(run, createInvalidSpec("y"), false, _ -> {}).id());
    runner.runWinnow(0, "cancel --request-id partial --cluster cluster");

    assertThatThrownBy(() -> client.submitBatchJob(run, createInvalidSpec("z"), false, _ -> {}))
        .hasMessageContaining("was cancelled");
    browser.waitForText(
        "main", "0 of 3 Active 0 Without a result 1 Not submitted 1 Expired or deleted 1");
    assertThat(runner.runWinnow(0, "list --request-id partial --cluster cluster").readStdout())
        .contains(
            "2 of 3 jobs have ended, 1 without a result, 1 expired or deleted, 1 not submitted");
  }

  private static JobSpec createInvalidSpec(String name) {
    return JobSpec.createWithDefaults(name, "kmeans", "/missing", 0, Map.of());
  }

  @Test
  void marksTheContentAsStaleWhileTheCoordinatorIsPaused() throws Exception {
    browser.driver().manage().window().setSize(new Dimension(800, 400));
    browser.driver().executeScript("scrollTo(0, document.body.scrollHeight)");
    long pid = client.getClusterStatus().nodes().get(pageCoordinatorIndex).pid();
    sendSignal("STOP", pid);
    try {
      browser.waitForText("#error", "stale");
      assertThat(browser.getText("#error")).contains("has not responded yet");
      assertThat(
              browser.evaluateScript(
                  "[scrollY > 0, document.querySelector('#error').getBoundingClientRect().top >= 0,"
                      + " getComputedStyle(document.querySelector('main')).opacity < 1].join()"))
          .isEqualTo("true,true,true");
    } finally {
      sendSignal("CONT", pid);
      browser.driver().manage().window().setSize(new Dimension(1300, 900));
    }
    CommandRunner.waitUntil(() -> browser.getText("#error").isEmpty());
    assertThat(browser.getText(".stale")).isEmpty();
  }

  private static void sendSignal(String name, long pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start().waitFor())
        .isZero();
  }

  @Test
  void keepsScrollOffsetFocusAndSelectionWhileUpdatesContinue() throws Exception {
    browser.driver().manage().window().setSize(new Dimension(390, 800));
    browser
        .driver()
        .executeScript(
            """
            window.link = document.querySelector("main a");
            link.focus();
            getSelection().selectAllChildren(link);
            link.closest(".table").scrollLeft = 120;
            """);
    String name = browser.getText("main a");
    runner.runWinnow(
        0, "batch examples/night.json --output results --cluster cluster --request-id third");
    browser.waitForText("main", "Batch third");
    browser.waitForRefresh();

    assertThat(
            browser.evaluateScript(
                "[document.activeElement === link, String(getSelection()),"
                    + " link.closest('.table').scrollLeft].join()"))
        .isEqualTo("true," + name + ",120");
    browser.driver().manage().window().setSize(new Dimension(1300, 900));
  }

  @Test
  void restoresTheFilterOnBackAndNamesEachPage() throws Exception {
    assertThat(browser.driver().getTitle()).isEqualTo("Jobs - Winnow");
    browser.driver().findElement(By.id("filter")).sendKeys("backbone");
    CommandRunner.waitUntil(() -> !browser.getText("main").contains("caches"));
    browser.driver().findElement(By.linkText("backbone")).click();
    browser.waitForText("main", "Records left");
    assertThat(browser.driver().getTitle()).startsWith("backbone (job ");

    browser.driver().navigate().back();
    browser.waitForText("main", "Batch first");
    assertThat(browser.getText("main")).doesNotContain("caches");
  }

  @Test
  void showsWhatEachRoundLeaves() throws Exception {
    openJob("msf", "source,target,weight\na,b,1\nb,c,2\na,c,3\n");

    assertThat(
            browser.evaluateScript(
                "[...document.querySelector('tbody').rows].map(row =>"
                    + " row.cells[3].innerText).join()"))
        .matches("([23],)*2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "latency_ms,loss | Horizontal: latency_ms. Vertical: loss.",
        "lat,lon | Horizontal: lon. Vertical: lat.",
        "\"rtt, mean\",\"rtt \"\"max\"\"\" | Horizontal: rtt, mean. Vertical: rtt \"max\"."
      })
  void orientsThePlotByTheMetric(String header, String expectedAxes) throws Exception {
    openJob("kmeans --k 2", header + "\n1.5,10.5\n2.5,11.5\n40.5,60.5\n");

    browser.waitForText("main", expectedAxes);
    assertThat(browser.evaluateScript("document.querySelectorAll('svg circle').length"))
        .isEqualTo("2");
    assertThat(
            browser.evaluateScript(
                "[...document.querySelectorAll('svg text')].map(text => text.textContent)"))
        .contains("20");
  }

  private static List<String> listTickLabels(String anchor) {
    return Stream.of(
            browser
                .evaluateScript(
                    "[...document.querySelectorAll('svg line + text[text-anchor=%s]')].map(text => text.textContent).join()"
                        .formatted(anchor))
                .split(","))
        .toList();
  }

  /** Returns {@code expression}, in which {@code module} is the page's script {@code name}. */
  private static Object evaluateModule(String name, String expression) {
    return browser
        .driver()
        .executeAsyncScript(
            "import('/%s').then((module) => %s).then(arguments[0], arguments[0])"
                .formatted(name, expression));
  }

  @Test
  void plotsACenterWhoseCandidateIdHasALineBreak() {
    String csv = "center,x,y,point_count,id\\n0,1,2,3,\"a\\nb\"\\n1,5,7,3,c\\n";

    assertThat(evaluateModule("plot.js", "module.createCenterPlot('" + csv + "', {})[1].outerHTML"))
        .asString()
        .contains("2 centers.")
        .doesNotContain("NaN");
  }

  @Test
  void explainsThePauseBeforeARetriedJob() {
    String job = "{id: '1', steps: [{name: 'loading', seconds: 1}], submitted_at_millis: 9000}";

    assertThat(
            evaluateModule(
                "explanation.js", "module.describeDecidingJob(" + job + ", 0).textContent"))
        .asString()
        .contains("It was submitted 9");
  }

  @Test
  void scalesThePlotByTheCoordinateThatVaries() throws Exception {
    openJob("kmeans --k 3", "x,y\n2027,1\n2027,3\n2027,9\n");
    browser.waitForText("main", "3 centers.");

    assertThat(listTickLabels("end")).contains("1", "3", "9");
  }

  @Test
  void labelsNearbyLargeValuesDistinctly() throws Exception {
    openJob("kmeans --k 2", "x,y\n1799446800001,0\n1799446800009,1\n");
    browser.waitForText("main", "2 centers.");

    assertThat(listTickLabels("middle")).doesNotHaveDuplicates().contains("1", "9");
    assertThat(browser.getText("main")).contains("Horizontal: x − 1799446800000.");
  }

  @Test
  void labelsOnlyValidLatitudesOnANarrowScreen() throws Exception {
    browser.driver().manage().window().setSize(new Dimension(390, 800));
    try {
      openJob("kmeans --k 3", "lat,lon\n-60.5,-170.5\n0.5,0.5\n60.5,170.5\n");
      browser.driver().navigate().refresh();
      browser.waitForText("main", "3 centers.");

      assertThat(listTickLabels("end"))
          .hasSizeGreaterThan(1)
          .allMatch(label -> Math.abs(Double.parseDouble(label)) <= 90);
    } finally {
      browser.driver().manage().window().setSize(new Dimension(1300, 900));
      browser.driver().navigate().refresh();
    }
  }

  @Test
  void plotsNoCentersOfThreeDimensions() throws Exception {
    openJob("kmeans --k 2", "x,y,point_count_7d\n1,2,3\n40,50,60\n");
    CommandRunner.waitUntil(() -> !browser.getText("main").contains("Loading the centers"));

    assertThat(browser.getText("main")).doesNotContain("Horizontal", "cannot be plotted");
  }

  @Test
  void showsAJobWhileItsCentersArePending() throws Exception {
    browser
        .driver()
        .executeScript(
            """
            const sendRequest = fetch;
            const gate = new Promise((resolve) => (window.releaseCenters = resolve));
            window.fetch = (url, options) => (url.endsWith("/centers") ? gate : Promise.resolve()).then(() => sendRequest(url, options));
            """);
    try {
      openJob("kmeans --k 2", "x,y\n1,2\n40,50\n");
      assertThat(browser.getText("main"))
          .contains("SUCCEEDED", "Records left", "Loading the centers");
    } finally {
      browser.driver().executeScript("releaseCenters()");
    }
    browser.waitForText("main", "2 centers.");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"1234567890123457 | 1,234,567,890,123,457", "0.1 | 0.1", "1e198 | 1e+198"})
  void showsExactTotals(String weight, String expectedText) throws Exception {
    openJob("msf", "source,target,weight\n1,2," + weight + "\n");

    assertThat(browser.getText("main")).contains("total weight " + expectedText + " ");
  }

  @Test
  void escapesABidirectionalControlInAName() throws Exception {
    String id =
        client.submitJob("bidi", createInvalidSpec("a" + (char) 0x202e + "b"), false, _ -> {}).id();
    browser.driver().get(pageUrl + "#jobs/" + id);
    browser.waitForText("h1", "REFUSED");

    assertThat(List.of(browser.getText("h1"), browser.driver().getTitle()))
        .allMatch(text -> text.startsWith("a\\" + "u202eb ("));
  }

  @Test
  void removesADeletedJobAndItsErrorOnSignOut() throws Exception {
    client.deleteJob(openJob("msf", "1,2\n"));
    browser.waitForText("#error", "was deleted");
    String content = browser.getText("main");
    browser.driver().findElement(By.id("sign-out")).click();
    String error = browser.getText("#error");
    browser.signIn(token);

    assertThat(List.of(content, error)).containsOnly("");
  }

  /** Returns the job's id. */
  private static String openJob(String command, String input) throws Exception {
    Files.writeString(directory.resolve("input.csv"), input);
    String id =
        runner
            .runWinnow(
                0,
                "run "
                    + command
                    + " --input input.csv --output output.csv --cluster cluster --json")
            .readJson(JobStatus.class)
            .id();
    browser.driver().get(pageUrl + "#jobs/" + id);
    browser.waitForText("main", "SHA-256");
    return id;
  }

  @Test
  void signsOutAndKeepsTheFormAfterAWrongToken() throws Exception {
    browser.driver().findElement(By.id("sign-out")).click();
    assertThat(browser.getText("main")).isEmpty();
    browser.evaluateScript("document.querySelector('#token').value = 'x'.repeat(500000)");
    browser.driver().findElement(By.cssSelector("#login button")).click();
    assertThat(browser.driver().findElement(By.id("login")).isDisplayed()).isTrue();
    browser.signIn("wrong");
    browser.waitForText("#error", "not this cluster's client token");

    browser.signIn(token);
    browser.waitForText("main", "Batch first");
  }

  @Test
  @Order(Integer.MAX_VALUE - 2)
  void followsWaitingJobsThroughTheLossOfTheLeaderAndAWorker() throws Exception {
    // Each job's task occupies a core until S3 responds.
    CompletableFuture<MockS3Server.Fault> response = new CompletableFuture<>();
    s3.putObject("links.csv", "1,2\n".getBytes(UTF_8));
    s3.setFaultSelector(_ -> response.join());
    for (int index = 0; index < BLOCKED_JOB_COUNT; index++) {
      JobSpec spec = JobSpec.builder("msf", "s3://bucket/links.csv").name("job-" + index).build();
      startJob("blocked/" + spec.name(), spec);
    }
    browser.waitForText("main", "Waiting for a free core");

    browser.driver().get(pageUrl + "#fleet");
    browser.waitForText("main", "Down 0");
    LocalNode worker = cluster.listNodes().getLast();
    JobStatus hostedJob =
        client.listJobs("blocked").stream()
            .filter(job -> worker.getId().equals(job.progress().driverWorkerId()))
            .findFirst()
            .orElseThrow();
    ProcessHandle.of(findLeader().pid()).orElseThrow().destroyForcibly();
    worker.findProcess().orElseThrow().destroyForcibly();

    browser.waitForText("main", "Down 2");
    browser.driver().navigate().refresh();
    browser.waitForText("main", "Workers up 2 of 3");
    assertThat(browser.driver().getCurrentUrl()).isEqualTo(pageUrl + "#fleet");

    response.complete(MockS3Server.Fault.NONE);
    CommandRunner.waitUntil(
        () ->
            client.listJobs("blocked").stream().allMatch(job -> job.state() == JobState.SUCCEEDED));
    JobStatus rerunJob =
        client.listJobs("blocked").stream()
            .filter(job -> job.rounds().getFirst().rerunWorkerIds().contains(worker.getId()))
            .findFirst()
            .orElseThrow();
    browser.driver().get(pageUrl + "#jobs/" + rerunJob.id());
    browser.waitForText("main", "Reruns from");
    assertThat(browser.getText("tbody tr")).startsWith("1. ").contains(worker.getId());
    assertThat(browser.getText("main"))
        .containsPattern("Repeated tasks Step Worker Cause .*" + worker.getId());
    browser.driver().get(pageUrl + "#jobs/" + hostedJob.id());
    browser.waitForText("main", "until driver");
    assertThat(browser.getText("main"))
        .containsPattern("until driver \\d+ [^a-z]+ m?s " + worker.getId());
    assertThat(client.getJob(lateJob.id()).isWaitingForInput()).isTrue();
  }

  @Test
  @Order(Integer.MAX_VALUE - 1)
  void showsAndCancelsAnOldActiveJob() throws Exception {
    JobSpec invalidSpec = createInvalidSpec("invalid");
    try (ExecutorService executor = Executors.newFixedThreadPool(16)) {
      IntStream.range(0, 500)
          .forEach(
              index ->
                  executor.submit(
                      () -> client.submitJob("filler-" + index, invalidSpec, false, _ -> {})));
    }
    browser.waitForText("main", "the active jobs and the latest 500");
    browser.waitForRefresh();
    assertThat(browser.getText("main")).contains("Batch old").doesNotContain("Batch first");

    runner.runWinnow(0, "cancel --request-id old --cluster cluster");
    assertThat(client.listJobs("old"))
        .extracting(JobStatus::state)
        .containsExactly(JobState.CANCELLED);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void showsLostResultsAndNoProgressWithoutWorkers() throws Exception {
    runner.runWinnow(
        0, "batch examples/night.json --output results --cluster cluster --request-id last");
    client.getClusterStatus().nodes().stream()
        .filter(node -> node.role().equals("worker") && node.state().equals("UP"))
        .forEach(node -> ProcessHandle.of(node.pid()).orElseThrow().destroyForcibly());
    CommandRunner.waitUntil(
        () -> client.listJobs("last").stream().allMatch(JobStatus::isResultLost));
    browser.waitForText("main", "backbone RESULT UNAVAILABLE");
    // A submission is confirmed only while half of the members are up.
    for (ClusterStatus.Node node : client.getClusterStatus().nodes()) {
      if (node.role().equals("worker")) {
        runner.runWinnow(0, "cluster remove " + node.id() + " --cluster cluster");
      }
    }
    JobStatus previous = client.listJobs("last").getFirst();
    startJob(
        "idle/" + previous.name(),
        JobSpec.builder(previous.type(), previous.inputLocation()).name(previous.name()).build());

    browser.waitForText("main", "Waiting for a worker that is up");
    browser.waitForRefresh();
    assertThat(browser.getText("main"))
        .containsPattern("Batch last.*? Succeeded 0 of 3 Active 0 Without a result 3 ")
        .contains("backbone RESULT UNAVAILABLE")
        .doesNotContain("SUCCEEDED", "Progress", "Estimated finish");
  }
}
