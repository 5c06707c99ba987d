# The multiplexed transport

It builds [engine-streams](engine-streams.md), and replaces the connection per call of [node-transport](node-transport.md). [read-streams](read-streams.md) has its first user.

## Problem

Each call had a connection and a thread to itself. A warm night on 200 workers opened 5,000 to 11,400 connections, every notification cost a call and a reply,
and TLS cost 1.5 to 2.0 ns per stored byte against the 0.85 of a bare benchmark.

## Where the code differs from the design

| Design | Built | Reason |
|---|---|---|
| Only the loop writes | A sender writes itself, unless it is a loop, or has low priority and the connection is a control connection | The design's own figures give 0.1 to 0.2 ms per hand-off. A preempted low-priority writer would hold up heartbeats |
| One set of loops per server | One per node, for all its clients and servers | A worker has a client per coordinator |
| The loop fills granted buffers in order | One credit takes one send, which may come in parts | With packing, neither end knows when a partly filled buffer is finished |
| A stream above 64 KiB is bulk | One with over 256 KiB in transit | A second handshake costs 1 ms of CPU time and three round trips, and 256 KiB delay a message by 2 ms at 1 Gbit/s |
| A queue drops what its account refuses | So do one-way messages. A message above 64 KiB waits at its sender for the receiver's heap | Otherwise an overloaded receiver would make senders repeat their largest messages |
| Coordinators' handlers move to the loop | They keep their threads | They take the catalog's monitor, and Raft's write files |

Calls with bodies remained for a while as a blocking adapter, and are deleted. Block data no longer uses `sendfile`, since a loop must not touch a file.

## What a shared connection breaks

A timeout used to close its call's connection, which hid three cases. `TransportSimulationTest` has each under seeds.

- **After a partition TCP stays silent** for up to two minutes of retransmission backoff. A request that follows 2 s without an answer, and a timeout, send a ping. If that is unanswered for 2 s, new requests open another connection.
  A handshake that is only slow is never repeated, because that would feed an overload.
- **A holder would wait forever** for a reader that has lost power. A connection with streams or unsent output is pinged after 10 s of silence, and closed 20 s later unless one of its own calls has a longer timeout.
- **Closing an idle connection races with a new stream,** which unlike a call cannot be repeated. So both ends send `GOAWAY` once their own work has ended, and then close. Duplicates and old keys end the same way.

The heap for incomplete input is not a hard limit. Above 2 MiB per loop no connection may begin a frame, but those that have begun one may finish it, with at most 80 KiB each.
Reserving those 80 KiB for each would let 25 stopped peers block every control message.

## TLS

Bouncy Castle still runs the handshake, on a blocking thread. Afterwards only its two traffic secrets are kept, and `RecordCipher` protects the records.
[tls-cost](tls-cost.md) had removed such a class. It returns because the library's record layer allocates an array per record, shares a lock and its alerts between the directions, and doubles an idle connection's heap.
`RecordCipherTest` exchanges a million records with the library's own layer, across a key update in each direction.

## Measurements

All ran on a machine that other builds and tests kept busy, on cores that were partly shared, so equal runs differ by 30%.

`TransportBenchmark`, both ends in one JVM on 2 cores, alternating with release 3.0.0 three times. The bytes are the last 2 GB of each run. The old benchmark rereads a file of 1 MiB and the new one a file of 64 MiB, which favors the old.

| | Release 3.0.0 | Multiplexed |
|---|---|---|
| CPU ns per byte, TLS | 1.25, 1.39, 1.58 | 1.08, 1.17, 1.18 |
| The same, plaintext | 0.41, 0.73, 0.56 | 0.89, 0.58, 0.69 |
| Heap KB per idle TLS connection, both ends | 17.1, 14.8, 15.1 | 7.4, 7.3, 7.7 |

**The target of 0.85 with TLS is missed.** One earlier run at a quieter moment gave 0.88. Plaintext is probably slower, because it lost `sendfile`.

`MessageCost` of `bench/alternatives/transport-threads`, adapted to this transport: 16 JVMs that each send 50 plaintext notifications per second. The sender's timer alone takes 82 µs.

| CPU µs per notification | Three alternating runs |
|---|---|
| Release 3.0.0: a call and its reply | 956, 830, 938 |
| A call whose handler has a thread | 1,038, 1,105, 1,270 |
| A one-way message, handled on the loop | 664, 690, 687 |

So a call that needs a thread costs a quarter more than before, and a message only a quarter less. I had expected the prototype's 400 µs. Each JVM sends just 1,000 messages, so the difference may be interpreted code, which I did not profile.

These nights include every other change of the engine, and so do not show the transport by itself.

| Night | Release 3.0.0 | 4.0.0 in development |
|---|---|---|
| 16 workers, TLS, 2 GB, 11 cores, three alternating nights: seconds | 29.6, 13.4, 11.0 | 26.0, 14.1, 11.2 |
| The same: workers' CPU seconds | 251, 109, 87 | 221, 110, 86 |
| The same: messages sent | 40,000, 30,000, 30,000 | 68,000, 65,000, 62,000 |
| `night-cost 200 --processes 10`: connections opened in the first night | 55,400 (earlier run, `worker://` parts) | 13,700 |
| The same, later nights | 5,000 to 11,400 (likewise) | 2,400 to 2,900 |
| The same: messages sent in later nights | 222,000 (earlier run) | 147,000 to 153,000 |

A credit and its pages count as messages, where a body of any size counted as none. The 16-worker night still had copies with two credits of 256 KiB.

## A null slice

In one run of the unit tests, `ByteBuffer.slice(int, int)` appeared to return null in the reader's loop, repeatedly and on several threads, on Temurin 25.0.3. That JVM had passed both heap and direct buffers to the call.
I suspect C2's handling of merged allocations, but did not reproduce it. The loop now allocates no buffer or segment per frame.
