# Bug 105: a sentence in a comment outranked the header below it

**Found by** a model tester of the reader fixes.

**Symptom.** `# converted from id,lat,lon` above `# x,y,z`, or above the row `x,y,z`, gave geographic centers of `y` and `z`. Release 2.0.0 read these files correctly.

**Cause.** The fix of [bug 34](bug-34-headers-and-comments.md) took any leading comment with two known names for the header, without looking at the lines below it.

**Fix.** `HeaderDetector` compares such a comment with the first row and with each later comment of the same width. A row that would be the header without
the comment stays the header, unless it directly follows the comment and has unknown names. Of two comments, the one that has only known or counting names wins. Every other pair is refused.

**Tests.** Seven new cases of `HeaderAmbiguityTest` fail without the fix. The script exits with 0 in its three variants.

**Cost.** Two comments that are equally plausible, such as `# name,lat,lon` above `# x,y,z`, need `--header=false` or an edit.
