# Bug 516: GeoParquet's reference system is ignored

Found by model testers.

## Symptom

Native points, and WKB in a compound or bound system, were clustered as planar: the center of the longitudes 179.5 and -179.5 was 0. Parts in two UTM zones were read as one plane.

## Cause

`GeoMetadata` read only WKB columns and only the top-level type, and reduced the system to two axis names.

## Fix

It finds the horizontal system in both encodings. The system's identifier is the coordinates' unit, so parts must agree in it as in any unit, and so must a side input that declares one.

## Tests

`GeoParquetTest`. Both scripts pass.

## Cost

Native points in degrees are named `longitude` and `latitude` instead of `x` and `y`. So a job that 4.0.0 accepted on them cannot reload its input, and fails if it loses every replica.
