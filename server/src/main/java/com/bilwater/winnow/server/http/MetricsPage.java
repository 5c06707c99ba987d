package com.bilwater.winnow.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.runtime.NodeCounter;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** Builds a response in the Prometheus text format. Add the samples of a metric consecutively. */
public final class MetricsPage {
  private final StringBuilder text = new StringBuilder();
  private String previousName = "";

  /** Adds a sample, with one value for each label of {@code metric}. */
  public void addSample(Metric metric, double value, String... labelValues) {
    appendSample(
        metric.getSeriesName(),
        metric.getDescription(),
        value,
        metric.getLabelNames(),
        labelValues);
  }

  /** Adds every {@link NodeCounter}. A label appears once it has been counted. */
  public void addNodeCounters() {
    for (NodeCounter counter : NodeCounter.values()) {
      String name = getSeriesName(counter);
      String help = counter.getDescription();
      String labelName = counter.getLabelName();
      if (labelName.isEmpty()) {
        appendSample(name, help, (double) counter.getTotal(), List.of());
      } else {
        counter
            .getCountsByLabel()
            .forEach(
                (label, count) ->
                    appendSample(name, help, count.doubleValue(), List.of(labelName), label));
      }
    }
  }

  /** Returns the name of {@code counter} in Prometheus. */
  public static String getSeriesName(NodeCounter counter) {
    return "winnow_" + counter.name().toLowerCase(Locale.ROOT) + "_total";
  }

  /** Sends the page as the response to {@code call}. */
  public void sendTo(HttpCall call) throws IOException {
    call.sendBytes(
        200, "text/plain; version=0.0.4; charset=utf-8", text.toString().getBytes(UTF_8));
  }

  private void appendSample(
      String name, String help, double value, List<String> labelNames, String... labelValues) {
    if (!name.equals(previousName)) {
      String type = name.endsWith("_total") ? "counter" : "gauge";
      text.append("# HELP ").append(name).append(' ').append(help).append('\n');
      text.append("# TYPE ").append(name).append(' ').append(type).append('\n');
      previousName = name;
    }
    text.append(name);
    for (int index = 0; index < labelNames.size(); index++) {
      String escapedValue =
          labelValues[index].replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
      text.append(index == 0 ? '{' : ',').append(labelNames.get(index));
      text.append("=\"").append(escapedValue).append('"');
    }
    text.append(labelNames.isEmpty() ? " " : "} ");
    text.append(value == (long) value ? Long.toString((long) value) : Double.toString(value));
    text.append('\n');
  }
}
