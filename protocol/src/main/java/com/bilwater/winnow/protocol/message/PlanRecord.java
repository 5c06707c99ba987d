package com.bilwater.winnow.protocol.message;

/**
 * A decision that depended on a driver's timing or view. Workers keep it, so that a successor plans
 * the same tasks.
 *
 * @param sequence of two records with one key, the one with the higher sequence prevails
 * @param stageIndex the stage whose commit makes the record unnecessary
 */
@SuppressWarnings("ArrayRecordComponent")
public record PlanRecord(TaskKey key, long sequence, int stageIndex, byte[] bytes) {}
