# Bug 156: A killed export leaves its probe in S3

**Found by** a model that read the code. A script with real processes then showed it.

**Symptom.** An empty object `.winnow-UUID` stayed for good after its worker was killed, although the job succeeded.

**Cause.** Each attempt chose a random name.

**Fix.** The name derives from the output's key, so the next probe deletes it.

**Tests.** `S3ReplacementIT.deletesTheProbeThatAnEarlierExportLeft` failed before the fix. The script now finds no probe.

**Cost.** Concurrent attempts share the probe, and may conclude that the server ignores `If-Match`. They then delete less.
