# Bug 218: An export replaces a newer object without conditional writes (open)

**Found by** a model's reading of the manual (K13), and then shown on real nodes with a mock S3 server.

**Symptom.** The server rejects `If-None-Match`, and another writer stores the key just before the export's completion arrives. The export replaces that object.

**Cause.** Without a condition, the worker's comparison and its completion are two requests.

**Why no fix exists.** Such a server has no atomic comparison, and the other writer follows no lock of Winnow's. Refusing the server would end all exports to it.

**Test.** `S3OutputIT.delayedCompletionKeepsANewerObjectWithoutConditionalWrites` is expected to fail.
