"""Tells whether an input reads a file or object, or would read it once it exists."""

from __future__ import annotations

import os
import re
from contextlib import suppress
from pathlib import Path

from .globs import GLOB_CHARACTER, GlobState
from .listing import list_links
from .model import WinnowError


def list_aliases(location: str | Path) -> set[str]:
    """Returns the names of the directory entry at location, and of the file behind it."""
    if _is_url(str(location)):
        return {str(location)}
    path = Path(location).absolute()
    suffix = "/" if str(location).endswith("/") else ""
    return {f"{alias}{suffix}" for alias in (path, Path(os.path.realpath(path.parent), path.name), os.path.realpath(path))}


def _is_url(location: str) -> bool:
    return not location.startswith("/") and "://" in location


class InputMatcher:
    """The client may run on a worker's machine, so a worker:// path counts as local."""

    def __init__(self, location: str | None) -> None:
        location = (location or "").removeprefix("worker://")
        self._input_aliases = list_aliases(location) if location else set()
        self._states: list[tuple[str, GlobState]] = []
        for alias in self._input_aliases:
            # A segment with glob characters is literal if it exists, so both readings count.
            self._states.append((alias.rstrip("/") + "/", GlobState.parse_glob("")))
            for segment in re.finditer("[^/]+", alias):
                # A job with an invalid glob is refused, and reads nothing.
                with suppress(WinnowError):
                    if GLOB_CHARACTER.search(segment[0]):
                        self._states.append((alias[: segment.start()], GlobState.parse_glob(alias[segment.start() :])))
        self._links_by_target: dict[Path, list[Path]] = {}
        for link in list_links(location) if location.startswith("/") else []:
            self._links_by_target.setdefault(Path(os.path.realpath(link)), []).append(link)

    def can_select(self, aliases: set[str]) -> bool:
        """aliases are those of one location, from list_aliases."""
        return any(self._matches_name(alias) or self._matches_link(alias) for alias in aliases)

    def _matches_link(self, location: str) -> bool:
        return bool(self._links_by_target) and any(
            self._matches_name(str(link / Path(location).relative_to(target)))
            for target in (Path(location), *Path(location).parents)
            for link in self._links_by_target.get(target, [])
        )

    def _matches_name(self, location: str) -> bool:
        for directory, state in self._states:
            if location.startswith(directory):
                *directory_names, file_name = re.split("/+", location.removeprefix(directory))
                for name in directory_names:
                    state = state.enter_directory(name)
                if any(pattern.matches_name(file_name) for pattern in state.list_file_patterns()):
                    return True
        return location in self._input_aliases
