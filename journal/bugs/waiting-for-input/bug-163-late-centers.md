# Bug 163: initial centers that appear with the marker are not uploaded

**Found by** a model tester of the fixes of the wait for input.

**Symptom.** 4 or 5 of 20 waiting jobs got `INPUT_NOT_ALLOWED`.

**Cause.** The workers found the marker before the client's next poll.

**Fix.** A client that waits for local centers sends an offer even without files. The leader then delays the workers' release until files are offered, for at most 5 s.

**Tests.** `InputMonitorTest.givesTheClientTimeForSideFilesThatAppearWithTheMarker` and `OfferListerTest.announcesASideInputThatDoesNotExistYet` failed with the fix disabled. The tester's script exits with 0.

**Cost.** A waiting job starts 5 s later if only the workers see both its marker and its centers. A client that stalls for longer still misses the release.
