# Bug 537: Idle connections lock clients out of an HTTP port

Found by a model tester. It is K27.

## Symptom

With 400 connections that send nothing, none of 80 authenticated requests to a coordinator of 256 MiB succeeded.

## Cause

`jdk.httpserver.maxConnections` rejects new connections, and the JDK closes a silent one only after 30 s.

## Fix

`ConnectionEvictor` closes the oldest connection without a token whenever an accepted one brings the server within 4 of its limit.
It chooses between silent connections and unauthenticated requests by the larger group, so that a flood of silent ones does not end a client's TLS handshake.
The limit, and so the heap's bound, is unchanged.

`ServerImpl` has no hook before a connection's first byte, so the evictor replaces its set `newlyAcceptedConnections` with one whose `add` evicts.
That runs on the dispatcher, and so cannot race with it. Nodes run only on JDK 25, and refuse to start if the field is absent.

## Rejected options

- A higher limit only moves the bound to a few thousand, and takes the 64 idle TLS connections out of the heap's limit.
- Polling that set races with the dispatcher, which rejects a connection before a poll can make room.
- An own acceptor that relays to the JDK's server would copy every upload and download once more. Another HTTP server would have to fit a heap of 36 MiB.

An unlimited rate of new connections has no fix: before its first byte, a client equals an idle peer.

## Tests

`SilentConnectionsIT`, and `HttpEndpointTest.evictsOnlyConnectionsWithoutAToken` for silent connections, incomplete headers and an incomplete body.

## Cost

A node's JVM needs `--add-opens` for that package, which the launcher adds. The move to another JDK must check the three private members.

With 3,000 connections that were reopened every 0.1 s against a TLS coordinator of 256 MiB, 15 of 15 `cluster status` commands without retries succeeded beside silent connections, and 14 of 15 beside incomplete handshakes.
