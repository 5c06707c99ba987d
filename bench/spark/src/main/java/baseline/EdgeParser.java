package baseline;

import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import scala.Tuple2;

/**
 * Parses (file offset, line) pairs into edge blocks, skipping headers, empty lines and self-loops.
 */
final class EdgeParser implements Iterator<EdgeBlock> {
  /** A decimal of at most this length is the quotient of two integers that are exact as doubles. */
  private static final int MAXIMUM_EXACT_LENGTH = 15;

  private final Iterator<Tuple2<LongWritable, Text>> lines;
  private final boolean weighted;
  private byte[] bytes;
  private int length;
  private int position;

  EdgeParser(Iterator<Tuple2<LongWritable, Text>> lines, boolean weighted) {
    this.lines = lines;
    this.weighted = weighted;
  }

  @Override
  public boolean hasNext() {
    return lines.hasNext();
  }

  @Override
  public EdgeBlock next() {
    EdgeBlock block = new EdgeBlock(EdgeBlock.DEFAULT_CAPACITY, weighted);
    while (block.size < EdgeBlock.DEFAULT_CAPACITY && lines.hasNext()) {
      Tuple2<LongWritable, Text> entry = lines.next();
      long offset = entry._1().get();
      Text line = entry._2();
      if (offset > 0 && line.getLength() > 0) {
        try {
          parseEdge(line, block);
        } catch (NumberFormatException | ArithmeticException exception) {
          throw new IllegalArgumentException(
              "invalid edge at byte offset " + offset + ": " + line, exception);
        }
      }
    }
    return block;
  }

  private void parseEdge(Text line, EdgeBlock block) {
    bytes = line.getBytes();
    length = line.getLength();
    position = 0;
    long source = parseVertexId();
    long target = parseVertexId();
    if (source == target) {
      return;
    }
    if (weighted) {
      block.addEdge(source, target, parseWeight());
    } else {
      block.addEdge(source, target);
    }
  }

  private long parseVertexId() {
    int start = position;
    long id = 0;
    for (; position < length && bytes[position] != ','; position++) {
      int digit = bytes[position] - '0';
      if (digit < 0 || digit > 9) {
        throw new NumberFormatException("vertex id is not a non-negative integer");
      }
      id = Math.addExact(Math.multiplyExact(id, 10), digit);
    }
    if (position++ == start) {
      throw new NumberFormatException("vertex id is missing");
    }
    return id;
  }

  private double parseWeight() {
    int fieldLength = length - position;
    if (fieldLength <= 0) {
      throw new NumberFormatException("weight is missing");
    }
    long numerator = 0;
    long denominator = 1;
    boolean inFraction = false;
    for (int index = position; index < length; index++) {
      int digit = bytes[index] - '0';
      if (digit >= 0 && digit <= 9 && fieldLength <= MAXIMUM_EXACT_LENGTH) {
        numerator = 10 * numerator + digit;
        denominator *= inFraction ? 10 : 1;
      } else if (bytes[index] == '.' && !inFraction && index > position) {
        inFraction = true;
      } else {
        return Double.parseDouble(
            new String(bytes, position, fieldLength, StandardCharsets.US_ASCII));
      }
    }
    return (double) numerator / denominator;
  }
}
