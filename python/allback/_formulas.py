"""The **formula** of a hash that an object stores: the statements of its class that work that number out.

Hashes of texts, of classes and of `None` differ between processes, so a copy that kept the number would be found in
no set. The formula gives it the one that it would have had there, and no constructor runs. See journal/kept-hashes.md.
"""

from __future__ import annotations

import ast
import dis
import functools
import inspect
import re
from collections.abc import Iterator
from types import FunctionType
from typing import Any

from . import _code

# In a formula, this variable stands for the attribute.
KEPT = "kept_hash"
HASHES = frozenset(["hash", "__hash__"])
# Besides the helpers that hash, a formula may call only these. Any other call might have an effect.
PURE = HASHES | frozenset(
    """abs all any bool bytes enumerate float frozenset getattr id int isinstance items join keys len
    list lower map max min ord range reduce repr reversed round set sorted str strip sum tobytes tuple
    type upper values zip""".split()  # noqa: SIM905
)
# These may be called on a formula's own variables.
FILLING = frozenset(["add", "append", "extend", "sort"])
EFFECTS = frozenset(["STORE_ATTR", "STORE_GLOBAL", "STORE_SUBSCR"])


class _Unclear(Exception):
    """A method stores in the attribute what no formula can work out."""


def of(cls: Any) -> dict[str, list[tuple[int, str]]]:
    """By the attribute that its `__hash__` reads: for each method that fills that, its class's place among the
    bases, and the text of a function `formula`.
    """
    methods = [
        (at, name, it, function)
        for at, base in enumerate(cls.__mro__)
        for name, it in vars(base).items()
        if (function := _function(it))
    ]
    read = set(cls.__hash__.__code__.co_names)
    read.update(*(it.__code__.co_names for _, name, _, it in methods if name in read))
    found: dict[str, list[tuple[int, str]]] = {}
    for attribute in sorted(read):
        try:
            for at, name, it, function in methods:
                code = function.__code__
                if name == attribute and type(it) is functools.cached_property:
                    text = f"def formula(it): return type(it).{name}.func(it)"
                    text *= _hashes(function, cls)
                elif attribute in code.co_names or attribute in code.co_consts:
                    text = _Method(function, cls, cls.__mro__[at], attribute).formula()
                else:
                    continue
                if text:
                    found.setdefault(attribute, []).append((at, text))
        except (_Unclear, OSError, SyntaxError, ValueError):
            found.pop(attribute, None)
    return found


class _Method(ast.NodeTransformer):
    """One whose stores are all plain assignments, with `KEPT` in place of the attribute."""

    def __init__(self, function: FunctionType, cls: type, owner: type, attribute: str) -> None:
        self.function, self.cls, self.attribute = function, cls, attribute
        # What it calls the objects in which it stores that.
        self.holders: set[str] = set()
        text = inspect.getsource(function.__code__)
        text = re.sub(r"\.(__\w*[^\W_])\b", rf"._{owner.__name__.lstrip('_')}\1", text)
        tree = ast.parse(f"if 1:\n{text}" if text[:1].isspace() else text)
        found = next((it for it in ast.walk(tree) if isinstance(it, ast.FunctionDef)), None)
        # Its file may have been edited.
        if not found or found.name != function.__code__.co_name:
            raise _Unclear
        self.tree: ast.FunctionDef = self.visit(found)

    def visit_Expr(self, node: ast.Expr) -> Any:
        match node.value:
            case ast.Call(
                ast.Attribute(attr="__setattr__") | ast.Name("setattr"),
                [*holder, ast.Constant(str(name)), value],
            ):
                it = holder[0] if holder else ast.Name(self.function.__code__.co_varnames[0])
                return self.visit(ast.Assign([ast.Attribute(it, name, ast.Store())], value))
        return self.generic_visit(node)

    def visit_AnnAssign(self, node: ast.AnnAssign) -> Any:
        return self.visit(ast.Assign([node.target], node.value)) if node.value else ast.Pass()

    def visit_Assign(self, node: ast.Assign) -> Any:
        match node:
            case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)):
                pairs = zip(targets, values, strict=True)
                return [self.generic_visit(ast.Assign([it], value)) for it, value in pairs]
        return self.generic_visit(node)

    def visit_Attribute(self, node: ast.Attribute) -> Any:
        if node.attr == self.attribute:
            if isinstance(node.ctx, ast.Store):
                self.holders.add(ast.unparse(node.value))
            if ast.unparse(node.value) in self.holders:
                return ast.Name(KEPT, node.ctx)
        return self.generic_visit(node)

    def formula(self) -> str:
        """It is empty if the method only reads the attribute, clears it, or copies it."""
        self.stores = [it for it in _simple(self.tree) if KEPT in _changed(it)]
        if all(map(self._is_neutral, self.stores)):
            return ""
        [holder] = self.holders
        given = self._given(holder)
        self.needed, before = {KEPT}, set[str]()
        while before != self.needed:
            before, body = {*self.needed}, self._pruned(self.tree.body)
            used = {it.id for it in _nodes(body) if isinstance(it, ast.Name)}
            self.needed |= used - {holder, *given}
        parameters = {it.arg for it in ast.walk(self.tree.args) if isinstance(it, ast.arg)}
        if self.needed & parameters or not holder.isidentifier() or not self._only_hashes(body):
            raise _Unclear
        start = [f"{name} = {given[name]}" for name in sorted(used & given.keys())]
        tree: Any = ast.parse(f"def formula({holder}): {'; '.join([*start, f'return {KEPT}'])}")
        tree.body[0].body[-1:-1] = body
        return ast.unparse(ast.fix_missing_locations(tree))

    def _is_neutral(self, store: ast.stmt) -> bool:
        match store:
            case ast.Assign(value=ast.Constant() | ast.UnaryOp(operand=ast.Constant())):
                return True
            case ast.Assign(value=ast.Attribute(attr=name)):
                return name == self.attribute
        return False

    def _given(self, holder: str) -> dict[str, str]:
        """For each variable that the object keeps, where it does so."""
        code, ranked = self.function.__code__, []
        for statement in (it for it in _simple(self.tree) if isinstance(it, ast.Assign)):
            value = statement.value
            names = {it.id for it in ast.walk(value) if isinstance(it, ast.Name)}
            names &= {*code.co_varnames, *code.co_cellvars} - {holder}
            for it in statement.targets if len(names) == 1 else ():
                if isinstance(it, ast.Attribute) and ast.unparse(it.value) == holder:
                    [name], text = names, ast.unparse(value)
                    is_converted = text.startswith(("tuple(", "frozenset("))
                    rank = text == name, it.attr.lstrip("_") == name, is_converted
                    ranked += [(rank, name, ast.unparse(it))] * any(rank)
        return {"cls": f"type({holder})"} | {name: place for _, name, place in sorted(ranked)}

    def _pruned(self, block: list[ast.stmt]) -> list[ast.stmt]:
        """Only those of its statements that the `needed` variables depend on."""
        kept: list[ast.stmt] = []
        for it in block:
            match it:
                case ast.If(test, body, rest):
                    body, rest = self._pruned(body), self._pruned(rest)
                    # Such a test asks whether the hash, or the whole object, has been made before.
                    if only := [arm for arm in (body, rest) if {*self.stores} <= {*_nodes(arm)}]:
                        kept += only[0]
                    elif body or rest:
                        kept.append(ast.If(test, body or [ast.Pass()], rest))
                case ast.For(target, items, body) if body := self._pruned(body):
                    if any(isinstance(inner, ast.Break | ast.Continue) for inner in ast.walk(it)):
                        raise _Unclear
                    kept.append(ast.For(target, items, body, []))
                case ast.Try(body, handlers, rest):
                    arms = [body, *(handler.body for handler in handlers), rest]
                    kept += self._pruned([inner for arm in arms for inner in arm])
                case ast.With(body=body):
                    kept += self._pruned(body)
                case ast.Return() if {*self.stores} & {*_nodes(kept)}:
                    kept.append(ast.Return(ast.Name(KEPT, ast.Load())))
                case _ if self.needed & _changed(it):
                    kept.append(it)
        return kept

    def _only_hashes(self, body: list[ast.stmt]) -> bool:
        code, words = self.function.__code__, set[object]()
        own = self.needed & {*code.co_varnames, *code.co_cellvars}
        for it in _nodes(body):
            words.add(getattr(it, "id", getattr(it, "attr", None)))
            match it:
                case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
                    return False
                case ast.Call(ast.Attribute(ast.Name(id), name)) if id in own and name in FILLING:
                    pass
                case ast.Call(ast.Name(name) | ast.Attribute(attr=name)) if name not in PURE:
                    if not _hashes(_helper(name, self.function, self.cls), self.cls):
                        return False
                    words.add("hash")
        return not HASHES.isdisjoint(words)


def _hashes(function: FunctionType | None, cls: type, depth: int = 3) -> bool:
    """Whether it leads to `hash`, and stores nothing."""
    if not function or not depth:
        return False
    steps = [step for it in _code.codes(function.__code__) for step in dis.get_instructions(it)]
    words = _code.words_of(function.__code__)
    return EFFECTS.isdisjoint(it.opname for it in steps) and any(
        it in HASHES or _hashes(_helper(it, function, cls), cls, depth - 1) for it in words
    )


def _helper(name: str, caller: FunctionType, cls: type) -> FunctionType | None:
    return _function(inspect.getattr_static(cls, name, caller.__globals__.get(name)))


def _function(it: Any) -> FunctionType | None:
    for kind, name in (property, "fget"), (functools.cached_property, "func"):
        it = getattr(it, name) if type(it) is kind else it
    it = it.__func__ if issubclass(type(it), staticmethod | classmethod) else it
    return it if type(it) is FunctionType else None


def _changed(statement: ast.stmt) -> set[str]:
    """The variables that it assigns or fills."""
    names = set()
    inner = {*_nodes([it.target for it in ast.walk(statement) if type(it) is ast.comprehension])}
    for it in (it for it in ast.walk(statement) if it not in inner):
        match it:
            case ast.Name(name, ast.Store()) | ast.Subscript(ast.Name(name), _, ast.Store()):
                names.add(name)
            case ast.Expr(ast.Call(ast.Attribute(ast.Name(name)))):
                names.add(name)
    return names


def _simple(tree: ast.AST) -> Iterator[ast.stmt]:
    return (it for it in ast.walk(tree) if isinstance(it, ast.Assign | ast.AugAssign))


def _nodes(trees: list[Any]) -> Iterator[ast.AST]:
    return (it for tree in trees for it in ast.walk(tree))
