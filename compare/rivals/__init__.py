"""The rivals' programs. None is even imported where it could reach a network."""

from contained import ensure_contained

ensure_contained()
