# The manual

## Problem

At e5b07db2 the manual had 53,800 words and the changelog 10,500. Known issues filled more than half of the README. Pages were divided by component, so an operator with an alert
had to read `coordinators.md`, `backup.md` and `health.md`, which listed branches of the code instead of steps. Nothing compared the tables of options, metrics and reason codes with the code.
Many thresholds were copied from constants into prose, and `capacity.md` fitted a model to runs of release 2.0.0.

## Decision

Each fact has one home, chosen by who can act on it.

| Fact | Home |
|---|---|
| A procedure, or a rule that changes what a user types | A task guide or a runbook |
| A promise or an accepted limit | `guarantees.md`, which keeps its wording, and gains the promises that other pages made about coordinators and S3 |
| The details of one command, request, metric or code | Its definition in the code, from which `tools/generate-docs` writes `docs/reference` |
| A remedy for one ambiguous file | The refusal's message, which already printed it |
| A mechanism's thresholds | Its named constants, and no prose |
| A mechanism's rules and reasons | Its class, or its `package-info.java` where they span classes |

## Options

- **Where the generator lives.** A hidden command would ship code that no user needs. Test code that compares by default and writes on request is one program for both jobs, at the cost of a Maven run of about a minute.
- **Metrics.** Scraping a running node misses every series that is absent while the cluster is healthy, such as `winnow_degraded_worker`. So the names and help texts moved from three classes into the enum `Metric`.
- **Reason codes.** Parsing Javadoc would need a doclet. Two constructor arguments make a code without a cause and a remedy a compile error.
- **The capacity model** was dropped instead of refitted. Its two terms still explain which resource helps, so `sizing.md` keeps that and the method, without the rates.
- **The changelog** keeps the upgrade steps, and summarizes the features and fixes. Steps of 3.0.0 that 4.0.0 undoes are gone, such as `legacy-files-confirmed` and the rules for a marker's age.

## Checks

`ReferencePagesTest` and `ManualTest` run in `mvn verify`, and `TemporaryClusterIT` runs the tutorial as a shell script.

The runbooks were followed on a local cluster for a late export, a degraded worker, dead workers, missing replicas, a lost result, an emptied disk, a missing coordinator,
a lost majority, a resume, a lost catalog, a restore, a recovery and a certificate rotation. That found one fault: `cluster up` waits for 294 s while the cluster needs a resume or a recovery.
The `systemctl`, `journalctl` and `rsync` steps were not run.

## Result

The counts are those of `wc -w`, which includes the markup of tables.

| Pages | Before | After |
|---|---|---|
| README, CONTRIBUTING and docs, without generated pages | 53,800 | 19,800 |
| Changelog | 10,500 | 1,600 |
| Generated references | None | 14,200 |
