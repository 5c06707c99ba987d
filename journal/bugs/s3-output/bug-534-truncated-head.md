# Bug 534: a truncated `HEAD` response deletes a committed table

**Found by** a model tester.

**Symptom.** A response that ended before its metadata failed an export with `OUTPUT_CHANGED`, or made the cleanup delete the committed immutable table.

**Cause.** `HttpURLConnection` accepts headers that end with the connection, and a response to `HEAD` has no body that proves their end.

**Fix.** Unless the metadata is complete and consistent, `findObject` reads the first byte. An empty or archived object needs two equal responses instead. The first version sent `If-Match` with that read, which failed `S3OutputIT` on a server that answers every condition with 501.

**Tests.** `ExportCleanupTest.truncatedMetadataNeitherFailsAnExportNorDeletesItsTable`. Both scripts exit with 0.

**Cost.** One further request per lookup of an object that no export of 4.0.0 or later wrote, such as `_MANIFEST.json`.
