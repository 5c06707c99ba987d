# Bug 1002: a load divides the cap among machines that are down

**Found by** a model tester, on real processes.

**Symptom.** With 5 of 16 machines down at fraction 0.9, or a zone of 8 with `input-replicas` 3, an upload stalled for `wait-timeout` and was refused. It succeeded once those workers were removed.

**Cause.** The share of blocks in a machine's cap falls from 7/8 to 1/2 as the machine count grows, and a load counted all members.

**Fix.** A load that has lacked capacity for 3 s divides the cap for the machines that can store (`LoadCapacity`). That also covers machines that stop during the load.

- The share of buffers shrinks. A machine stores nothing while its attempts exceed the new share, and those that wait for a grant are cancelled. A load that is no upload starts its tasks again.
- An upload's plan becomes final only once its replicas exist.
- A job that needs the missing machines still waits for them. If its plan then needs a smaller share for blocks, it loads again.
- A successor takes what a machine stores beyond its share from the buffers, and plans for no more machines than the fullest one allows.

**Failed attempts.** A plan record first told the successor the reduced count. Only new attempts carry such records, and not to the driver's host, so the simulation exceeded the cap by 4 to 5%.
Counting the machines that are up from the start was not built: it misses those that stop later, and narrows jobs that start while a cluster restarts.

**Tests.** Five cases of `ReducedLoadTest` fail on the old code; the others guard the waits and the cap. The tester's script passes in both variants.

**Cost.** Such a load waits 3 s. The plan of a job that is no upload is still final before its acceptance.
