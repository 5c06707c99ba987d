package com.bilwater.winnow.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.runtime.NodeCounter;
import java.io.IOException;
import java.util.Locale;

/** Builds a response in the Prometheus text format. Add the samples of a metric consecutively. */
public final class MetricsPage {
  private final StringBuilder text = new StringBuilder();
  private String previousName = "";

  /** Adds a sample of a gauge; {@code labels} alternates names and values. */
  public void addGauge(String name, String help, double value, String... labels) {
    addSample("gauge", name, help, value, labels);
  }

  /** Adds a sample of a counter, whose name ends in {@code _total}. */
  public void addCounter(String name, String help, double value, String... labels) {
    addSample("counter", name, help, value, labels);
  }

  /** Adds every {@link NodeCounter}. A label appears once it has been counted. */
  public void addNodeCounters() {
    for (NodeCounter counter : NodeCounter.values()) {
      String name = "winnow_" + counter.name().toLowerCase(Locale.ROOT) + "_total";
      String help = counter.getDescription();
      String labelName = counter.getLabelName();
      if (labelName.isEmpty()) {
        addCounter(name, help, (double) counter.getTotal());
      } else {
        counter
            .getCountsByLabel()
            .forEach(
                (label, count) -> addCounter(name, help, count.doubleValue(), labelName, label));
      }
    }
  }

  /** Sends the page as the response to {@code call}. */
  public void sendTo(HttpCall call) throws IOException {
    call.sendBytes(
        200, "text/plain; version=0.0.4; charset=utf-8", text.toString().getBytes(UTF_8));
  }

  private void addSample(String type, String name, String help, double value, String[] labels) {
    if (!name.equals(previousName)) {
      text.append("# HELP ").append(name).append(' ').append(help).append('\n');
      text.append("# TYPE ").append(name).append(' ').append(type).append('\n');
      previousName = name;
    }
    text.append(name);
    for (int index = 0; index < labels.length; index += 2) {
      String escapedValue =
          labels[index + 1].replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
      text.append(index == 0 ? '{' : ',').append(labels[index]);
      text.append("=\"").append(escapedValue).append('"');
    }
    text.append(labels.length > 0 ? "} " : " ");
    text.append(value == (long) value ? Long.toString((long) value) : Double.toString(value));
    text.append('\n');
  }
}
