# Bug 1164: The Java library fails obscurely in an ASCII locale

**Found by** a model tester, as a lead.

**Symptom.** Under `LC_ALL=C`, an input with a name that is not ASCII raised a bare `InvalidPathException`.

**Cause.** The JVM takes its file name encoding from the locale at its start. `bin/winnow` sets one, but a library cannot.

**Fix.** The submission fails with `INVALID_PARAMETER`, which names the encoding and the remedy.

**Test.** `OfferListerTest.namesTheEncodingForAPathThatItCannotRepresent`.
