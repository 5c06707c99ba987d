# Bug 121: initial centers were matched by position although their order was unknown

**Found by** a model's review of the documented limits, and shown by `InitialCentersTest`.

**Symptom.** Centers with the header `mass_kg,height_cm` were read in that order for an input `height,mass`. Centers without a header were read as
latitude and longitude beside an input `lon,lat`. `t,T` was swapped, and a header such as `0,1` was read as a center.

**Cause.** Position was the fallback for every file without a matching name, and the inspection had only the main schema, which lacks the order of the file.

**Fix.** The inspection receives the main layout. `SideInputResolver` uses position only if the main coordinates are in the order of their file and one
of the two inputs has no names, or names that only count. A first row that has the main input's names, or `center` and `point_count`, is the header.
If such a row was in fact a center, the row count differs from `k`, which refuses the job.

**Test.** `InitialCentersTest` fails without the fix in 12 of 22 cases; the others are files that must still be read.

**Cost.** The refused files need a header. No option applies to initial centers, so the message prints the names.
