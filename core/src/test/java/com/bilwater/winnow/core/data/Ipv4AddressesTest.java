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
    StringColumn parsed = new StringColumn(300);
    StringColumn formatted = new StringColumn(1);
    Ipv4Parser parser = new Ipv4Parser();
    long[] addresses = new long[300];
    for (int trial = 0; trial < 1000; trial++) {
      String[] texts = new String[random.nextInt(1, 301)];
      for (int row = 0; row < texts.length; row++) {
        texts[row] =
            Stream.generate(
                    () ->
                        random.nextInt(6) == 0
                            ? oddParts.get(random.nextInt(oddParts.size()))
                            : Integer.toString(random.nextInt(256) >> random.nextInt(8)))
                .limit(random.nextInt(8) == 0 ? random.nextInt(1, 6) : 4)
                .collect(Collectors.joining("."));
        byte[] bytes = texts[row].getBytes(UTF_8);
        parsed.setValue(row, bytes, 0, bytes.length);
      }
      parser.parseAddresses(parsed, texts.length, addresses);
      for (int row = 0; row < texts.length; row++) {
        assertEquals(
            CANONICAL.matcher(texts[row]).matches(),
            addresses[row] != Ipv4Addresses.NO_ADDRESS,
            texts[row]);
        if (addresses[row] != Ipv4Addresses.NO_ADDRESS) {
          formatted.setAddresses(0, 1, addresses, row);
          assertEquals(
              texts[row], new String(formatted.getBytes(), 0, formatted.getLength(0), UTF_8));
        }
      }
    }
  }
}
