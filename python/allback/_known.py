"""The packages whose state is known. A client and its job may both use these. See journal/known-packages.md."""

import functools
import sys

# They keep nothing that decides an answer, and read no variable of the environment.
STATELESS = frozenset(
    """__future__ abc allback array ast base64 binascii bisect builtins cmath collections colorsys
    configparser contextlib copy dataclasses difflib dis enum errno fnmatch fractions functools
    graphlib hashlib heapq hmac html inspect io ipaddress itertools json keyword marshal math
    numbers operator pickle pprint queue random re reprlib secrets stat statistics string struct
    textwrap token tokenize traceback types typing unicodedata weakref zlib""".split()  # noqa: SIM905
)
# What these keep belongs to one process, or is only for show. So assignments in them do not count either.
OF_THE_PROCESS = frozenset(
    """allback asyncio atexit builtins cProfile execnet faulthandler gc IPython logging loguru
    lsprof pstats pytest resource rich seaborn signal structlog tqdm tracemalloc""".split()  # noqa: SIM905
)
# The rest of their state is absent, or travels in `_settings`. Only these names lead to state that stays behind.
DOORS = {
    **dict.fromkeys(
        """argparse bz2 cloudpickle concurrent contextvars datetime decimal fcntl getopt getpass
        glob gmpy2 gzip importlib linecache locale lzma mmap mpmath optparse
        pathlib pkgutil py_compile platform select shelve shlex socket subprocess sys sysconfig tarfile
        tempfile thread threading timeit tomllib uuid warnings zipfile""".split(),  # noqa: SIM905
        "",
    ),
    "calendar": "setfirstweekday",
    "codecs": "register unregister register_error",
    "csv": "register_dialect unregister_dialect",
    "mimetypes": "init add_type",
    "multiprocessing": "set_start_method",
    "os": "putenv unsetenv",
    "shutil": "register_archive_format register_unpack_format",
    "sqlite3": "register_adapter register_converter",
    "time": "tzset",
    "xml": "register_namespace registerDOMImplementation",
    "matplotlib": "rc rc_context rc_file rcdefaults style xkcd set_cmap register",
    "networkx": "config",
    "numpy": """seterrcall call= setbufsize formatter= override_repr= set_string_function set_display
        set_default_printstyle set_bit_generator""",
    "pandas": "options set_option reset_option option_context set_eng_float_format extensions",
    "pysat": "Formula Atom And Or Neg Implies Equals XOr ITE",
    "scipy": """seterr errstate set_workers set_backend set_global_backend register_backend
        skip_backend""",
    "sympy": """evaluate distribute global_assumptions assuming register register_many dispatch
        register_handler remove_handler multipledispatch polyconfig setup using set_global_settings
        init_session seed set_global_relative_scale_factor set_global_dimension
        set_quantity_dimension set_quantity_scale_factor""",
}
# Calls into other packages whose whole effect travels.
CARRIED = {"z3": "set_param set_option get_param"}
# Every job uses these, through `pickle`, its texts, its clock, its children and the packages that warn.
ALWAYS = frozenset(["copyreg", "codecs", "time", "os", "warnings"])
# Each process has its own of these variables of `sys` and `os`, or they travel in another way.
OWN = frozenset(
    """argv displayhook environ environb excepthook meta_path modules orig_argv path path_hooks
    path_importer_cache stderr stdin stdout unraisablehook""".split()  # noqa: SIM905
)
PARTS = {"posix": "os", "posixpath": "os", "genericpath": "os", "collections_abc": "collections"}
PARTS |= {"blake2": "hashlib", "frozen_importlib": "importlib", "weakrefset": "weakref"}
PARTS |= {"frozen_importlib_external": "importlib"}
PARTS |= {"pysolvers": "pysat", "pycard": "pysat", "_pytest": "pytest"}


@functools.cache
def package(module: str) -> str:
    """The one that a module is a part of. Python's own have compiled halves, such as `_json`."""
    top = module.partition(".")[0]
    is_half = top in sys.stdlib_module_names and not top.endswith("_")
    return PARTS.get(top := top.lstrip("_") if is_half else top, top)


def is_known(package: str) -> bool:
    return package in STATELESS or package in OF_THE_PROCESS or package in DOORS
