package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.stores.source.ByteSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class IsolatedSourceTest {
  private static final InputFile FILE = new InputFile("/mount/a", 1, "");

  @AutoClose
  private final InputCallExecutor executor = new InputCallExecutor(1, Duration.ofMillis(200));

  private final Semaphore readPermits = new Semaphore(0);
  private final CountDownLatch closed = new CountDownLatch(1);

  @Test
  void keepsALateReadOutOfItsTargetAndThenClosesTheFile() throws Exception {
    ByteBuffer target = ByteBuffer.allocate(1);
    try (ByteSource source = openSource()) {
      assertThatThrownBy(() -> source.readBytes(0, target))
          .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_UNRESPONSIVE);
    }
    assertThatThrownBy(this::openSource)
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_UNRESPONSIVE);
    assertThat(closed.getCount()).isOne();

    readPermits.release(2);
    closed.await();

    assertThat(target.get(0)).isZero();
    try (ByteSource source = openSource()) {
      assertThat(source.readBytes(0, target)).isOne();
    }
    assertThat(target.get(0)).isOne();
  }

  private ByteSource openSource() throws IOException {
    return IsolatedSource.openFile(executor, _ -> new BlockingSource(), FILE, () -> false);
  }

  private final class BlockingSource implements ByteSource {
    @Override
    public int readBytes(long position, ByteBuffer target) {
      readPermits.acquireUninterruptibly();
      target.put((byte) 1);
      return 1;
    }

    @Override
    public void close() {
      closed.countDown();
    }
  }
}
