# One network model

## Problem

Each planner had its own times for communication, and two of them switched between a local and a fleet set at a cluster size of their own.
The driver had two more such sizes. A change to the transport had to be calibrated in three places, and one more machine could change a plan completely.

| Term | Forest | Matching | k-means | `NetworkModel`: near, distant |
|---|---|---|---|---|
| Switch, in machines | 32 | 64 | None | None |
| Round, ms | 80, 200 | 50, 400 | None | 50, 250 |
| Dispatch of a task, ms | 0.5 | 0, 3 | 0.25 + 0.00075 per worker | 0.25, 0.5 |
| Handshake, ms | 5 | In the dispatch | 1.6 | 0, 2 |
| 8 bytes, ns | 30, 100 | 15, 100 with the merge | 100 for both ends | 30, 120 |

## Decision

The model interpolates by the share of the machines that a worker has no connection to, 1 - 32 / machines. The distant values were chosen so that the forest's
terms stay about the same at 160 machines. The driver's choices of first-fit placement (48 machines), deferred deletion (64) and task affinity (48 holders) now
follow the same count of 32 connected peers.

The planners keep their own costs of computation, which have nothing in common.

## Not done

- **Measuring the network.** A plan must be a pure function of `ClusterLimits`, which is stored in the manifest and does not say whether the workers share a host.
  So 64 workers on loopback are planned like 64 machines. The driver, which knows the addresses, still uses a loopback rate when it weighs locality.
- **Calibration.** The values are the old ones, not a fit. A handshake of 2.5 ms gave the k-means weighing on 250 workers too few reducers for its test.
