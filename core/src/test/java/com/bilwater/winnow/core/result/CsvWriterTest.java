package com.bilwater.winnow.core.result;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CsvWriterTest {
  private static final List<Column> COLUMNS =
      List.of(new Column("weight", ColumnType.FLOAT64), new Column("id", ColumnType.INT64));

  private final RecordBatch batch = new RecordBatch(Column.getTypes(COLUMNS));

  private String formatBatch() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    CsvWriter writer = new CsvWriter(COLUMNS, output);
    writer.writeBatch(batch);
    writer.finish();
    return output.toString(UTF_8);
  }

  /** Returns a number of at most {@code digitCount} digits, most of which are 0 or 9. */
  private static long generateNumber(SplittableRandom random, int digitCount, boolean signed) {
    long value = 0;
    for (int digit = random.nextInt(digitCount + 1); digit > 0; digit--) {
      value = 10 * value + Math.clamp(random.nextInt(-20, 20), 0, 9);
    }
    return signed && random.nextBoolean() ? -value : value;
  }

  @Test
  void columnarFormatEqualsPlainDecimals() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      batch.setRowCount(random.nextInt(1, 2 * ColumnarFormatter.MAX_ROWS));
      StringBuilder expected = new StringBuilder();
      for (int row = 0; row < batch.getRowCount(); row++) {
        BigDecimal weight =
            BigDecimal.valueOf(generateNumber(random, 1 + seed % 15, seed % 7 < 3), 6);
        long id = generateNumber(random, 1 + seed % 18, seed % 11 < 5);
        batch.getDoubles(0)[row] = weight.doubleValue();
        batch.getLongs(1)[row] = id;
        expected.append(weight.stripTrailingZeros().toPlainString() + "," + id + "\n");
      }
      int rowCount = Math.min(batch.getRowCount(), ColumnarFormatter.MAX_ROWS);
      assertThat(new ColumnarFormatter(batch.getTypes()).formatRows(batch, 0, rowCount)).isTrue();
      assertThat(formatBatch()).as("seed %d", seed).isEqualTo(expected.toString());
    }
  }

  @Test
  void formatsAddressesAndStringsOfEveryLength() {
    List<Column> columns =
        List.of(new Column("address", ColumnType.STRING), new Column("name", ColumnType.STRING));
    RecordBatch rows = new RecordBatch(Column.getTypes(columns));
    List<String> quotedNames = List.of("", "/a", "a,b", "#a", " a", "a\tb");
    for (int maxLength = 1; maxLength < 80; maxLength++) {
      SplittableRandom random = new SplittableRandom(maxLength);
      rows.setRowCount(random.nextInt(1, 2 * ColumnarFormatter.MAX_ROWS));
      StringBuilder expected = new StringBuilder();
      for (int row = 0; row < rows.getRowCount(); row++) {
        byte[] octets = new byte[Integer.BYTES];
        random.nextBytes(octets);
        long[] address = {Integer.toUnsignedLong(ByteBuffer.wrap(octets).getInt())};
        rows.getStrings(0).setAddresses(row, 1, address, 0);
        boolean quoted = random.nextInt(3000) == 0;
        String name =
            quoted
                ? quotedNames.get(maxLength % quotedNames.size())
                : "é.-0".repeat(20).substring(80 - random.nextInt(1, maxLength + 1));
        byte[] bytes = name.getBytes(UTF_8);
        rows.getStrings(1).setValue(row, bytes, 0, bytes.length);
        for (int index = 0; index < octets.length; index++) {
          expected.append(Byte.toUnsignedInt(octets[index])).append(index < 3 ? '.' : ',');
        }
        expected.append(quoted ? '"' + name + '"' : name).append('\n');
      }
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      CsvWriter writer = new CsvWriter(columns, output);

      writer.writeBatch(rows);
      writer.finish();

      assertThat(output.toString(UTF_8))
          .as("maxLength %d", maxLength)
          .isEqualTo(expected.toString());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0.000001,0.000001,9223372036854775807",
    "-999999999.999999,-999999999.999999,-9223372036854775807",
    "0.5,0.5,-9223372036854775808",
    "1000000000.5,1000000000.5,10000000",
    "0.0000005,0.0000005,100000000000000",
    "-0.0,0,0",
    "1e300,1E300,-1",
    "9223372036854.775,9.223372036854775E12,1"
  })
  void formatsValuesAtTheLimitsOfTheColumnarFormat(double weight, String expectedWeight, long id) {
    batch.setRowCount(1);
    batch.getDoubles(0)[0] = weight;
    batch.getLongs(1)[0] = id;
    assertThat(formatBatch()).isEqualTo(expectedWeight + "," + id + "\n");
  }
}
