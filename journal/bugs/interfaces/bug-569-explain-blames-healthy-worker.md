# Bug 569: `explain` and the page blame a healthy worker

**Found by** a model tester.

**Symptom.** A step named the worker that reran a frozen or killed worker's task, or idle workers when the driver's host was slow.

**Cause.** It named the worker of the attempt that finished last.

**Fix.** It names the worker of that task's first attempt. **Open:** a delay of the driver's host is still charged to the last task's worker.

**Tests.** `ExplanationTest.namesTheFaultyWorkerInsteadOfTheOneThatRerunsItsTask`, and the expected failure `namesAPausedDriverHost`.
