# K23: Another catalog's manifest of equal size passes as a job's

**Found by** a model review, as a limit of release 4.0.0. It is narrowed, and the rest has no fix.

**Symptom.** A cluster from before 3.0.0 is upgraded during a job whose input manifest is stored in blocks, and all holders of those run on another catalog's directories.
A job there with equal job and block ids, input bytes and rows passes for the job. This was shown in simulation only, by rewriting the manifest.

**Cause.** Those releases logged no checksum of a manifest, and did not bind a directory to its catalog.

**Fix, in part.** The manifest must also name the job's input location. Uploads and the manifests of release 1.0.0 have none.

**Why the rest has no fix.** This is from the source of release 2.0.0 (the parent of 4c5c0b4f). Let two clusters with one configuration each accept a first job from one location, with equal bytes and rows but other content.

- A worker's directory has `identity`, which repeats the configured cluster and node ids, and block files, whose footers name a job id and a block id. Both ids are counters. Nothing names a catalog: `catalog-id` came with release 3.0.0, and is 0 for both.
- The catalog has the manifest's block ids, the columns, the counts of files, bytes and rows, the planned rounds and the task memory. All can be equal, and none is a digest. It has neither the manifest's holders nor a round yet.
- The manifest has digests, but they describe the input blocks beside it, so each cluster's files are consistent.

The first catalog with the second's directories therefore equals, apart from times, a cluster that read the second content and is upgraded in the ordinary way. Any rule that refuses one refuses the other.

- Times prove nothing. A file that is newer than the acceptance equals a repaired or copied one, and an older one equals that of a worker whose clock was behind.
- A reload proves nothing, because the source may be deleted or changed after the acceptance.
- Failing every such job would lose accepted input in every ordinary upgrade.

If only some directories are foreign, holders of the manifest that disagree stop the job. An input block without a foreign file fails the manifest's digest, and is reloaded only from a source with that digest.

**Tests.** `ForeignFileTest.computesNothingFromAStoredManifestOfAnotherLocation`. `computesNothingFromAStoredManifestOfEqualLocationAndSize` is an expected failure.
