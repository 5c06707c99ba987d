# Independent review of the rebuilt engine

A model that had written none of it read the node transport, `RecordCipher`, the cap's ledgers and shares, `Replanner`, `CommitQueue`, `PublishPhase` and `JobTransitions`.
It looked for losses, wrong answers, stalls and unbounded memory. It found no loss and no wrong answer.

## Findings

| Finding | Reproduction | Fix |
|---|---|---|
| **The cap was exceeded after a new plan for fewer machines.** That plan moves capacity from buffers to blocks, and its driver allowed the inherited limit for buffers beside the new one for blocks | 21 of 36 scenarios, by up to 12%; `ReplanTest` keeps two | After a change of limits the inherited limit does not apply, and a machine with such attempts takes no block until they have ended |
| **A logged count could be too low** once its worker had returned | `StoppedWorkerCapTest` | See [stopped-worker-cap](stopped-worker-cap.md#two-stopped-machines) |
| **A peer that lost power during a handshake stayed unreachable.** Such a connection is never pinged, and was closed only in a moment without calls or streams. Overlapping calls, or one large message, kept it forever, with its queued frames | `TransportSimulationTest`, on every seed | It is retired after 20 s, and only calls then keep it open |
| Reports without outputs waited for a busy driver without a limit | By reading; `ReportQueueTest` covers the fix | `ReportQueue` drops them, and the driver calls |
| `RunStage` no longer waited for a restarted worker's fences | By reading; `StageEnvironmentTest` covers the fix | It waits, as every other change of blocks does |
| A reader whose credits never held the next page counted each try as progress | `ReadSessionTest` | It fails after 1,000 in a row. A task that spins elsewhere while it counts progress still has no timeout |
| The inspection keyed its sources by path, size and version, which distinct parts can share | `RemotePartSourceTest` | The key of a remote part names its holders |

**Wrong guess.** For the first finding I expected an old attempt and new blocks on one machine to suffice. With one core per worker, no scenario of 180 failed.
It takes workers with several cores, whose new tasks together used the inherited limit.

Left as it is: 32 peers that stop in the middle of 64 KiB frames, or about 128 in the middle of TLS records, pause an event loop's other input for up to 30 s.
A stopped sender of an 8 MiB message delays other large messages for as long.

## `RecordCipher` against RFC 8446

| Topic | Verdict |
|---|---|
| Nonces and sequence numbers (5.3) | Each direction has its own key and counter, which restarts with each key. One thread at a time encrypts, and a refused write keeps its ciphertext, so nothing is encrypted twice |
| Associated data (5.2) | The received header is authenticated, so a changed type or version fails |
| Usage limit (5.5) and key updates (4.6.3, 7.2) | The key changes after 2^20 records, after the update was sent under the old one. A test crosses that against Bouncy Castle in both directions |
| Truncation (6.1) | There is no `close_notify`. Every end of input is a failure, and frames and streams have explicit ends, so a cut is never taken for completion. `RpcTest` cuts a request |
| Alerts (6) | None is sent after the handshake. Any record other than data or a key update closes the connection |
| Deviations | A request for an update in return is ignored, the update's length field is unchecked, and a record may exceed 2^14 bytes by 239. Each needs an authenticated peer, and nodes send none |

**It stays.** The JDK's `SSLEngine` has no external pre-shared keys, so it would bring back certificates and 5.06 instead of 1.00 CPU-ms per connection ([node-transport](node-transport.md)).
One thread encrypted and decrypted records of 16 KiB with the same four copies, on a busy machine. In four alternating passes of 655 MB after a warm-up, `RecordCipher` took 0.23, 0.24, 0.16 and 0.18 CPU-ns per byte,
and `SSLEngine` 0.40, 0.39, 0.35 and 0.32.

The null from `ByteBuffer.slice` in [multiplexed-transport](multiplexed-transport.md#a-null-slice) did not recur in 320 million calls on up to four kinds of buffer. It would raise an exception, and so cannot change a result.

## Tests that had become weaker since 3faf3d6b

| Test | Verdict or change |
|---|---|
| `LargeLoadTest` | Asserts again that copies are deferred, and runs 64 small parts again beside 32 |
| `TaskOutputWriterTest` | Also loses each block's admission, and checks that the separately sent pages form one block |
| `JobRemovalTest` | The repeated batch must succeed again, with its downloads. The case for clusters without batch cancellation went with that fallback |
| `ReleasedResultsTest` | Pins the three large weighted matchings to the digests of version 4. They are that version's own output, so they detect a change and not an error |
| `S3LoadingIT` | Its fault could hit an inspection. A victim must now have started a load |
| `NotificationQueueTest` | Its replacement did not run the queue; `ReportQueueTest` does |
| `DispatchServiceTest` | `RelayTreeTest` now also covers a stopped relay, a stopped callee, and a slow one that must not be called directly |
| `OpenApiChecker` | Sound: `/v1/jobs/wait` is checked against its own description |
| The model's `Simulation` | Sound: a third of the topologies use relays, and no check or fault was removed |
| The `simulation` module's `Simulation` | Sound: it only gained a hook that runs after a number of events |

The tests of calls with bodies went with that code. `RpcTest` and `RelayingClientTest` keep their truncation and relay cases with large messages.
