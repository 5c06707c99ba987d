package com.bilwater.winnow.server;

import com.bilwater.winnow.server.node.ProcessInfo;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/**
 * Bytes that version 1 of each stored format wrote. They must stay readable, so never regenerate
 * them.
 */
public final class GoldenFiles {
  private GoldenFiles() {}

  public static byte[] readBytes(String name) {
    String text =
        new String(ProcessInfo.readResource("/golden/" + name + ".hex"), StandardCharsets.US_ASCII);
    return HexFormat.of().parseHex(text.replaceAll("\\s", ""));
  }
}
