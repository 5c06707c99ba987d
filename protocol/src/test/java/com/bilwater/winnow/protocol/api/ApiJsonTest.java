package com.bilwater.winnow.protocol.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.job.JobSpec;
import org.junit.jupiter.api.Test;

class ApiJsonTest {
  @Test
  void seedOfAnApiJobIsExactOrRefused() {
    String job = "{\"seed\": 922337203685477580%d}";
    assertThat(ApiJson.GSON.fromJson(job.formatted(7), JobSpec.class).seed())
        .isEqualTo(Long.MAX_VALUE);
    assertThatThrownBy(() -> ApiJson.GSON.fromJson(job.formatted(8), JobSpec.class))
        .hasMessageContaining("seed");
  }
}
