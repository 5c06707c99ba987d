# Loading an accepted block again

## Problem

On 1,000 workers, a rack of 32 was lost while 8 workers were paused and 8 cut off. Several jobs made no progress until the pause
or the partition ended, which suggests input blocks with one replica on each side. That is to be expected: a copy goes to one of 3
ring successors, so 48 failed workers contain a few such pairs. With a destroyed machine in place of the paused one, the job would
have failed with `INPUT_LOST` while its source files were still there.

## Options

| Option | Outcome |
|---|---|
| A third replica before acceptance | Not built: half as much again of the night's largest network transfer |
| One ring successor, not 3 | Not built: a third of the pairs, but no choice of target under the input-fraction cap |
| Rerun the load task like any other | Rejected in design: a rerun replaces the task's blocks, and the driver deletes replaced blocks at the cap, but the log still names them |
| A disposable second task, used only while the accepted blocks are unavailable | Kept |

After acceptance the user may overwrite the source, and copies of worker parts are compared only by size and samples. So load tasks now compute
the record digest that other tasks have, and a reload counts only if it matches. Reruns before acceptance, which compared record
counts, use it too. The simulation deletes, overwrites or keeps each source after acceptance.

## Successors

At first only the driver that had loaded the input could reload, because only it had the listing, and it gave that up when another
driver needed the memory. A driver's host holds replicas like any worker, so losing it and one more machine failed a job whose source existed.

| Option | Outcome |
|---|---|
| Store the listing in the manifest | Rejected: up to 6 MB more per manifest, and the successor has to keep it in its heap |
| List again and split again | Rejected: splits depend on the slot count and on which holders answer |
| Store 32 bytes per task (hash of the first part, part count, two offsets), and list again when a block is lost | Kept |

Every driver now works this way, so none keeps a listing after acceptance, and the rule that gave listings up is gone. A reload has its own
listing reservation: the holder of the ordinary one can be waiting for the disk space of the very job that needs the reload.
