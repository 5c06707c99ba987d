# Broken paths

## Problem

When two of 8 racks could not reach each other, drivers avoided both. The night on 32 machines took 1.49 times as long, or 1.90 times if the cut
began in the middle. A quarter of the fleet was unused, which alone explains 1.33, and each moved driver loaded its input again.

## Options

| Option | Decision |
|---|---|
| Avoid only one of the racks | No. Its `worker://` parts are still loaded there, and tasks in the other rack could not read that output |
| Make every placement, read and copy aware of the cut | No. A reduce task reads from all workers, and a driver calls all of them |
| Splice TCP connections on a third worker | No. It saves one decryption, but a relay would send arbitrary bytes to any address, and the transport would need a second kind of session |
| Forward whole calls through a third worker | Chosen. One decorator of the RPC client does it, so drivers and storage see no cut. Two racks of 8 exchange 3% of the traffic |

The leader selects the relay, because it knows who is healthy and on no broken path. Probes stay on the direct path, or the evidence for the cut would vanish.

Calls that were sent before the verdict would wait for their timeouts, of up to 8 s for a read and 60 s for a copy. They are cancelled and repeated when the
relay arrives. A ping's timeout fell from 2 s to 1 s where workers have machines of their own: a wrong verdict now costs only a detour.

Avoidance remains for the case without a relay, such as a rack that reaches only the coordinators.

## Result

In one run on 32 machines, the cut was reported after 3.0 s instead of 4.4 to 4.8 s. The last job ended after 15.5 s with the cut in the middle and 14.2 s with it in
place, against 15.1 and 15.6 s in the healthy nights before. [degraded-workers](degraded-workers.md) has the repeated runs.
