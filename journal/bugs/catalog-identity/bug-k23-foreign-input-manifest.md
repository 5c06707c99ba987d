# K23: Another catalog's manifest of equal size passes as a job's

**Found by** a model review, as a limit of release 4.0.0. It is narrowed, and still open.

**Symptom.** A cluster from before 3.0.0 is upgraded during a job whose input manifest is stored in blocks, and all holders of those run on another catalog's directories.
A job there with equal job and block ids, input bytes and rows passes for the job. This was shown in simulation only, by rewriting the manifest.

**Cause.** Those releases logged no checksum of a manifest, and did not bind a directory to its catalog.

**Fix, in part.** The manifest must also name the job's input location. Uploads and the manifests of release 1.0.0 have none.

**What remains.** The other job has read the same location, with equal bytes and rows but other content. The catalog has logged nothing that depends on the content.
Two options were considered and not built. A reload cannot decide, because the source may be deleted or changed after acceptance.
Failing every such job would lose accepted input in ordinary upgrades, which are far more frequent than this coincidence.

**Tests.** `ForeignFileTest.computesNothingFromAStoredManifestOfAnotherLocation`. `computesNothingFromAStoredManifestOfEqualLocationAndSize` is an expected failure.
