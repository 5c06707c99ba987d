package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.algorithms.graph.WeightKeys;

/**
 * Packs a link, which is a vertex number and the cost of the edge to it, in a positive int. A cost
 * is a weight as a multiple of {@code unitWeight}, on a logarithmic scale of 8 steps per octave, or
 * of fewer if the numbers take more than 23 bits. A cheaper link is a larger int.
 */
final class LinkCodec {
  /** Leaves two bits for the cost. */
  static final int MAX_NUMBER_COUNT = 1 << 29;

  private static final int MAX_COST_BITS = 8;

  /** The bits of a float's significand that are below an eighth of an octave. */
  private static final int IGNORED_FLOAT_BITS = 20;

  private static final int MIN_COST_FLOAT_BITS = Float.floatToRawIntBits(0x1p-8f);

  private final int numberBits;
  private final int stepBits;
  private final double unitWeight;

  /** By a link's upper bits, which are 0 only in {@link NeighborTable#NONE}. */
  private final float[] costs;

  LinkCodec(int numberCount, double unitWeight) {
    this.unitWeight = unitWeight;
    int costBits = Math.min(MAX_COST_BITS, Integer.numberOfLeadingZeros(numberCount - 1) - 1);
    numberBits = Integer.SIZE - 1 - costBits;
    stepBits = IGNORED_FLOAT_BITS + MAX_COST_BITS - costBits;
    costs = new float[1 << costBits];
    for (int level = 1; level < costs.length; level++) {
      int step = costs.length - 1 - level;
      costs[level] =
          Float.intBitsToFloat(MIN_COST_FLOAT_BITS + (step << stepBits) + (1 << (stepBits - 1)));
    }
  }

  /** Returns the link to no vertex whose cost is that of the encoded weight {@code key}. */
  int encodeCost(long key) {
    int bits = Float.floatToRawIntBits((float) (WeightKeys.decodeWeight(key) / unitWeight));
    int step = (Math.max(bits, MIN_COST_FLOAT_BITS) - MIN_COST_FLOAT_BITS) >> stepBits;
    return Math.max(1, costs.length - 1 - step) << numberBits;
  }

  int getNumber(int link) {
    return link & ((1 << numberBits) - 1);
  }

  /** Returns the link with the cost of {@code link} to the vertex {@code number}. */
  int replaceNumber(int link, int number) {
    return link - getNumber(link) + number;
  }

  float getCost(int link) {
    return costs[link >>> numberBits];
  }
}
