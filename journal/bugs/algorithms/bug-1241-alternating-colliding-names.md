# Bug 1241: Two colliding names that alternate fail an accepted job

**Found by** a model tester of the fix of K49, with two names that were constructed to collide under one seed. Release 4.0.0 has it too.

**Symptom.** A forest of 60,000 rows whose sources alternate between the two names was accepted, and failed with `INPUT_LIMIT_EXCEEDED`. The same rows succeeded when sorted.

**Cause.** A load stores a binding at each change between two names of one hash. `CollidingBindings` kept a task's bindings on the heap, and so limited them to 16,384.

**Fix.** Bindings are in the order of their rows, so each reader of the input streams them, up to the last colliding hash that it has met. The stream takes 144 KiB of the reader's own buffer,
which has at least 256 KiB, so plans, reservations and results are unchanged. Side inputs, `--previous` included, are stored as text and had no such limit.

**Rejected.** One more buffer per thread does not fit the plan, which is accepted before the collision is known. One shared buffer would make threads read a run from its start again and again, because a reader cannot seek.

**Cost.** A job without a collision does not run this code. After a collision, a reader prefetches 144 KiB less, and reads the bindings itself, where its task read them once for all readers.
On 10M rows that all alternate, a forest took 6.1 s and a matching 7.5 s, against 1.7 s each without the collision (one run, three cores).

**Tests.** `NamedVertexAlgorithmTest.separatesCollidingNamesThatAlternate`, and `separatesManyAlternatingNamesOfOneHash` with 200 names of two hashes. The in-process engine now ends a page of bindings at 64 KiB of names, as a load does.
On six worker processes, nine kinds of job ran on 1.2M rows in which five names of one hash alternate. Each had the digests that the old code computed from the sorted rows, also under a cap that admitted it, and with a killed or paused worker.
