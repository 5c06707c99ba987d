# Bug 570: Four defects of the web page

**Found by** a model tester, in a browser. There is no script, so the causes come from reading the code.

- **A line break in a candidate's id blanked the plot,** because rows were split inside quotes. The plot now drops quoted fields first (`WebPageIT.plotsACenterWhoseCandidateIdHasALineBreak`).
- **The pause before `--retry-failed` was unexplained.** A batch now says how late its deciding job was submitted, if that exceeds the job's longest step (`explainsThePauseBeforeARetriedJob`).
- **A rerun had no cause.** A rerun for an unresponsive worker that was not yet lost recorded none, and the page omitted the counts by cause, which include driver changes. Both are shown now
  (`ExplanationTest.namesTheFaultyWorkerInsteadOfTheOneThatRerunsItsTask`, `WebPageIT.namesTheSameDecidingJobAsTheExplainCommand`).
- **The progress fell after a leader change,** because only the leader's memory had the highest reported value. No leader now reports more than the share of the work that the log records,
  and a new leader continues from that share (`BatchStatusTest.keepsItsProgressAcrossAFailover`). It can still fall with a new leader if committed rounds were discarded or the plan got more rounds.
  **Cost:** a job's load counts only at its acceptance, and the progress can jump ahead at a failover, because that share weighs all jobs equally.
  **Rejected:** that share alone, which is near 1 while a night's few large jobs run, and a log entry per reported value.
