"""Which of a script's variables a job may mean, if its code looks them up by computed names."""

import gc
import re
from collections.abc import Collection, Iterable, Iterator
from types import FunctionType, ModuleType

# So many objects are searched for texts.
MOST_OBJECTS = 100_000
WORD = re.compile(r"[A-Z]?[^\W\d_A-Z]+|[A-Z]+")


def spelt_by(texts: Collection[str], names: Iterable[str]) -> set[str]:
    """The names that begin with a word of these texts, or end in a text such as `_rule`."""
    words = {word.lower() for text in texts for word in WORD.findall(text)}
    ends = tuple(it for it in texts if it[:1] == "_" and it[1:2].isalpha())
    starts = ((name, WORD.search(name)) for name in names)
    return {name for name, it in starts if not it or it[0].lower() in words or name.endswith(ends)}


def texts_in(values: Iterable[object]) -> Iterator[str]:
    """Those in their data, and not in their code."""
    seen: set[int] = set()
    for it in (unread := [*values]):
        if type(it) is str or type(it) is bytes:
            yield it if type(it) is str else ""
        elif id(it) not in seen and not issubclass(type(it), type | FunctionType | ModuleType):
            seen.add(id(it))
            parts = [*it, *it.values()] if type(it) is dict else gc.get_referents(it)
            unread += parts[: max(0, MOST_OBJECTS - len(unread))]
