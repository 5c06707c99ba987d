# Bug 3: Repair deletes every replica after workers swap addresses

Found by the model tester of the durability area.

## Symptom

Workers restarted with their ids and disks on each other's addresses, and results became `RESULT_LOST` with every node `UP`.

## Cause

Probes and block requests named only an address. One process answered for two worker ids, so a repair counted its files twice and
deleted them as surplus.

## Fix

The leader and the drivers wrap each request in `Message.ForProcess`. `WorkerNode` compares the incarnation once, and another
process replies as a refused connection would. That also covers `ListParts` and the probe of `IdentityGuard`. A failure reply,
which the existing incarnation checks give, would have counted as a sign of life. `StartDriver` keeps its own check, to avoid
another copy of a large upload offer.

Page reads stay unwrapped, so that they survive a holder's restart. A reader's report of a missing replica is therefore only a
suspicion: a repair has the named holder verify it, and a driver's [deletion is conditional](bug-10-read-error-deletion.md).

## Tests

`AddressReuseTest` fails without the comparison. The script exits with 0, with and without `--keep-coordinators`.

## Cost

A new message, and one more copy of each control request. The cost in time was not measured.
