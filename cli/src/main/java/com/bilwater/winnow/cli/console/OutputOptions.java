package com.bilwater.winnow.cli.console;

import com.bilwater.winnow.protocol.api.ApiJson;
import com.google.gson.stream.JsonWriter;
import java.io.StringWriter;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** Selects between text and one JSON document on standard output. */
public final class OutputOptions {
  @Option(names = "--json", description = "Print one JSON document on standard output.")
  private boolean json;

  /** Prints {@code document} as JSON, or else the text. */
  public void printResult(Object document, Supplier<String> text) {
    System.out.println(json ? formatJson(document) : text.get().stripTrailing());
  }

  public static String formatJson(Object document) {
    StringWriter text = new StringWriter();
    JsonWriter writer = new JsonWriter(text);
    writer.setIndent("  ");
    ApiJson.GSON.toJson(document, document.getClass(), writer);
    return text.toString();
  }
}
