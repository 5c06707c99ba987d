# Bug 207: an S3 batch manifest over 2 MiB reads as empty

**Found by** the model that fixed bug 149, by reading.

**Symptom.** By reading, an earlier batch would replace such a manifest, and an export would keep one that lists the replaced object after the first 2 MiB.
A batch may have 1,000 jobs, and each entry has its `output` at least twice, so keys of 1,000 bytes exceed that size. No such batch was run.

**Cause.** `S3ObjectWriter.findText` had the limit of S3's XML responses, and truncated JSON parses as an empty manifest.

**Fix.** The client reads the whole object. A worker searches it for digests in blocks of 64 KiB.

**Tests.** `S3OutputTest.readsAllOfALargeManifest` failed first.

**Cost.** The client holds the whole manifest on its heap, as it does a local one.
