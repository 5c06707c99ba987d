# Bug 113: a driver of another catalog commits to the job with its id

**Found by** a model tester of the coordinators' recovery, who tried to break the fix of bug 23.

**Symptom.** After a missed mount, the real job 1 succeeded with the digest of the other catalog's job 1, and its input was deleted.

**Cause.** Only registrations named a catalog. A commit had only its lease, and both catalogs count jobs and epochs from 1.

**Fix.** Requests carry the sender's catalog id (`Message.ForCatalog`), and the receiver compares it. That covers commits, the manifests of
downloads, the leader's calls, and all calls between workers, which could otherwise store blocks under colliding ids. A driver keeps the id
of the `StartDriver` that began it, so it cannot commit to a catalog that its worker joins later.

**Tests.** `CatalogHistoryTest.rejectsACommitOfAnotherCatalogWithTheSameLease` and `aWorkerCarriesOutNoRequestOfAnotherCatalog`. Both failed with the checks disabled.

**Script.** It exits with 0.

**Cost.** A few bytes and one more copy of the encoded message per request. Block contents are not copied.
