package com.bilwater.winnow.core.job;

import java.util.List;

/**
 * The upper bounds that admission promises. A job may finish in fewer rounds.
 *
 * @param storedRecords the peak of the records stored on all machines: 2 x (input + retained round
 *     output + new round output) + shuffle during a round, and 2 x input + 3 x result at the end
 * @param diskBytes the peak of the bytes stored on all machines
 * @param resultBytes one replica of all tables of the result
 */
public record JobPlan(
    List<RoundBound> rounds, long storedRecords, long diskBytes, long resultBytes) {}
