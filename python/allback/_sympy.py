"""The parts of sympy's objects.

Its own pickles have only an expression's arguments, and evaluate those again. They lose a polynomial's modulus,
a basis's order, and `evaluate=False`. Stored pickles name the functions that put the parts together.
"""

import sys
from collections.abc import Callable
from types import FunctionType
from typing import Any

# A pickle without this has none of its objects.
MARK = b"sympy."
# Their own pickles are exact, and give the object that sympy has cached.
EXACT = frozenset(["Symbol", "Dummy", "Integer", "Rational", "Float"])
# The arguments of those that hold generated code or classes, which only their constructors can make.
ARGUMENTS: dict[str, Callable[[Any], tuple[Any, ...]]] = {
    "FiniteField": lambda it: (int(it.mod), it.sym),
    "RealField": lambda it: (it.precision,),
    "ComplexField": lambda it: (it.precision,),
    "PolyRing": lambda it: ([*it.symbols], it.domain, it.order),
    "FracField": lambda it: ([*it.symbols], it.domain, it.order),
    "PolynomialRing": lambda it: (it.ring,),
    "FractionField": lambda it: (it.field,),
}


def parts(it: Any) -> tuple[Any, ...] | None:
    """None for any that is taken apart like other objects."""
    cls = type(it)
    if not (sympy := sys.modules.get("sympy")):
        return None
    names = [base.__name__ for base in cls.__mro__ if _is_sympys(base)]
    if not names:
        return None
    if "Basic" in names:
        is_exact = _is_sympys(cls) and names[0] in EXACT
        return (
            None if is_exact or isinstance(cls, sympy.core.singleton.Singleton) else _of_basic(it)
        )
    if not _is_sympys(cls):
        return None
    if names[0] in ARGUMENTS:
        return cls, ARGUMENTS[names[0]](it)
    if "ModularInteger" in names:
        return _make_residue, (int(it.mod), it.sym, int(it.val))
    if "GaussianElement" in names:
        return cls, (it.x, it.y)
    if "DMP" in names:
        return _make_dense, (it.dom, it.lev, _terms(it.dom, it.to_dict()))
    if "PolyElement" in names:
        return _make_sparse, (it.ring, _terms(it.ring.domain, it))
    if "FracElement" in names:
        return _make_fraction, (it.field, it.numer, it.denom)
    return None


def _of_basic(it: Any) -> tuple[Any, ...] | None:
    both: Any = object.__getstate__(it)
    values = {**(both[0] or {}), **both[1]}
    has_code = any(type(value) is FunctionType for value in values.values())
    if has_code or str(type(it).__module__).startswith("sympy.vector."):
        # Only its constructor can make that code, or find its system of coordinates.
        return None
    # What it has worked out is a cache, unless its `==` compares that.
    usual = type(it).default_assumptions
    told, compared = values.pop("_assumptions", usual).generator, it.assumptions0
    values.pop("_mhash", None)
    facts = (told, dict(sorted(compared.items()))) if compared or told != usual.generator else ()
    return _allocate, (type(it), *facts), values, None, None, _fill


def _is_sympys(cls: type) -> bool:
    return str(cls.__module__).startswith("sympy.")


def _terms(domain: Any, terms: dict[Any, Any], way: str = "to_sympy") -> dict[Any, Any]:
    """Each of these domains has a class of its own for its numbers, so they go as sympy's."""
    has_class = domain.is_RealField or domain.is_ComplexField or domain.is_FiniteField
    return {k: getattr(domain, way)(v) if has_class else v for k, v in terms.items()}


def _allocate(cls: type, told: Any = None, compared: Any = None) -> Any:
    it = __import__("sympy").Basic.__new__(cls)
    if told is not None:
        it._assumptions = type(it._assumptions)(told | compared)
        it._assumptions._generator = told
    return it


def _fill(it: object, state: dict[str, Any]) -> None:
    for name, value in state.items():
        object.__setattr__(it, name, value)


def _make_residue(modulus: int, is_symmetric: bool, value: int) -> Any:
    return __import__("sympy").GF(modulus, is_symmetric)(value)


def _make_dense(domain: Any, level: int, terms: dict[Any, Any]) -> Any:
    dense = sys.modules["sympy.polys.polyclasses"].DMP
    return dense.from_dict(_terms(domain, terms, "from_sympy"), level, domain)


def _make_sparse(ring: Any, terms: dict[Any, Any]) -> Any:
    return ring.dtype(_terms(ring.domain, terms, "from_sympy"))


def _make_fraction(field: Any, numerator: Any, denominator: Any) -> Any:
    return field.raw_new(numerator, denominator)
