# The night's tail in release 5.0.0

## Questions that one machine cannot answer

[Where the time goes](where-the-time-goes.md) has the method and the earlier tables. The fixes of bugs 501 to 756 changed listing, replication and every heap reservation, and have run on one machine only.

1. What do the production night, with and without faults, and the 46 GB night on 1,000 workers take after those fixes, and what do the slowest machines and the drivers do meanwhile? The production input needs the disks of 160 machines, and 1,000 workers need 125 of them. Six machines first test the scripts.
2. What do the changes to the merge, the slow machines' work and the recovery gain? They depend on the cost of a byte and on machines of different speeds, which one machine lacks. 33 machines with a fifth of the night have production's load per machine; its forest gets all 125M vertices, so the merge and the download have their full size. The same machines run 264 small workers, which is enough for relays.
3. Are the targets met at full size, alternating with release 4.0.0 on the same machines? The merge has ten ranges only on 160 machines. On the same cluster: do 1,000 workers survive ten nights at once, and what does a cut rack cost them?
