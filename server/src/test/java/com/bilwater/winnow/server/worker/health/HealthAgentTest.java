package com.bilwater.winnow.server.worker.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class HealthAgentTest {
  @TempDir Path root;

  @Test
  void aBlockedFileScanDelaysNeitherTheProbesNorTheNextScan() throws Exception {
    Path directory = Files.createDirectory(root.resolve("data"));
    Semaphore startedScans = new Semaphore(0);
    Semaphore scanPermits = new Semaphore(0);
    Runnable fileScan =
        () -> {
          startedScans.release();
          scanPermits.acquireUninterruptibly();
          throw new IllegalStateException("injected failure");
        };
    try (RpcClient<Message> client =
            RpcClient.create(
                Message.class,
                ClusterCredentials.generateInMemory(),
                TransportOptions.createDefault(false));
        HealthAgent agent = new HealthAgent(client, () -> {})) {
      agent.start(directory, 256 << 20, fileScan, 10);
      startedScans.acquire();
      Files.move(directory, root.resolve("detached"));
      while (agent.getDiskReport().error() == null) {
        Thread.sleep(10);
      }
      Thread.sleep(1_000);
      assertThat(startedScans.availablePermits()).isZero();

      scanPermits.release(Integer.MAX_VALUE);
      startedScans.acquire();
    }
  }
}
