# Verifying results of any size

`verify` must handle a billion edges on one machine, and share no logic with the algorithms.

| Option | Cost | Decision |
|---|---|---|
| Solve with Kruskal and compare | 24 GB and a sort for 1B edges | Not built |
| Kruskal on chunks | Bounded memory, but it is the filtering argument that the cluster uses | Not built |
| Check the result as a certificate | One parallel pass; memory proportional to the result | Chosen |

The forest check applies the cycle property to each input edge. The tests take JGraphT's forest and matching as the
expected results, and require rejection when an edge is substituted or removed.

Exact k-means counts would need the cluster's own floating-point expressions. The checker instead bounds each
center's count by the points that are clearly nearest to it and those tied within 1e-9.

Checking 39 results of a 1 GB night took 7.3 s and 32 CPU-seconds on 16 shared cores (one run).
