# Bug 825: removing one worker of a machine refuses a complete input

**Found by** a model tester who reviewed the checks of repeated submissions.

**Symptom.** Two machines each lost one of their two workers by removal, which lost no file. After a `distinct` part was corrected, `--retry-failed` got `INPUT_INCOMPLETE`. The history of request ids had introduced this.

**Cause.** A part's name was looked up only under the id of its first holder, although a distinct part belongs to a machine. Removals on different machines added up to the number of copies.

**Fix.** A listing records its machine. It is not lost if a worker of that machine listed the same files and has lost none, and a name is also looked up on the machine.

**Tests.** `ReplacementModelTest`, whose machines now have two workers, and `JobReplacementTest.identifiesALostDistinctPartByItsWorkerOrByItsVersion`.

**Cost.** One machine id per holder in the catalog.
