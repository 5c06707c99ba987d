# Bug 531: A job is accepted after the holders of a block have died

**Found by** a model tester.

**Symptom.** Both holders of an input block died while a manifest of over 32 KiB was stored. The job was accepted, and failed with `INPUT_LOST`.

**Cause.** The replicas were checked only before the manifest was stored, and reruns were forbidden from then on.

**Fix.** `CommitQueue` checks again once the manifest is stored, and stores a new one if a rerun has replaced a block. Reruns end only with the request.
That alone cannot help while the driver is unaware of an idle holder's death. So before the acceptance, a holder whose connection breaks must list its blocks again before they count.

**Limit.** A holder that fails silently counts until it is detected, and one can always fail while the log entry is in flight.

**Cost.** One more pass over the blocks for a stored manifest, and no message.

**Tests.** `PromisedReplicaTest.acceptanceReplacesTheReplicasThatAreLostWhileItsManifestIsStored` fails without the fix, with one and with two lost holders. The script passes.
