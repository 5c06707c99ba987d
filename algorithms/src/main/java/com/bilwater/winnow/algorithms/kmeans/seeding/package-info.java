/** Sampling of candidates by priority, and the estimates that a sample gives for later rounds. */
package com.bilwater.winnow.algorithms.kmeans.seeding;
