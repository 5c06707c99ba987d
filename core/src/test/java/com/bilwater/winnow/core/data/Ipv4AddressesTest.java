package com.bilwater.winnow.core.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class Ipv4AddressesTest {
  private static final String OCTET = "(0|[1-9][0-9]?|1[0-9][0-9]|2[0-4][0-9]|25[0-5])";
  private static final Pattern CANONICAL = Pattern.compile(OCTET + "(\\." + OCTET + "){3}");

  @Test
  void parsesExactlyTheCanonicalTextsAndFormatsThemAsGiven() {
    List<String> oddParts =
        List.of(
            "", "00", "01", "010", "256", "999", "1000", "0001", "1 ", "+1", "-1", "1a", "/", ":",
            "é", ".", "12345");
    SplittableRandom random = new SplittableRandom(1);
    StringColumn parsed = new StringColumn(2);
    StringColumn formatted = new StringColumn(1);
    for (int trial = 0; trial < 100_000; trial++) {
      String text =
          Stream.generate(
                  () ->
                      random.nextInt(8) == 0
                          ? oddParts.get(random.nextInt(oddParts.size()))
                          : Integer.toString(random.nextInt(256)))
              .limit(random.nextInt(8) == 0 ? random.nextInt(1, 6) : 4)
              .collect(Collectors.joining("."));
      byte[] bytes = text.getBytes(UTF_8);
      // The value ends up to 20 bytes before the end of the column's array.
      int offset = Math.max(0, parsed.getBytes().length - bytes.length - random.nextInt(20));
      parsed.setValue(0, new byte[offset], 0, offset);
      parsed.setValue(1, bytes, 0, bytes.length);
      long address = Ipv4Addresses.parseAddress(parsed, 1);
      assertEquals(CANONICAL.matcher(text).matches(), address != Ipv4Addresses.NO_ADDRESS, text);
      if (address != Ipv4Addresses.NO_ADDRESS) {
        Ipv4Addresses.formatAddress(address, new byte[Ipv4Addresses.MAX_TEXT_BYTES], formatted, 0);
        assertEquals(text, new String(formatted.getBytes(), 0, formatted.getLength(0), UTF_8));
      }
    }
  }
}
