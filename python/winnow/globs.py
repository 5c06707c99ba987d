"""Globs with the semantics of the workers' listing, which are those of bash with globstar."""

from __future__ import annotations

import re
import string
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from .model import WinnowError

GLOB_CHARACTER = re.compile(r"[*?\[{\\]")
MAX_ALTERNATIVE_COUNT = 1024
SEQUENCE = re.compile(r"(?:(-?[0-9]{1,18})\.\.(-?[0-9]{1,18})|([a-zA-Z])\.\.([a-zA-Z]))(?:\.\.-?([0-9]{1,18}))?")
ELEMENT = re.compile(r"\[(?:([!^])|(?![!^]))((?:]|(?!]))(?:\[:[a-z]+:]|\\.|(?!\[:[a-z]+:])[^]\\])*)]|\\?(.)", re.DOTALL)
BRACKET_ITEM = re.compile(r"\[:([a-z]+):]|\\?(.)(?:-\\?(.))?", re.DOTALL)
CHARACTER_CLASSES: dict[str, Callable[[str], bool]] = {
    "alnum": str.isalnum,
    "alpha": str.isalpha,
    "blank": " \t".__contains__,
    "digit": string.digits.__contains__,
    "lower": str.islower,
    "punct": string.punctuation.__contains__,
    "space": str.isspace,
    "upper": str.isupper,
    "xdigit": string.hexdigits.__contains__,
}


def is_hidden(name: str) -> bool:
    return name.startswith(("_", "."))


class NamePattern:
    """One segment of a glob. No wildcard matches the first character of a hidden name."""

    def __init__(self, text: str) -> None:
        self._matches_hidden_names = is_hidden(text)
        self._elements = list(ELEMENT.finditer(text))
        self._literal_prefix = GLOB_CHARACTER.split(text)[0]

    @property
    def matches_any_ending(self) -> bool:
        return self._elements[-1][0] == "*"

    def matches_name(self, name: str) -> bool:
        if not name.startswith(self._literal_prefix) or (is_hidden(name) and not self._matches_hidden_names):
            return False
        offsets = {0}
        for element in self._elements:
            if element[0] == "*":
                offsets = set(range(min(offsets), len(name) + 1))
            else:
                offsets = {i + 1 for i in offsets if i < len(name) and _matches_character(element, name[i])}
            if not offsets:
                return False
        return len(name) in offsets


def _matches_character(element: re.Match[str], character: str) -> bool:
    if element[2] is None:
        return element[0] == "?" or element[3] == character
    listed = any(
        CHARACTER_CLASSES.get(class_name, lambda _: False)(character)
        if class_name
        else first <= character <= (last or first)
        for class_name, first, last in BRACKET_ITEM.findall(element[2])
    )
    return listed != bool(element[1])


@dataclass(frozen=True, eq=False)
class Segment:
    """A pattern of None is **."""

    pattern: NamePattern | None
    matches_files: bool
    successor: Segment | None


WHOLE_DIRECTORY = Segment(None, False, Segment(NamePattern("*"), True, None))


@dataclass(frozen=True)
class GlobState:
    """The segments that can match the entries of one directory. A matching directory selects every file below it."""

    segments: frozenset[Segment]

    @classmethod
    def parse_glob(cls, glob: str) -> GlobState:
        first_segments = []
        for alternative in _expand_braces(glob):
            first = WHOLE_DIRECTORY
            for index, text in enumerate(reversed(alternative.split("/"))):
                if text == "**":
                    first = first if first.pattern is None else Segment(None, False, first)
                elif text not in ("", "."):
                    first = Segment(NamePattern(text), index == 0, first)
            first_segments.append(first)
        return cls(frozenset(_skip_globstars(first_segments)))

    def enter_directory(self, name: str) -> GlobState:
        segments = [
            segment.successor if segment.pattern else segment
            for segment in self.segments
            if (segment.pattern.matches_name(name) if segment.pattern else not is_hidden(name))
        ]
        return GlobState(frozenset(_skip_globstars(segments)))

    def list_file_patterns(self) -> list[NamePattern]:
        return [segment.pattern for segment in self.segments if segment.pattern and segment.matches_files]


def _skip_globstars(segments: Iterable[Segment | None]) -> Iterator[Segment]:
    """Yields each segment, and the successor of a **, which also matches zero directories."""
    for segment in segments:
        while segment:
            yield segment
            segment = None if segment.pattern else segment.successor


def _expand_braces(glob: str) -> list[str]:
    expanded, pending = [], [glob]
    while pending:
        text = pending.pop()
        if alternatives := _expand_first_braces(text):
            pending += alternatives
        else:
            expanded.append(text)
        if len(expanded) + len(pending) > MAX_ALTERNATIVE_COUNT:
            message = f"The braces of the glob {glob} expand to more than {MAX_ALTERNATIVE_COUNT} alternatives"
            raise WinnowError("INPUT_LIMIT_EXCEEDED", message + "; use * or [...]")
    return expanded


def _expand_first_braces(text: str) -> list[str]:
    """Expands the first list or sequence to be closed, if there is one."""
    open_braces: list[list[int]] = []
    for token in re.finditer(r"\\.|[{,}]", text, re.DOTALL):
        if token[0] == "{":
            open_braces.append([token.start()])
        elif token[0] == "," and open_braces:
            open_braces[-1].append(token.start())
        elif token[0] == "}" and open_braces:
            delimiters = [*open_braces.pop(), token.start()]
            items = [text[start + 1 : end] for start, end in zip(delimiters, delimiters[1:])]
            if items := items if len(items) > 1 else _expand_sequence(items[0]):
                return [text[: delimiters[0]] + item + text[token.end() :] for item in items]
    return []


def _expand_sequence(text: str) -> list[str]:
    """Stops one item past the limit."""
    sequence = SEQUENCE.fullmatch(text)
    if not sequence:
        return []
    first, last = map(int, sequence.group(1, 2)) if sequence[1] else map(ord, sequence.group(3, 4))
    direction = 1 if last >= first else -1
    values = range(first, last + direction, direction * max(1, int(sequence[5] or 1)))[: MAX_ALTERNATIVE_COUNT + 1]
    if not sequence[1]:
        return [chr(value) for value in values]
    width = max(map(len, sequence.group(1, 2))) if re.match(r"(-?[0-9]+\.\.)?-?0[0-9]", text) else 1
    return [f"{value:0{width}d}" for value in values]
