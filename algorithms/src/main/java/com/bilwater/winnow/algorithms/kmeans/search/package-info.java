/** Exact nearest-center search. {@code CenterIndex} chooses among the methods. */
package com.bilwater.winnow.algorithms.kmeans.search;
