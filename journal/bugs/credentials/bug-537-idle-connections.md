# Bug 537: Idle connections lock clients out of an HTTP port

Found by a model tester. It is K27, and is open.

## Symptom

With 400 connections that send nothing, none of 80 authenticated requests to a coordinator of 256 MiB succeeded.

## Cause

`jdk.httpserver.maxConnections` rejects new connections, and the JDK closes a silent one only after 30 s.

## Options

None was built. `ServerImpl` offers no access to a connection before its first byte.

- A higher limit, with a separate one on requests in progress, only moves the bound to a few thousand. It also takes the 64 idle TLS connections out of the heap's limit.
- Reflection on `newlyAcceptedConnections` races with the dispatcher, which rejects a connection before a poll can make room.
- An own acceptor that closes the oldest unauthenticated connection, as `RpcServer` does, is the fix. It needs another HTTP server.

## Tests

`SilentConnectionsIT` is an expected failure.
