package com.bilwater.winnow.stores.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class S3SettingsTest {
  @ParameterizedTest
  @CsvSource({
    "'',eu-west-1,logs,https://logs.s3.eu-west-1.amazonaws.com/key",
    "'',eu-west-1,old.logs,https://s3.eu-west-1.amazonaws.com/old.logs/key",
    "'',us-east-1,old_logs,https://s3.us-east-1.amazonaws.com/old_logs/key",
    "'',cn-north-1,logs,https://logs.s3.cn-north-1.amazonaws.com.cn/key",
    "https://s3.example:443/,'',logs,https://s3.example/logs/key",
    "http://s3.example:80/base,'',logs,http://s3.example/base/logs/key",
    "http://s3.example:443,'',logs,http://s3.example:443/logs/key",
    "http://s3.example:8080,'',logs,http://s3.example:8080/logs/key"
  })
  void formatsObjectUrl(String endpoint, String region, String bucket, String expectedUrl) {
    S3Settings settings =
        S3Settings.parseEnvironment(
            Map.of(
                "AWS_ENDPOINT_URL",
                endpoint,
                "AWS_REGION",
                region,
                "AWS_ACCESS_KEY_ID",
                "test-key",
                "AWS_SECRET_ACCESS_KEY",
                "test-secret"));
    assertThat(settings.formatUrl(settings.region(), bucket, "key")).isEqualTo(expectedUrl);
  }

  @ParameterizedTest
  @ValueSource(strings = {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"})
  void refusesAKeyWithALineBreakWithoutQuotingIt(String name) {
    Map<String, String> environment =
        new HashMap<>(Map.of("AWS_ACCESS_KEY_ID", "key", "AWS_SECRET_ACCESS_KEY", "secret"));
    environment.put(name, "confidential\nconfidential");

    assertThatThrownBy(() -> S3Credentials.readCredentials(environment))
        .hasMessageContaining(name)
        .hasMessageNotContaining("confidential");
  }
}
