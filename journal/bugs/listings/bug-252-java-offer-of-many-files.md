# Bug 252: the Java client rejects a shared input of over 50,000 files

**Found by** a model tester of the inputs and answers.

**Symptom.** `winnow submit` failed with the limit of an upload on 50,001 shared files, although an input may have 100,000.

**Cause.** `OfferLister` offered every file.

**Fix.** Above the limit it sends only the sum of the change times, as Python does since bug 199. A forced upload keeps the limit.

**Tests.** `OfferListerTest.offersOnlyTheChangeTimesOfTooManyFiles` failed first. The tester's script exits with 0.

**Cost.** None seen.
