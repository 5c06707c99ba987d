/** The {@code Schedule}, which decides the output, and its layout on a cluster, which does not. */
package com.bilwater.winnow.algorithms.kmeans.planning;
