# Bug 76: `plan` accepts jobs that the cluster refuses

**Found by** the model tester of the answers area.

**Symptom.** With exact `--records` and `--vertices` and `--sparse-ids`, `plan` accepted a forest of 5.2M vertices on workers of 256 MiB. The cluster refused it with `MEMORY_LIMIT_EXCEEDED`.

**Cause.** `plan` passed the vertex count to admission. Loading passes the bound of a sketch, which is its estimate plus 6%.

**Fix.** For sparse and string ids, `plan` passes the bound that the sketch gives for an estimate that is 4 standard errors too high.

**Cost.** `plan` refuses jobs within about 3% below the limit, which the cluster usually accepts.

**Test.** `MainTest.planAddsTheMarginOfTheVertexSketch` fails in both cases without the margin: `plan` accepts the larger job, as release 2.0.0 does. The script exits with 0.
