package com.bilwater.winnow.cli.console;

import com.bilwater.winnow.protocol.api.ApiJson;
import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** Selects between text and one JSON document on standard output. */
public final class OutputOptions {
  @Option(names = "--json", description = "Print one JSON document on standard output.")
  private boolean json;

  /** Prints {@code document} as JSON, or else the text. */
  public void printResult(Object document, Supplier<String> text) {
    System.out.println(json ? formatJson(document) : text.get().stripTrailing());
    // Text is exempt, because a reader such as head may close the pipe early.
    if (json && System.out.checkError()) {
      String message = "Cannot write the JSON document to standard output; check its file or pipe";
      throw new UncheckedIOException(message, new IOException(message));
    }
  }

  public static String formatJson(Object document) {
    StringWriter text = new StringWriter();
    JsonWriter writer = new JsonWriter(text);
    writer.setIndent("  ");
    ApiJson.GSON.toJson(document, document.getClass(), writer);
    return text.toString();
  }
}
