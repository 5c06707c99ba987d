package com.bilwater.winnow.algorithms.kmeans.seeding;

/**
 * The {@link DistinctSample} that a seeding round takes.
 *
 * @param size the most points that the round keeps
 * @param keptCount the most points that it keeps unless {@link SampleSufficiency} ends the seeding
 * @param minPriority only rows of a higher priority are sampled, which bounds the total output of
 *     the map tasks
 * @param coarse whether points in one cell count as repeats
 */
public record SampleSpec(int size, int keptCount, double minPriority, boolean coarse) {}
