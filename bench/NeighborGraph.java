import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Writes the links from uniformly random sites to their 8 nearest neighbors. The arguments are
 * {@code FILE SITE_COUNT SEED}. Ids are independent of positions, and a weight is a distance.
 */
final class NeighborGraph {
  private static final int NEIGHBOR_COUNT = 8;

  /**
   * A cell has 4 sites on average, so that the 25 cells around a site have its nearest neighbors.
   */
  private static final int CELL_WIDTH = 20_000;

  private static final int CELL_RADIUS = 2;

  private NeighborGraph() {}

  public static void main(String[] arguments) throws IOException {
    int siteCount = Integer.parseInt(arguments[1]);
    SplittableRandom random = new SplittableRandom(Long.parseLong(arguments[2]));
    int side = (int) Math.ceil(Math.sqrt(siteCount / 4.0));
    int[] xs = random.ints(siteCount, 0, side * CELL_WIDTH).toArray();
    int[] ys = random.ints(siteCount, 0, side * CELL_WIDTH).toArray();
    // Each cell is a linked list of sites.
    int[] firstSites = new int[side * side];
    int[] nextSites = new int[siteCount];
    Arrays.fill(firstSites, -1);
    for (int site = 0; site < siteCount; site++) {
      int cell = ys[site] / CELL_WIDTH * side + xs[site] / CELL_WIDTH;
      nextSites[site] = firstSites[cell];
      firstSites[cell] = site;
    }
    String[] rows = new String[siteCount];
    Arrays.parallelSetAll(rows, site -> formatLinks(site, side, xs, ys, firstSites, nextSites));
    try (Writer output = Files.newBufferedWriter(Path.of(arguments[0]))) {
      output.write("source,target,weight\n");
      for (String text : rows) {
        output.write(text);
      }
    }
  }

  private static String formatLinks(
      int site, int side, int[] xs, int[] ys, int[] firstSites, int[] nextSites) {
    // A link has its distance in the upper half, and its target in the lower.
    long[] links = new long[NEIGHBOR_COUNT];
    Arrays.fill(links, Long.MAX_VALUE);
    int column = xs[site] / CELL_WIDTH;
    int row = ys[site] / CELL_WIDTH;
    for (int y = Math.max(0, row - CELL_RADIUS); y <= Math.min(side - 1, row + CELL_RADIUS); y++) {
      for (int x = Math.max(0, column - CELL_RADIUS);
          x <= Math.min(side - 1, column + CELL_RADIUS);
          x++) {
        for (int other = firstSites[y * side + x]; other >= 0; other = nextSites[other]) {
          long link = (long) Math.hypot(xs[site] - xs[other], ys[site] - ys[other]) << 32 | other;
          if (other != site && link < links[NEIGHBOR_COUNT - 1]) {
            links[NEIGHBOR_COUNT - 1] = link;
            Arrays.sort(links);
          }
        }
      }
    }
    StringBuilder text = new StringBuilder();
    for (long link : links) {
      if (link != Long.MAX_VALUE) {
        text.append(site)
            .append(',')
            .append((int) link)
            .append(',')
            .append((link >> 32) / 1000.0)
            .append('\n');
      }
    }
    return text.toString();
  }
}
