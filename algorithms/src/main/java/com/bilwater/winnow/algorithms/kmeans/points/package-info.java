/** Points in task memory and in batches, and their conversion from and to records. */
package com.bilwater.winnow.algorithms.kmeans.points;
