/** Chooses k centers from a finite pool of sites: candidates, or previous and new centers. */
package com.bilwater.winnow.algorithms.kmeans.sites;
