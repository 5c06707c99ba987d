# Bug 523: Names of a side input merge on a hash collision

Found by a model tester.

## Symptom

A retired name in `--previous` passed its link to an input name with the same hash. With two colliding input names, a valid `--vertex-table` was refused for a repeated id.

## Cause

The dictionary had only the input's names. The vertex table was checked in the first round, before collisions were known.

## Fix

`CollectSideNamesTask` adds the names of both side inputs to the dictionary, so any collision restarts the job with distinct ids. The last round reads only the dictionary.
A conflict in the vertex table is a task's summary, and refuses the job only if that round is kept. Rows outside the input's id range are ignored, as a dense table already did, which covers an input of addresses.

My first task wrote each batch column by column. Its output then depended on the batch sizes, which the rerun check of the test engine caught.

## Tests

`SideNameCollisionTest`, with a hash of one bit. Both variants of the script pass.

## Cost

The first round shuffles every name of the side inputs, and the disk plan has three more copies of them. No round is added without a collision. I did not measure the time.
After a collision, a real conflict is found one round later, so the job may fail instead of being refused.
