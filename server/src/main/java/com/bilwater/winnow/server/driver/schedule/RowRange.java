package com.bilwater.winnow.server.driver.schedule;

/** Consecutive rows of the loaded input. */
public record RowRange(long firstRow, long rowCount) {}
