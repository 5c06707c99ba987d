package com.bilwater.winnow.generator;

/**
 * One job of a generated night.
 *
 * @param centerCount k for a k-means job, otherwise 0
 */
public record NightJob(String name, String type, long seed, int centerCount, Dataset dataset) {}
