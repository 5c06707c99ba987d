"""Tells whether an input reads a file or object, or would read it once it exists."""

from __future__ import annotations

import os
import re
import threading
from concurrent.futures import Future, wait
from contextlib import suppress
from pathlib import Path

from .globs import GLOB_CHARACTER, GlobState
from .listing import list_links
from .model import WinnowError

STALL_TIMEOUT_SECONDS = 15.0


def list_aliases(location: str | Path) -> set[str]:
    """Returns the names of the directory entry at location, and of the file behind it."""
    if _is_url(str(location)):
        return {str(location)}
    path = Path(location).absolute()
    suffix = "/" if str(location).endswith("/") else ""
    return {f"{alias}{suffix}" for alias in (path, Path(os.path.realpath(path.parent), path.name), os.path.realpath(path))}


def _is_url(location: str) -> bool:
    return not location.startswith("/") and "://" in location


def _find_newest_link_millis(path: Path, visited_links: set[Path]) -> float:
    """Visits the links among the ancestors of path, and among those of their targets."""
    millis = 0.0
    for entry in filter(os.path.islink, (path, *path.parents)):
        link = Path(os.path.realpath(entry.parent), entry.name)
        if link not in visited_links:
            visited_links.add(link)
            target_millis = _find_newest_link_millis(link.parent / link.readlink(), visited_links)
            millis = max(millis, 1000 * link.lstat().st_mtime, target_millis)
    return millis


def _resolve_input(location: str) -> tuple[set[str], dict[Path, list[Path]], float] | None:
    """Returns the aliases of a local input, its links by target and their newest time, or None if its file system fails or hangs."""
    result: Future[tuple[set[str], dict[Path, list[Path]], float]] = Future()
    progress = threading.Event()

    def resolve_links() -> None:
        try:
            links_by_target: dict[Path, list[Path]] = {}
            link_millis = _find_newest_link_millis(Path(location), set())
            for link in list_links(location, progress.set):
                progress.set()
                links_by_target.setdefault(Path(os.path.realpath(link)), []).append(link)
                link_millis = max(link_millis, _find_newest_link_millis(link, set()))
            result.set_result((list_aliases(location), links_by_target, link_millis))
        except Exception as error:
            result.set_exception(error)

    # The thread of an executor would block the interpreter's exit.
    threading.Thread(target=resolve_links, daemon=True).start()
    while not wait([result], STALL_TIMEOUT_SECONDS).done:
        if not progress.is_set():
            return None
        progress.clear()
    return None if isinstance(result.exception(), OSError) else result.result()


class InputMatcher:
    """The client may run on a worker's machine, so a worker:// path counts as local."""

    def __init__(self, location: str) -> None:
        location = location.removeprefix("worker://")
        self._input_aliases = {location}
        self._links_by_target: dict[Path, list[Path]] = {}
        self.newest_link_millis = 0.0
        self._unresponsive_location: str | None = None
        if location.startswith("/"):
            if resolution := _resolve_input(location):
                self._input_aliases, self._links_by_target, self.newest_link_millis = resolution
            else:
                self._unresponsive_location = location
        self._states: list[tuple[str, GlobState]] = []
        for alias in self._input_aliases:
            # A segment with glob characters is literal if it exists, so both readings count.
            self._states.append((alias.rstrip("/") + "/", GlobState.parse_glob("")))
            for segment in re.finditer("[^/]+", alias):
                # A job with an invalid glob is refused, and reads nothing.
                with suppress(WinnowError):
                    if GLOB_CHARACTER.search(segment[0]):
                        self._states.append((alias[: segment.start()], GlobState.parse_glob(alias[segment.start() :])))
        # A batch compares thousands of outputs with each input, and few share its literal start.
        self._literal_prefixes = tuple(GLOB_CHARACTER.split(alias)[0].rstrip("/.") for alias in self._input_aliases)

    def can_select(self, aliases: set[str]) -> bool:
        """aliases are those of one location. Raises for an existing file to which an unknown link of the input may lead."""
        if any(self._matches_name(alias) or self._matches_link(alias) for alias in aliases):
            return True
        if self._unresponsive_location and any(map(os.path.isfile, aliases)):
            raise WinnowError(
                "INPUT_UNRESPONSIVE",
                f"The file system of input {self._unresponsive_location} fails or does not respond, and its links may lead to "
                f"{min(aliases)}; check its mount, or choose an output that does not exist",
            )
        return False

    def _matches_link(self, location: str) -> bool:
        return bool(self._links_by_target) and any(
            self._matches_name(str(link / Path(location).relative_to(target)))
            for target in (Path(location), *Path(location).parents)
            for link in self._links_by_target.get(target, [])
        )

    def _matches_name(self, location: str) -> bool:
        if not location.startswith(self._literal_prefixes):
            return False
        for directory, state in self._states:
            if location.startswith(directory):
                *directory_names, file_name = re.split("/+", location.removeprefix(directory))
                for name in directory_names:
                    state = state.enter_directory(name)
                if any(pattern.matches_name(file_name) for pattern in state.list_file_patterns()):
                    return True
        return location in self._input_aliases
