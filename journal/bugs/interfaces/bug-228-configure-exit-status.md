# Bug 228: `cluster configure` exits with 1 for an invalid value

**Found by** a model that reviewed the clients' fixes.

**Symptom.** `--retention=0`, `--max-retained-jobs=0` and `--max-input-fraction=2` gave status 1, although the manual says 2.

**Cause.** Only the leader validated the values.

**Fix.** The command applies the same validation first.

**Tests.** A case of `MainTest.reportsStatusAndCause` failed first. All three values give 2 on a local cluster.

**Cost.** None.
