package com.bilwater.winnow.algorithms.kmeans.search;

/** The unit vectors of a square of latitudes and longitudes. */
final class SpherePatch {
  private double latitudeSine;
  private double latitudeCosine;
  private double longitudeSine;
  private double longitudeCosine;
  private double radiusSine;
  private double radiusHaversine;

  /**
   * Sets the middle and the half side, in radians; writes the middle's unit vector to {@code
   * middle}.
   */
  void setSquare(double latitude, double longitude, double radius, double[] middle) {
    latitudeSine = Math.sin(latitude);
    latitudeCosine = Math.cos(latitude);
    longitudeSine = Math.sin(longitude);
    longitudeCosine = Math.cos(longitude);
    // Upper bounds suffice for these two.
    radiusSine = Math.min(1, radius);
    radiusHaversine = Math.min(1, radius * radius / 4);
    middle[0] = latitudeCosine * longitudeCosine;
    middle[1] = latitudeCosine * longitudeSine;
    middle[2] = latitudeSine;
  }

  /**
   * Returns an upper bound on the dot product of (x, y, z) with the offset of any point of the
   * patch from its middle. It maximizes over the longitude first, and then over the latitude.
   */
  double computeSupport(double x, double y, double z) {
    double radial = x * longitudeCosine + y * longitudeSine;
    double gain = computeArcSupport(radial, y * longitudeCosine - x * longitudeSine);
    double horizontal = radial + gain;
    return gain * latitudeCosine
        + computeArcSupport(
            horizontal * latitudeCosine + z * latitudeSine,
            z * latitudeCosine - horizontal * latitudeSine);
  }

  private double computeArcSupport(double radial, double tangential) {
    return radiusSine * Math.abs(tangential) + radiusHaversine * (Math.abs(radial) - radial);
  }
}
