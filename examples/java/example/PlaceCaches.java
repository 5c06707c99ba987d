package example;

import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Places 25 caches among the viewers of an export, and downloads the centers and each viewer's
 * cache. WINNOW_CLUSTER and WINNOW_CREDENTIALS select the cluster.
 *
 * <p>Arguments: INPUT_DIRECTORY OUTPUT_DIRECTORY DATE. A rerun attaches to the job of that date.
 */
public final class PlaceCaches {
  private PlaceCaches() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    List<URI> urls =
        Stream.of(System.getenv("WINNOW_CLUSTER").split(",")).map(URI::create).toList();
    var credentials = ClientCredentials.load(Path.of(System.getenv("WINNOW_CREDENTIALS")));
    var client = new WinnowClient(urls, credentials, Duration.ofMinutes(2));

    JobSpec spec =
        JobSpec.builder("kmeans", Path.of(arguments[0]).toAbsolutePath().toString())
            .name("caches")
            .seed(1)
            .parameter("k", 25)
            .parameter("list_assignments", true)
            .inputOptions(InputOptions.builder().maxInvalidFraction(0.001).build())
            .waitForInput(Duration.ofHours(2))
            .timeout(Duration.ofMinutes(30))
            .build();
    JobStatus job = client.submitJob(arguments[2] + "/caches", spec, false, status -> {});
    job = client.waitForJob(job.id(), null, status -> {});
    if (job.state() != JobState.SUCCEEDED) {
      System.err.println(job.state() + ": " + job.reason());
      System.exit(1);
    }

    Path outputDirectory = Files.createDirectories(Path.of(arguments[1]));
    client.downloadTable(job, "assignments", outputDirectory.resolve("caches.assignments.csv"));
    client.downloadResult(job, outputDirectory.resolve("caches.csv"));
  }
}
