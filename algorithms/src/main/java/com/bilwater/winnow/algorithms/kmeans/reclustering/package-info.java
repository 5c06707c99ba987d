/** Reduction of weighted candidates to k centers in one task. See {@code Reclustering}. */
package com.bilwater.winnow.algorithms.kmeans.reclustering;
