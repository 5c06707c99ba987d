/**
 * The k-means job: its program and its tasks. Each subpackage uses only those before it in the
 * order points, search, seeding, totals, reclustering, planning.
 */
package com.bilwater.winnow.algorithms.kmeans;
