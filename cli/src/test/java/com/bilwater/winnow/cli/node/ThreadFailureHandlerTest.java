package com.bilwater.winnow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ThreadFailureHandlerTest {
  private static boolean exitsAfterFailure(Thread.Builder builder, Throwable failure) {
    AtomicBoolean exited = new AtomicBoolean();
    new ThreadFailureHandler(() -> exited.set(true))
        .uncaughtException(builder.name("heartbeat").unstarted(() -> {}), failure);
    return exited.get();
  }

  @Test
  void exitsIfAnErrorEndsAPlatformThread() {
    Error failure = new OutOfMemoryError("unable to create native thread");

    assertThat(exitsAfterFailure(Thread.ofPlatform(), failure)).isTrue();
    assertThat(exitsAfterFailure(Thread.ofVirtual(), failure)).isFalse();
  }

  @Test
  @ExpectedToFail("Service threads are not told from the threads of pools")
  void exitsIfAnExceptionEndsAServiceThread() {
    assertThat(exitsAfterFailure(Thread.ofPlatform(), new IllegalStateException())).isTrue();
  }
}
