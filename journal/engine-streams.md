# The engine's transport: one event loop, and streams with credits

Part of [the engine's design](engine.md).

## Problem

Each call of release 3.0.0 has a connection and a thread to itself (node-transport.md). A warm night on 200 workers keeps 590 descriptors per worker and
opens 5,000 to 11,400 connections. Every notification has a reply, and every read waits for its round trip.

## Which threads

A worker of a large cluster gets a few dozen messages per second. At that rate nothing batches, caches are cold and little code is compiled, so a
throughput benchmark says nothing. `bench/alternatives/transport-threads/run` starts 32 JVMs with a 40 MiB heap, each of which sends 50 small
plaintext notifications per second to random peers. It measures the CPU time of all processes for 15 s, after 5 s of traffic.
Three alternating passes ran on a machine whose load average rose from 1 to 13.

| Model | CPU microseconds per notification | Peak MiB |
|---|---|---|
| The sender's timer alone | 89, 92, 74 | 47 |
| Release 3.0.0: `callAsync` and its reply | 1,029, 923, 956 | 72 |
| One-way; a virtual thread per connection | 802, 814, 709 | 59 |
| The same, passed to a virtual handler thread | 977, 1,032, 964 | 61 |
| One-way; a platform thread per connection | 387, 358, 451 | 63 |
| **One-way; one selector thread that also handles** | **399, 386, 410** | **57** |
| The same, passed to a platform handler thread | 615, 510, 554 | 58 |

I had planned a virtual thread per connection, because blocking code is simpler and runs in the simulation. With one hand-off it costs as much as
today's call **and** its reply, so multiplexing in that form would have gained nothing per message. I did not profile the cause; a virtual thread's wake-up passes
through the JDK's poller and then a carrier. Platform threads are as cheap as the selector, but took 0.18 MiB per connection, which a reducer with 1,000 peers cannot pay.

**Chosen: a selector thread, which runs short handlers itself.** Each hand-off adds 0.1 to 0.2 ms, so a message has at most one: to the driver's thread, a disk thread or a task.
Even so a message costs 0.3 ms net of the timer, only 2.8 times less than a call. Most of the gain must come from sending fewer.

Only a handler that takes no contended lock and touches no file runs on the loop. Today's `RequestHandler`s may block, so they keep a thread each until they are converted.

## Connections

- A pair of nodes shares one control connection in both directions. If both connect at once, the one that the lower address opened stays, and the other closes once its calls and streams have ended.
- A stream of over 64 KiB uses a second connection, so that bulk bytes in socket buffers never delay a control message. It has its own loop, and a worker has one such loop per 4 cores.
- Connections open on first use, and the least recently used idle one closes at the limit. So a closed connection proves no death; a refused new one does.
- The handshake runs on a blocking thread, as today, and then hands the socket to the loop. `TlsStream` blocks and serves one thread, so its record layer must become non-blocking.
- Only the loop may use a `StreamSelector`'s sockets. A sender encodes and queues its frame, and the loop writes all waiting frames at once. Writing from the sender's thread would save
  a hand-off, but needs a lock per connection and a wider contract.
- Requests keep `ForProcess` and `ForCatalog`, because a forwarded request has no handshake with its sender, and a process can change its catalog. `RelayingClient` also forwards messages and streams around a broken path.
- A broken connection fails its calls and streams, and tells the listeners. A message can be lost without that notice, so drivers and workers repeat unconfirmed state on a timer too.
- Each connection's queue has its own limit, within one heap account that also covers partial frames and TLS records. At the limit a message is dropped and a stream's sender waits.
  A connection whose peer reads nothing is closed after a timeout.
- A frame has at most 64 KiB. The transport sends a larger message, and every `Body`, as a stream. The loop never stops reading for a slow handler: a message that does not fit the handler's account is dropped, and its sender repeats it.

| Frame | Use |
|---|---|
| `MESSAGE` | One-way: stages, reports, heartbeats |
| `CALL`, `REPLY` | Catalog changes and rare requests, matched by id |
| `OPEN`, `DATA`, `CREDIT`, `END`, `RESET` | Streams. `DATA` has at most 64 KiB, and streams take turns by priority |

## Streams

A credit is a number of bytes **and** a number of capped records. The receiver reserves both before it grants them, in its memory pool and its [ledger](engine-cap.md).
The loop can therefore always finish reading a frame, and a stalled stream blocks no other. It wakes the consumer when half a window has arrived, the stream ends, or the consumer is starved.

- **Read.** `OPEN` lists the ranges that one `RecordReader` needs from one holder, in the order of their use, with the first credit. Readers share no stream, since a merge needs the start of every run.
  A small read is two messages. A disk thread of the holder reads only what the connection can queue; the loop never touches a file.
- **Pages are indivisible.** If the next page exceeds the credit, the holder sends its size. A reader opens its next holders while it consumes the present one, and resets those streams if the present one needs their credit.
- **Write.** `OPEN` names the block and the holder's share. The holder reserves all of the block's records or refuses, so that two partial blocks never wait for each other, and later credits are only bytes.
  `END` is answered once the block is stored, with its fsync if required. A writer opens its next block early only where that leaves room for another.
  A copy is the same stream from a file, so a task never waits for another machine's disk unless its own machine is full.
- **Merge.** Each run keeps one page, and the rest of the task's window goes to the run that stalled last. Runs of sorted input drain one after another, and equal windows make each page a round trip.
- **Priority.** Reads that a task waits for come first, then copies that a commit waits for, repairs, and third replicas. A holder grants the lower classes only while the higher ones leave its cores idle,
  with a minimum share so that none starves. This replaces the deferral of up to 40 s and its `GetActivity` queries.

A stream with outstanding credit and no progress is reset, and reopened at its record offset on another replica. After a reset the loop discards its frames, so the buffer can be reused.

## Deleted when this is built

`ConnectionPool`, `SocketRpcClient`, `PagePrefetcher`, `PageFetcher`, `FetchExecutor`, `RemoteBlockSink`, `CopyDeferral`, and the messages `ReadPages`, `WritePages` and `GetActivity`.
