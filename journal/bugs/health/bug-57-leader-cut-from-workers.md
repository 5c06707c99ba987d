# Bug 57: A leader that is cut from the workers stops every job

Found by the model tester of the history area.

## Symptom

Jobs stayed `LOADING` without a timeout or a reported wait, and `cluster check` marked intact results as lost. All nodes were `UP`.

## Cause

Followers relayed the workers' requests to the leader, but nothing relayed the leader's calls. `JobExpiry` counted workers that accept no request as up.

## Fix

`RoutingWorkerClient` probes the direct route and then each follower when a call has no reply for 500 ms or loses its connection. It repeats the call on a new route, so the first call succeeds too. A relayed route is checked again after 10 s. Unlike a transfer of leadership, this also works when every coordinator misses some workers.

If no coordinator reaches a worker, jobs report that, and end after the same timeouts as with no worker up.

## Tests

`RoutingWorkerClientTest` uses a real coordinator as the relay, and fails if that does not forward. `MembershipTest.refusesAJobIfNoWorkerAcceptsRequests` failed without the fix. The script exits with 0.

## Cost

A refused connection is reported only after the followers' probes, each of which can take a second.
