package com.bilwater.winnow.server.worker.download;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import org.junit.jupiter.api.Test;

class ManifestCacheTest {
  private long nowNanos;
  private int requestCount;
  private boolean published = true;
  private final ManifestCache cache = new ManifestCache(this::requestResult, () -> nowNanos);

  private CatalogMessage.PublishedResult requestResult(long jobId) {
    requestCount++;
    if (!published) {
      throw new WinnowException(ErrorCode.JOB_NOT_FINISHED, "injected");
    }
    return new CatalogMessage.PublishedResult(null, jobId, false);
  }

  @Test
  void asksTheLeaderOncePerLifetimeWhileOtherJobsPass() {
    for (long otherJobId = 2; otherJobId < 12; otherJobId++) {
      assertThat(cache.getResult(1).capRecords()).isEqualTo(1);
      assertThat(cache.getResult(otherJobId).capRecords()).isEqualTo(otherJobId);
    }
    assertThat(requestCount).isEqualTo(11);
    nowNanos = ManifestCache.LIFETIME.toNanos();
    published = false;
    assertThatThrownBy(() -> cache.getResult(1)).hasMessage("injected");
  }

  @Test
  void keepsNoFailure() {
    published = false;
    assertThatThrownBy(() -> cache.getResult(1)).hasMessage("injected");
    published = true;
    assertThat(cache.getResult(1).capRecords()).isEqualTo(1);
  }
}
