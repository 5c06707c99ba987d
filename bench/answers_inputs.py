"""Derives the inputs of bench/answers from generated graphs and points."""

from collections.abc import Callable
from pathlib import Path

import numpy
import pyarrow
import pyarrow.csv
import pyarrow.parquet
from numpy.typing import NDArray

Columns = dict[str, NDArray]

CHANGED_FRACTION = 0.03


def write_columns(path: Path, columns: Columns) -> None:
    pyarrow.parquet.write_table(pyarrow.table(columns), path)


def read_columns(path: Path) -> Columns:
    table = pyarrow.csv.read_csv(path) if path.suffix == ".csv" else pyarrow.parquet.read_table(path)
    return {name: table[name].to_numpy() for name in table.column_names}


def rewrite_rows(source: Path, target: Path, transform: Callable[[Columns], Columns]) -> None:
    """Applies `transform` to each million rows."""
    file = pyarrow.parquet.ParquetFile(source)
    with pyarrow.parquet.ParquetWriter(target, file.schema_arrow) as writer:
        for batch in file.iter_batches(1_000_000):
            columns = {name: batch[name].to_numpy() for name in batch.schema.names}
            writer.write_table(pyarrow.table(transform(columns), file.schema_arrow))


def filter_rows(source: Path, target: Path, predicate: Callable[[Columns], NDArray]) -> None:
    def select_rows(columns: Columns) -> Columns:
        mask = predicate(columns)
        return {name: values[mask] for name, values in columns.items()}

    rewrite_rows(source, target, select_rows)


def write_sites(graph: Path, table: Path, prefiltered: Path, site_count: int, random: numpy.random.Generator) -> None:
    """Writes a vertex table of 3,000 cities and 3 providers, and the edges whose endpoints differ in both."""
    cities, providers = random.integers(3000, size=site_count), random.integers(3, size=site_count)
    write_columns(table, {"id": numpy.arange(site_count), "city": cities, "provider": providers})
    filter_rows(
        graph,
        prefiltered,
        lambda edges: (cities[edges["source"]] != cities[edges["target"]])
        & (providers[edges["source"]] != providers[edges["target"]]),
    )


def write_slowly_shrinking_graph(path: Path, random: numpy.random.Generator) -> int:
    """Writes a graph on which a matching falls back to ranks, and returns its vertex count."""
    dense_count, pendant_count = 3_000_000, 40_000
    sources = numpy.concatenate([numpy.arange(dense_count) // 300, random.integers(10_000, size=pendant_count)])
    targets = numpy.concatenate([random.integers(10_000, 60_000, size=dense_count), 60_000 + numpy.arange(pendant_count)])
    write_columns(path, {"source": sources, "target": targets, "weight": numpy.arange(len(sources), dtype=float)})
    return 60_000 + pendant_count


def write_hub_pair(path: Path, row_count: int, random: numpy.random.Generator) -> None:
    """Writes probes of which 90% measure one pair."""
    other = random.random(row_count) < 0.1
    sources, targets = (numpy.where(other, random.integers(50_000, size=row_count), vertex) for vertex in (0, 1))
    write_columns(path, {"source": sources, "target": targets, "weight": random.random(row_count).round(3)})


def change_weights(source: Path, target: Path, random: numpy.random.Generator) -> None:
    """Changes CHANGED_FRACTION of the weights by up to 15% either way."""

    def add_jitter(edges: Columns) -> Columns:
        weights = edges["weight"]
        changed = (weights * random.uniform(0.85, 1.15, len(weights))).round(3)
        return edges | {"weight": numpy.where(random.random(len(weights)) < CHANGED_FRACTION, changed, weights)}

    rewrite_rows(source, target, add_jitter)


def change_viewers(source: Path, target: Path, random: numpy.random.Generator, opens_market: bool) -> None:
    """Adds CHANGED_FRACTION more viewers in a remote market, or replaces as many with copies of others."""

    def change_rows(points: Columns) -> Columns:
        row_count = len(points["latitude"])
        if opens_market:
            count = int(CHANGED_FRACTION * row_count)
            market = {"latitude": random.normal(-75, 1, count), "longitude": random.normal(20, 4, count)}
            return {name: numpy.concatenate([points[name], market[name].round(5)]) for name in points}
        replaced = random.random(row_count) < CHANGED_FRACTION
        rows = numpy.where(replaced, random.integers(row_count, size=row_count), numpy.arange(row_count))
        return {name: values[rows] for name, values in points.items()}

    rewrite_rows(source, target, change_rows)


def write_facilities(viewers: Path, path: Path, count: int, random: numpy.random.Generator) -> None:
    """Writes the positions of random viewers, moved by about 2 km."""
    points = pyarrow.parquet.ParquetFile(viewers).read_row_group(0)
    rows = random.choice(points.num_rows, count, replace=False)
    limits = {"latitude": 90, "longitude": 180}
    positions = {
        name: (points[name].to_numpy()[rows] + random.normal(0, 0.015, count)).clip(-limit, limit).round(5)
        for name, limit in limits.items()
    }
    write_columns(path, {"id": numpy.arange(count)} | positions)


def convert_to_vectors(points: Columns) -> NDArray:
    latitudes, longitudes = numpy.radians(points["latitude"]), numpy.radians(points["longitude"])
    radii = numpy.cos(latitudes)
    return numpy.stack([radii * numpy.cos(longitudes), radii * numpy.sin(longitudes), numpy.sin(latitudes)], axis=1)


def move_centers(centers: Path, facilities: Path, target: Path) -> None:
    """Writes the nearest facility of each center."""
    sites = read_columns(facilities)
    vectors = convert_to_vectors(sites)
    rows = [numpy.argmax(vectors @ center) for center in convert_to_vectors(read_columns(centers))]
    write_columns(target, {name: sites[name][rows] for name in ("latitude", "longitude")})


def compute_mean_distance(result: Path) -> float:
    centers = read_columns(result)
    return float(numpy.average(centers["mean_distance_km"], weights=centers["point_count"]))


def count_added_edges(previous: Path, result: Path) -> int:
    before, after = (read_columns(path) for path in (previous, result))
    return len(set(zip(after["source"], after["target"])) - set(zip(before["source"], before["target"])))
