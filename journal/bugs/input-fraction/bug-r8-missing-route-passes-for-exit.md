# A missing route passes for a worker's exit

**Found by** a model reviewer, as suspicion 8 of the review of release 4.0.0.

**Symptom.** A successor driver took a worker that was down for exited after any failed connection, and ran tasks on its machine while the worker's earlier attempts could still hold the cap's buffers. An excess was not measured on real processes.

**Cause.** An ICMP host-unreachable, an unresolved name, a reset and the closed port of a relay all became the reply that stands for a closed port.

**Fix.** A driver's call reports them as timeouts (`CallFailures.convertFailureStrictly`). The leader's failure detection is unchanged.
A firewall that rejects with a reset or with port-unreachable still looks like a closed port.

**Tests.** `TransportExceptionTest` and `RelayingClientTest.reportsAnExitOnlyForTheClosedPortOfTheTarget`.

**Cost.** Under a cap, the other workers of such a worker's machine run no tasks of the successor for as long as they would beside a silent worker.
