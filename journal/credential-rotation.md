# Rotating credentials during a night

## Problem

A new client token ended every running batch with 401. A new node key needed all nodes to restart together, and a new node secret needed a new
cluster, because the cluster id was derived from it.

## Options

| Question | Rejected | Kept |
|---|---|---|
| How a node learns of new files | A rolling restart: two passes over 2,000 workers, each of which reruns tasks | It reads them once a second |
| Where the second generation is | Several lines per file: `client.token` is pasted into curl and Prometheus. `previous/`: a copy that forgets to delete it leaves the old secret valid | `next/`. A leftover equals the current set, so it is harmless |
| Which key a connection uses | A third step that switches all senders | The server proves both of its keys in its first packet, for 32 more bytes, and the client picks the newest that it has |
| Distribution | Through the Raft log: whoever stole the old secret would receive the new one | The operator copies the directory |

## Copies are not atomic

A node can see a new `node.pem` beside an old `node.key`. It applies only what two reads a second apart agree on, and checks that the key signs for the
certificate. A mixture of old and new secrets in the top directory is harmless while `next/` is intact, because that is the generation that all nodes share.

## Refusing the old credentials

Node connections are pooled and heartbeats keep them open, so checking only handshakes would never end a stolen one. Both ends check the connection's key
before each call. The client already repeats a call whose pooled connection was closed, so no caller sees an error.

The operator must know when step 2 is complete, or step 5 cuts nodes off. Heartbeats carry a fingerprint of the loaded files, and `credentials check`
compares it with the directory's.
