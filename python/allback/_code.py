"""What compiled code refers to by name."""

import dis
import functools
import re
from collections.abc import Iterator
from types import CodeType

# Code that uses one of these may take a variable's name from a text.
LOOKUPS = frozenset(["globals", "eval", "exec", "modules", "__main__"])
# The word for `is` with anything but a constant, and for a pattern of a sequence or a mapping.
TESTS_IDENTITY = "==="
_TEST = re.compile(
    b"(?<!\\x%02x)\\x%02x|\\x%02x|\\x%02x"
    % tuple(dis.opmap[it] for it in ("LOAD_CONST", "IS_OP", "MATCH_SEQUENCE", "MATCH_MAPPING"))
)


@functools.lru_cache(1 << 12)
def globals_of(code: CodeType) -> list[str]:
    names: list[str] = []
    for inner in codes(code):
        steps = dis.get_instructions(inner)
        names += (
            it.argval for it in steps if it.opname.endswith(("_GLOBAL", "_GLOBALS", "D_NAME"))
        )
    if any(LOOKUPS.intersection(it.co_names) for it in codes(code)):
        for inner in codes(code):
            texts = (it for it in inner.co_consts if type(it) in (str, tuple))
            names += [*inner.co_names, *re.findall(r"\w+", " ".join(map(str, texts)))]
    return [*dict.fromkeys(names)]


@functools.lru_cache(1 << 10)
def of(text: bytes | str) -> list[CodeType]:
    """That of a module, unless it has a mistake."""
    try:
        return [compile(text, "", "exec", dont_inherit=True)]
    except (SyntaxError, ValueError):
        return []


def words_of(code: CodeType) -> set[str]:
    """Its names and its texts."""
    found = (it for inner in codes(code) for it in (*inner.co_names, *inner.co_consts))
    words = {it for it in found if type(it) is str}
    # What a dataclass is given compares only classes so.
    written = (it for it in codes(code) if it.co_filename != "<string>")
    return words | {TESTS_IDENTITY for it in written if _TEST.search(it.co_code[::2])}


def lines_of(code: CodeType) -> range:
    """The numbers of the lines that it was made of."""
    ends = (end or 0 for inner in codes(code) for _, end, _, _ in inner.co_positions())
    return range(code.co_firstlineno, max([code.co_firstlineno, *ends]) + 1)


def imports_of(code: CodeType, package: str) -> Iterator[str]:
    """The modules that its statements may import, also inside functions, each after its packages."""
    for inner in codes(code):
        if dis.opmap["IMPORT_NAME"] not in inner.co_code[::2]:
            continue
        steps = [it for it in dis.get_instructions(inner) if it.opname != "EXTENDED_ARG"]
        for level, members, step in zip(steps, steps[1:], steps[2:], strict=False):
            if step.opname == "IMPORT_NAME":
                start = package.rsplit(".", level.argval - 1)[0] if level.argval else ""
                parts = [it for it in f"{start}.{step.argval}".split(".") if it]
                yield from (".".join(parts[: n + 1]) for n in range(len(parts)))
                yield from (".".join([*parts, it]) for it in members.argval or ())


def codes(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from codes(constant)
