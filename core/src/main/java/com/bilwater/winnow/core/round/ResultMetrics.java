package com.bilwater.winnow.core.round;

import java.util.Map;

/**
 * The figures that a job reports with its result, by snake-case JSON name. The labels "true" and
 * "false" are booleans in JSON.
 */
public record ResultMetrics(
    Map<String, Long> counts, Map<String, Double> values, Map<String, String> labels) {}
