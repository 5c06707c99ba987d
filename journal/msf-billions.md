# Forests of billions of sparse ids, and their digests

## Slots

A forest of more than 1.25 billion sparse ids was refused, although 2.1 billion take 36 GB. A slot was a 31-bit integer, of which buckets of five entries used five eighths,
and the sign of a vertex's value told a link from a root.

| Option | Decision |
|---|---|
| A dictionary to dense indexes before a dense table | A second cache miss per id and 20 bytes per vertex. And the bound on 2.1 billion ids is 2.3 billion, so admission could not promise 31 bits |
| 64-bit slots in a second union-find structure | The kernels twice, or one slow thread for 8 billion edges |
| **Unsigned slots without gaps** | **Chosen.** 2.5 billion vertices have 3.1 billion slots, whose complements leave 1.17 billion values to roots |

Finding a bucket now takes a multiplication, and recognizing a link one more instruction. Labels share the roots' values, so a contraction of over 1.15 billion labels is not used.
`--list-components` numbers the ids in 31 bits, and is refused above a bound of 2.14 billion.

`GeneratedMergeTest` generates a graph with a known forest while the real merge task reads it, and compares every written edge. With `-Dforest.vertexCount=2100000000` it passed on 1 and on 8 threads:
3.15 billion edges each, in 35 GB, and 29 minutes for both on a loaded machine. That run had no prefix, shuffle or network. `LargestVertexTableTest` reaches slots above 2^31 through a sparse file.

## Digests

One task hashed a primary table, and so did one thread of the client: 45 s each at 2 billion rows (derived), and 7.2 s and 3.4 s in the production night.
Every table of over 2^24 rows now has the segments that extra tables had. The client writes up to four at their offsets in the file.

Segments small enough to hash within the client's window of ordered ranges would have needed no offsets, but 7,600 byte counts in each status.
Hashing a forest's prefix early stays for tables of one segment, where it saves about 0.3 s (early-digest.md). The gain on real machines is not measured yet.

## The prefix merge

These are estimates from the rates in msf-range-tasks.md, for 125M vertices on machines of 3 cores, where the highest range takes 31 CPU-s.

| Idea | Saves | Costs |
|---|---|---|
| A prefix of 2n, and a second one up to 4n on its contraction | 3.3 s of joins, and 2 s after `filter` | About 4.5 s for a broadcast, a scan and a merge of 35M edges |
| A round that finds each vertex's lightest edge. Those hooks are a parent array, which replaces 0.75n joins | 5.7 s | 2 to 3 s for a shuffle of 4n edges, and the job's only spare round |
| Pruning within pairs of 4 groups | Nothing: such a partition has a mean degree of 1.5, and few cycles | A round |

None is built. The range took 18 s instead of 10 s because replication ran on its machine at a higher priority, so that comes first.
