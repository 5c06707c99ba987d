# Bug 570: Four defects of the web page

**Found by** a model tester, in a browser. There is no script, so the causes come from reading the code.

- **A line break in a candidate's id blanked the plot,** because rows were split inside quotes. The plot now drops quoted fields first (`WebPageIT.plotsACenterWhoseCandidateIdHasALineBreak`).
- **The pause before `--retry-failed` was unexplained.** A batch now says how late its deciding job was submitted, if that exceeds the job's longest step (`explainsThePauseBeforeARetriedJob`).
- **A rerun had no cause.** A rerun for an unresponsive worker that was not yet lost recorded none, and the page omitted the counts by cause, which include driver changes. Both are shown now
  (`ExplanationTest.namesTheFaultyWorkerInsteadOfTheOneThatRerunsItsTask`, `WebPageIT.namesTheSameDecidingJobAsTheExplainCommand`).
- **Open: progress falls after a leader change.** Only the leader's memory has the highest reported value. `BatchStatusTest.keepsItsProgressAcrossAFailover` is expected to fail.
