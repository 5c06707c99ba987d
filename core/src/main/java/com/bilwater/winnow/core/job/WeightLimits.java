package com.bilwater.winnow.core.job;

/** An inclusive range of weights. */
public record WeightLimits(double min, double max) {}
