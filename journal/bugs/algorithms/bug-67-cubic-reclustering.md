# Bug 67: reclustering one-hot rows takes cubic time

**Found by** the model tester of the answers area.

**Symptom.** A job on 1,200 one-hot rows ran for minutes.

**Cause.** Ward merging batches its searches, and a cluster cannot merge with a partner that awaits one. With equal or ascending distances, each merge therefore made up to 2,048 clusters wait, and all were searched again.

**Fix.** Once there have been 16 searches per point, a batch ends as soon as it has 4 searches per merge. The merges are still Ward's. Searches per point fell from 129 to 25 for 500 one-hot rows, from 161 to 36 with Zipf weights, and from 1,149 to 22 for 20,000 squares.

**Failed attempt.** Limiting the batches from the start needed fewer searches, 13 to 25, but changed the labels of an ordinary input of 32 dimensions. With the threshold, the labels of that input and of one with 2 dimensions are unchanged.

**Tests.** `WardMergingTest.searchesAreLinearInThePointCount` failed before the fix. The script exits with 0, but narrowly on a heavily loaded machine: 125 s against 13 s for random rows, with a limit of 10 times. [Bug 145](bug-145-wide-ties.md) removed most of that, and changed the batches' minimum size after the counts above were taken.

**Cost.** Inputs beyond the threshold can get other centers, so the k-means version is 6, and unfinished k-means jobs start again at the upgrade.
