# String vertex ids

The problem: both graph algorithms work on 64-bit ids, two names must never merge, and the round limit is 6.

| Option | Extra rounds | Verdict |
|---|---|---|
| Number the names densely and rewrite the edges by joins | 4 or more | Not built: too many rounds, and it stores the input again |
| Use a 64-bit hash unchecked | 1 | Not built: 4M names collide with probability 4e-7, and the answer would be wrong |
| Hash, and restart with another key after a collision | 2, plus 1 per planned restart | Not built: the restart must be in every plan |
| Hash, and broadcast the colliding names as exceptions | 2 | Chosen: exact for every seed, and the input is not rewritten |

Loading gives no bound on the total length of the names, so the name table reports when it is full. A map
task then flushes, a dictionary task splits its hash range, and a resolving task halves its rows. Tests force
collisions with hashes of 1 to 31 bits.

One measurement, of the first version: a matching of 20M edges on 1M names, planned for 16 workers, with tasks
run one after another on pages in memory, on a shared host. The slowest tasks of all stages summed to 2.5 s:
1.6 s for `index names`, 0.65 s for matching and 0.2 s for `resolve names`. 60% of the profile samples were in
table probes and name copies, which miss the cache. The table now prefetches slots and names for 128 rows at
a time; that change's gain has not been measured.
