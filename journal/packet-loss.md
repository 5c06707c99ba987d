# Detecting packet loss

## Problem

A machine that lost 10% of its packets was never reported. It retransmitted 0.3% to 0.6% of its segments by `/proc/net/snmp`, and a healthy one up to 0.3%,
because that counter includes the segments of the network's tunnel.

## Options

| Option | Decision |
|---|---|
| The spread of ping latencies | No. A lost reply takes 200 ms, and so does a reply of a busy machine |
| UDP probes | No. They need another open port |
| `TCP_INFO` of the worker's own sockets | Chosen. It is per peer, so the sender's counts also show loss toward a worker. Duplicate acknowledgements (DSACK) cancel spurious retransmissions |

The JDK hides a socket's descriptor, so the worker queries every entry of `/proc/self/fd`, and identifies sockets by `SO_COOKIE`.

## What failed

| Attempt | Observation | Change |
|---|---|---|
| A verdict after 1.5 s, on a window of 4 s | A link that was limited for 1.1 s was excluded 4 s later | The loss must last longer than the window |
| Leave out the worst peer, and excuse links that carry 100 MB/s | On 32 real machines, healthy workers lost 3% to 9% for seconds under load: a busy receiver's tunnel drops packets. The lossy worker still received 120 MB/s, and was found only after 13 s | See below |

I had expected healthy links to lose almost nothing. Their losses go to a few peers, whereas a lossy link loses to all. In the reports of that run, as the level that a worker
held for 2 s:

| Statistic | Healthy workers under load | 10% loss under load |
|---|---|---|
| Share of sent segments, without the worst peer | Up to 5.5% | 4% to 9% |
| Without the four worst peers | Up to 0.5% | 2.4% to 5.8% |
| Peers with a loss | Up to 10 | 25 to 30 |

So a busy worker is judged without its four worst peers, at 2%. Loss toward a worker counts only while it has little traffic, because an overloaded receiver drops packets of all senders.
