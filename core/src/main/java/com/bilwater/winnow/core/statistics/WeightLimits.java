package com.bilwater.winnow.core.statistics;

/** An inclusive range of weights. */
public record WeightLimits(double min, double max) {}
