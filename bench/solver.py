"""Usage: solver.py MANIFEST OUTPUT_DIRECTORY

Single-machine, in-memory solvers, CSV to CSV, with the report format of spark/README.md. Requires
polars, scipy, scikit-learn and numba. Vertex ids must be dense, and forest weights non-negative.
"""

import sys
import time
from pathlib import Path

import numba
import numpy as np
import polars as pl
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import minimum_spanning_tree
from sklearn.cluster import KMeans, kmeans_plusplus

from harness import Json, read_jobs

SEEDING_POINTS_PER_CENTER = 20


def solve_forest(edges: pl.DataFrame, job: Json) -> tuple[pl.DataFrame, str]:
    """SciPy's Kruskal. A sparse matrix sums duplicates and omits zeros, hence the minimum and the offset of 1."""
    source, target, weight = edges.group_by("source", "target").agg(pl.col("weight").min() + 1)
    vertex_count = max(source.max(), target.max()) + 1
    endpoints = (source.to_numpy().astype(np.int32), target.to_numpy().astype(np.int32))
    matrix = csr_array((weight.to_numpy(), endpoints), shape=(vertex_count, vertex_count))
    forest = minimum_spanning_tree(matrix, overwrite=True).tocoo()
    result = pl.DataFrame({"source": forest.row, "target": forest.col, "weight": forest.data - 1})
    return result, f"edge_count={len(result)} total_weight={result['weight'].sum()}"


def select_greedy_edges(sources: NDArray[np.int64], targets: NDArray[np.int64]) -> NDArray[np.bool_]:
    matched = np.zeros(max(sources.max(), targets.max()) + 1, np.bool_)
    selected = np.zeros(len(sources), np.bool_)
    for index in range(len(sources)):
        source, target = sources[index], targets[index]
        if source != target and not matched[source] and not matched[target]:
            matched[source] = matched[target] = selected[index] = True
    return selected


# An explicit signature compiles at import, which is not timed.
ID_COLUMN = numba.types.Array(numba.int64, 1, "C", readonly=True)
select_greedy_edges_compiled = numba.njit((ID_COLUMN, ID_COLUMN))(select_greedy_edges)


def solve_matching(edges: pl.DataFrame, job: Json) -> tuple[pl.DataFrame, str]:
    """One greedy pass in file order; SciPy matches only bipartite graphs."""
    result = edges.filter(select_greedy_edges_compiled(edges["source"].to_numpy(), edges["target"].to_numpy()))
    return result.select("source", "target"), f"edge_count={len(result)}"


def solve_clustering(table: pl.DataFrame, job: Json) -> tuple[pl.DataFrame, str]:
    """scikit-learn's k-means++ on a sample, then at most 20 Lloyd iterations, as in Spark."""
    sample = table.sample(min(len(table), SEEDING_POINTS_PER_CENTER * job["k"]), seed=job["seed"])
    centers, _ = kmeans_plusplus(sample.to_numpy(order="c"), job["k"], random_state=job["seed"])
    model = KMeans(job["k"], init=centers, n_init=1, max_iter=20).fit(table.to_numpy(order="c"))
    return pl.DataFrame(model.cluster_centers_, schema=table.columns, orient="row"), f"cost={model.inertia_}"


def solve_jobs(manifest: Path, output_directory: Path) -> None:
    solvers = {"msf": solve_forest, "matching": solve_matching, "kmeans": solve_clustering}
    output_directory.mkdir(exist_ok=True)
    start_time = time.monotonic()
    for job in read_jobs(manifest):
        path = Path(job["input"])
        result, summary = solvers[job["type"]](pl.read_csv(path / "*.csv" if path.is_dir() else path), job)
        result.write_csv(output_directory / f"{job['name']}.csv")
        print(f"job={job['name']} {summary}")
    print(f"makespan_seconds={time.monotonic() - start_time:.2f}")


if __name__ == "__main__":
    solve_jobs(Path(sys.argv[1]), Path(sys.argv[2]))
