/** Counts and sums per center that do not depend on the order of the rows. */
package com.bilwater.winnow.algorithms.kmeans.totals;
