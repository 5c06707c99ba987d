package com.bilwater.winnow.algorithms.pairs;

/** How several weights become one. */
enum Statistic {
  MIN,
  MEAN,
  MEDIAN,
  MAX
}
