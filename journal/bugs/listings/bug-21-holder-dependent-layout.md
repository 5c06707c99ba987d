# Bug 21: The layout of a worker input depends on its holders

Found by the model testers of the inputs area.

## Symptom

The same files gave other results as a shared directory, as `worker://` parts, and with one worker down.

## Cause

`SourceLoader` inspected only the parts that had the holders of the largest part.

## Fix

It inspects the parts in name order, and reads those of other holders over the network.

## Tests

`MergedListingTest.inspectsPartsInNameOrderWhateverTheirHolders` fails with the old filter, under which only the second part is inspected. The script exits with 0, with one digest for all three cases.
