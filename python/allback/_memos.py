"""Reads from a module's text which variables are just a function's memory of its own results.

Such a memo is left to the worker to fill, as `functools.cache` is. What is in doubt is no memo.
"""

import ast
import functools
import linecache
import re
import sys
import traceback
from collections import defaultdict
from contextlib import suppress
from typing import NamedTuple

from ._by_value import codes_in

# What has one of these in its name may draw.
CHANCE = "rand|rng|uuid|secrets"


class Reading(NamedTuple):
    memos: set[str]
    # The names by which it may take something from another module.
    foreign: set[str]
    # For each function, the variables and attributes that it sets to a literal, and all that it sets.
    set_together: list[tuple[set[str], set[str]]]


@functools.lru_cache(1024)
def read(text: bytes) -> Reading:
    tree = ast.Module([], [])
    with suppress(SyntaxError, ValueError, RecursionError):
        tree = ast.parse(text)
    nodes = [*ast.walk(tree)]
    foreign = {_word(it) for it in nodes if isinstance(it, ast.Attribute)}
    foreign |= {it.name for it in nodes if isinstance(it, ast.alias)}
    foreign |= {it.value for it in nodes if isinstance(it, ast.Constant) and type(it.value) is str}
    functions = [it for it in nodes if isinstance(it, ast.FunctionDef)]
    set_together = [
        (_set_to_literals(one), {_word(it) for it in ast.walk(one) if _is_store(it)})
        for one in functions
    ]
    drawing = _drawing(nodes)
    certain = (it for it in functions if it not in drawing)
    explained = {it for one in certain for it in (*_as_table(one), *_as_lazy(one))}
    shared = {name for it in nodes if isinstance(it, ast.Global) for name in it.names}
    inner = {it for one in functions for it in ast.walk(one)}
    others = {
        _word(it)
        for it in nodes
        if isinstance(it, ast.Name) and it not in explained
        if not _is_store(it) or (it in inner and it.id in shared)
    }
    return Reading({*map(_word, explained)} - others, foreign, set_together)


def is_named_in_notebook(name: str) -> bool:
    """Or may be: Python's own prompt keeps no text."""
    if hasattr(sys, "ps1") and "IPython" not in sys.modules:
        return True
    main = vars(sys.modules["__main__"])
    frames = (it for top in sys._current_frames().values() for it, _ in traceback.walk_stack(top))
    codes = (code for it in frames if it.f_globals is main for code in codes_in(it.f_code))
    if any(name in it.co_names or name in it.co_consts for it in codes):
        return True
    # A cell has no time of change.
    cells = (it[2] for it in list(linecache.cache.values()) if len(it) == 4 and it[1] is None)
    return any(re.search(rf"\b{re.escape(name)}\b", "".join(it)) for it in cells)


def _as_table(function: ast.FunctionDef) -> list[ast.AST]:
    """Its uses of each dictionary that it fills under all of its parameters, if that lacks them."""
    nodes, parameters = [*ast.walk(function)], _parameters(function)
    uses: dict[str, list[ast.AST]] = defaultdict(list)
    # One whose values are never read only says what has been seen.
    filled, spoilt, used = set[str](), set[str](), set[str]()
    for node in nodes:
        match node:
            case ast.Subscript(ast.Name() as table, key, ast.Store()):
                is_sound = node in _if_missing(function, table.id)
            case ast.Call(ast.Attribute(ast.Name() as table, "setdefault"), [key, *_]):
                is_sound = True
                used.add(table.id)
            case (
                ast.Subscript(ast.Name() as table, _, ast.Load())
                | ast.Compare(_, [ast.In() | ast.NotIn()], [ast.Name() as table])
                | ast.Call(ast.Attribute(ast.Name() as table, "get"))
            ):
                uses[table.id].append(table)
                used.update([] if isinstance(node, ast.Compare) else [table.id])
                continue
            case ast.Call(ast.Name(function.name), arguments):
                for it in arguments:
                    uses[_word(it)] += [it] if _word(it) in parameters else []
                continue
            case _:
                continue
        uses[table.id].append(table)
        # Any other parameter may be a value to set.
        is_sound &= parameters - {table.id} <= _whole_in(key, function)
        (filled if is_sound else spoilt).add(table.id)
    return [it for name in (filled & used) - spoilt for it in uses[name]]


def _as_lazy(function: ast.FunctionDef) -> list[ast.AST]:
    """If it has no parameters, its uses of each global that it sets only if that has no value yet."""
    if _parameters(function):
        return []
    nodes, found = [*ast.walk(function)], []
    for name in {name for it in nodes if isinstance(it, ast.Global) for name in it.names}:
        uses = [it for it in nodes if isinstance(it, ast.Name | ast.alias) and _word(it) == name]
        stores = {*filter(_is_store, uses)}
        found += uses if stores and stores <= _if_missing(function, name) else []
    return [*found]


def _if_missing(function: ast.FunctionDef, memo: str) -> set[ast.AST]:
    """What it runs only once it has looked there in vain."""

    def finds(test: ast.expr) -> bool | None:
        match test:
            case ast.Compare(_, [ast.In() | ast.NotIn() as how], [ast.Name(name)]) if name == memo:
                return isinstance(how, ast.In)
            case ast.Compare(it, [ast.Is() | ast.IsNot() as how], [ast.Constant(None)]):
                return isinstance(how, ast.IsNot) if memo in _made_of(it, function) else None
            case ast.UnaryOp(ast.Not(), ast.Name(name)) if name == memo:
                return False
            case ast.Name(name) if name == memo:
                return True
        return None

    found: list[ast.AST] = []
    for node in ast.walk(function):
        block = getattr(node, "body", None)
        for index, statement in enumerate(block if isinstance(block, list) else ()):
            hit: list[ast.stmt] = []
            match statement:
                case ast.If(test, body, otherwise) if finds(test) is not None:
                    hit, missed = (body, otherwise) if finds(test) else (otherwise, body)
                    found += missed
                case ast.Try([look], [ast.ExceptHandler(ast.Name("KeyError")) as handler]):
                    if memo in _made_of(look, function):
                        hit = [look]
                        found.append(handler)
                case ast.Assign([target], ast.BoolOp(ast.Or(), [test, *_])) if finds(test):
                    found.append(target)
            if block and hit and isinstance(hit[-1], ast.Return):
                found += block[index + 1 :]
    return {it for node in found for it in ast.walk(node)}


def _made_of(value: ast.AST, function: ast.FunctionDef) -> set[str]:
    """The names in it, and in what the function assigns to those."""
    names = {it.id for it in ast.walk(value) if isinstance(it, ast.Name)}
    assigned = (it for it in ast.walk(function) if isinstance(it, ast.Assign))
    values = [it.value for it in assigned if _word(it.targets[0]) in names]
    return names | {it.id for one in values for it in ast.walk(one) if isinstance(it, ast.Name)}


def _whole_in(key: ast.AST, function: ast.FunctionDef) -> set[str]:
    """The names of which this key has all. Under just a part of one, the first call would decide."""
    assigned = (it for it in ast.walk(function) if isinstance(it, ast.Assign))
    unread = [key, *(it.value for it in assigned if _word(it.targets[0]) == _word(key) != "")]
    names = set()
    for node in unread:
        match node:
            case ast.Name(name):
                names.add(name)
            case ast.Tuple(parts) | ast.Call(ast.Name("tuple"), parts):
                unread += parts
            case ast.Starred(part):
                unread.append(part)
            case _ if keywords := function.args.kwarg:
                # These have to be made over before they can be a key.
                names |= {keywords.arg} & _made_of(node, function)
    return names


def _drawing(nodes: list[ast.AST]) -> set[ast.AST]:
    """The functions that may draw, themselves or through others. The worker would not draw the same."""
    words = {it for it in map(_word, nodes) if re.search(CHANCE, it.lower())}
    for node in nodes:
        if isinstance(node, ast.ImportFrom) and re.search(CHANCE, node.module or ""):
            words.update(map(_word, node.names))
    functions: dict[ast.FunctionDef, set[str]] = {}
    for node in nodes:
        if isinstance(node, ast.FunctionDef):
            # A variable of its own is not the function of that name.
            own = _parameters(node) | {_word(it) for it in ast.walk(node) if _is_store(it)}
            functions[node] = {*map(_word, ast.walk(node))} - (own - words)
    found: set[ast.AST] = set()
    while new := [it for it, used in functions.items() if it not in found and used & words]:
        words.update(it.name for it in new)
        # A decorator may keep what the function has drawn.
        around = {_word(it) for one in new for each in one.decorator_list for it in ast.walk(each)}
        found.update(new, *(ast.walk(it) for it in functions if it.name in around))
    return found


def _set_to_literals(function: ast.FunctionDef) -> set[str]:
    pairs: list[tuple[ast.expr, ast.expr]] = []
    for node in ast.walk(function):
        match node:
            case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)):
                pairs += zip(targets, values, strict=False)
            case ast.Assign(targets, value):
                pairs += ((it, value) for it in targets)
    return {_word(target) for target, value in pairs if isinstance(value, ast.Constant)}


def _parameters(function: ast.FunctionDef) -> set[str]:
    return {it.arg for it in ast.walk(function.args) if isinstance(it, ast.arg)}


def _is_store(node: ast.AST) -> bool:
    return isinstance(node, ast.alias) or isinstance(getattr(node, "ctx", None), ast.Store)


def _word(node: ast.AST) -> str:
    match node:
        case ast.Name(word) | ast.Attribute(_, word):
            return word
        case ast.alias(name, given):
            return given or name
    return ""
