"""The packages whose state is known. A client and its job may both use these. See journal/known-packages.md."""

import ctypes
import functools
import re
import sys
from collections.abc import Callable, Mapping
from itertools import count, takewhile
from typing import Any

# They keep nothing that decides an answer, and read no variable of the environment.
STATELESS = frozenset(
    """__future__ abc allback array ast base64 binascii bisect builtins cmath collections colorsys
    configparser contextlib copy dataclasses difflib dis enum errno fnmatch fractions functools
    graphlib hashlib heapq hmac html inspect io ipaddress itertools json keyword marshal math
    numbers operator pickle pprint queue random re reprlib secrets stat statistics string struct
    textwrap token tokenize traceback types typing unicodedata weakref zlib""".split()  # noqa: SIM905
)
# These run a program, watch it or annotate it. What they put into other packages serves only that.
TOOLS = frozenset(
    """allback coverage debugpy execnet ipykernel IPython pydevd _pydevd_bundle _pydev_bundle
    pytest typing_extensions""".split()  # noqa: SIM905
)
# What these keep belongs to one process, or is only for show.
OF_THE_PROCESS = TOOLS | frozenset(
    """asyncio atexit builtins cProfile faulthandler gc logging loguru lsprof pstats resource rich
    seaborn signal structlog tqdm tracemalloc""".split()  # noqa: SIM905
)
# Their variables must be as in a clean import. The rest of their state is absent, in `GETTERS`, or travels.
COMPARED = (STATELESS - OF_THE_PROCESS) | frozenset(
    """argparse bz2 calendar cloudpickle codecs concurrent contextvars copyreg csv datetime decimal
    fcntl getopt getpass glob gmpy2 gzip importlib linecache locale lzma matplotlib mimetypes mmap
    mpmath multiprocessing networkx numpy optparse os pandas pathlib pkgutil platform py_compile
    pysat scipy select shelve shlex shutil socket sqlite3 subprocess sympy sys sysconfig tarfile
    tempfile thread threading time timeit tomllib uuid warnings xml zipfile""".split()  # noqa: SIM905
)
WITH_CLASSES = COMPARED | {"builtins"}
# Patterns for the names of variables and attributes that may differ: caches, counters, what belongs to one
# process, and what travels in `_settings`. A name that is missing here costs a refusal, and never an answer.
# `<Name>` stands for all that is in the objects of that class.
HARMLESS = {
    "": """(?i:.*cache.*) _?memo(_.*)? .*_memo _abc_impl _value2member_map_ <CFunctionType>
        __(annotations|builtins|doc|loader|path|slotnames|spec|warningregistry)__""",
    "base64": "_[ab](32|85).*",
    "cloudpickle": "_DYNAMIC_CLASS_TRACKER_.*",
    "concurrent": "_system_limit.* _threads_.* (Process|Thread)PoolExecutor",
    "importlib": "_epoch",
    "inspect": "_filesbymodname modulesbyfile",
    "multiprocessing": """ORIGINAL_DIR _actual_context _heap _current_process _children _rand
        _.*_registry <ResourceTracker> <ForkServer>""",
    "os": "environb? supports_.*",
    "pathlib": "_str _hash _pparts _drv _root _parts_normcase.* _str_normcase.*",
    "random": "<Random>",
    "sys": """argv orig_argv flags meta_path modules path path_hooks last_.* ps[123] _xoptions
        _?_?std(in|out|err)_?_? _?_?[a-z]*hook_?_? warnoptions dont_write_bytecode""",
    "tempfile": "_name_sequence",
    "threading": """_active _limbo _main_thread _shutdown_locks _dangling _threading_atexits
        _?_?excepthook_?_? _(trace|profile)_hook""",
    "typing": "_overload_registry _cleanups",
    "warnings": "filters _?onceregistry _?showwarn.* formatwarning",
    "weakref": "_dirty _registered_with_atexit _registry",
    "matplotlib": """_fontmap figs _default_backends backend(_fallback)? _backend_mod _parser _unit_.*
        _REPL_DISPLAYHOOK DECORATORS __signature__ <BackendRegistry> <FontManager>""",
    "mpmath": "_prec _dps _prec_rounding _ctxdata pretty hyp_summators interval_count",
    "networkx": "_sig _argmap__count argmap_.*_[0-9]+",
    "numpy": "<RandomState> <c?longdouble> _ufunc format_options generationtime module_rules",
    "pandas": "unsupported_nodes _is_scipy_sparse _initial_defencoding _table_mod",
    "pysat": "_vpool",
    "scipy": "ffi CData name npfunc useUmfpack _(poly|vinit)_dict",
    "sympy": """_assumptions default_assumptions _mhash <FactRules> <AssumptionKeys> _count _prng
        _base_dummy_index dummy_index multifacts singlefacts _small_factorials _dummies _lookup_table
        _allowed tfn _(meijer)?collection _diffx_stored _(trig|hyp)_inverses _bessel_table _trigpat
        _lambdify_generated_counter MODULES MATH CMATH MPMATH NUMPY SCIPY SYMPY <Sieve>""",
}
# State that is in no variable, or only after its first use, or in a part of one that is `HARMLESS`.
GETTERS: dict[str, Callable[[Any], object]] = {
    "locale:setlocale": lambda it: it.setlocale(it.LC_CTYPE),
    "mimetypes:guess_type": lambda it: it.guess_type("a"),
    "multiprocessing:set_start_method": lambda it: (
        it.get_start_method(allow_none=True) or it.get_all_start_methods()[0]
    ),
    "os:putenv": lambda it: sorted(_put_past(it.environb)),
    "sys:setswitchinterval": lambda it: it.getswitchinterval(),
    "tempfile:gettempdir": lambda it: it.gettempdir(),
    # To ask for it resets it.
    "threading:stack_size": lambda it: (size := it.stack_size(), it.stack_size(size))[0],
    "warnings:filters": lambda it: [*dict.fromkeys(filter(_fails_a_package, it.filters))],
    "mpmath:mp.rounding": lambda it: it.mp._prec_rounding[1],
    "numpy:seterrcall": lambda it: it.geterrcall(),
    "numpy:setbufsize": lambda it: it.getbufsize(),
    "numpy:set_printoptions": lambda it: [
        *map(it.get_printoptions().get, ["formatter", "override_repr"])
    ],
    "numpy.random:set_bit_generator": lambda it: type(it.get_bit_generator()),
    "pysat.formula:Formula": lambda it: [
        (name, pool.top) for name, pool in it.Formula._vpool.items() if pool.top
    ],
    "scipy.special:seterr": lambda it: it.geterr(),
    "scipy._lib._uarray:set_backend": lambda it: it.get_state()._pickle(),
}
# Python's compiled functions may keep state that nothing shows. In these packages, only those that match are known not to.
COMPILED = {
    "codecs": ".*code lookup.*",
    "csv": "reader writer get_dialect list_dialects field_size_limit",
    "locale": "localeconv nl_langinfo strcoll strxfrm getencoding setlocale d?c?gettext",
    "os": """_exit abort access chdir ch(mod|own) close.* cpu_count dup2? exec.* f.* get.* isatty kill.*
        link listdir lseek l?stat.* mk.* nice open.* pipe2? p?read.* p?write.* remove rename replace rmdir
        scandir sched_.* sendfile set_(blocking|inheritable) setsid setpg.* strerror symlink sync sysconf
        system times truncate umask uname unlink urandom utime wait.* W[A-Z]+ posix_.* memfd_create
        ttyname lchown ctermid copy_file_range splice register_at_fork pidfd_open device_encoding lockf
        major minor makedev confstr pathconf _path_.* .*xattr eventfd.* setpriority""",
    "socket": "get.* [hn]to[hn][ls] inet_.* if_.* setdefaulttimeout close dup socketpair CMSG_.*",
    "sqlite3": "connect complete_statement",
    "sys": """_?get.* _current_.* exc.* exit intern is_.* audit set(recursionlimit|trace|profile)
        set_int_max_str_digits .*hook_?_?""",
    "thread": "get_.* allocate.* start_new.* interrupt_main exit.*",
    "time": ".*time(_ns)? monotonic.* perf_counter.* sleep get_clock_info clock_getres",
}
# Calls into other packages whose whole effect travels.
CARRIED = {"z3": "set_param set_option get_param"}
# Every job uses these, through `pickle`, its texts, its clock, its children and the packages that warn.
ALWAYS = frozenset(["copyreg", "codecs", "time", "os", "warnings"])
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
    return package in COMPARED or package in OF_THE_PROCESS


@functools.lru_cache(1 << 16)
def is_harmless(holder: str, maker: str, name: str) -> bool:
    """For a name in an object that the package `holder` has, and whose code is in the module `maker`."""
    return bool(_pattern(holder, package(maker)).fullmatch(name))


@functools.cache
def _pattern(*packages: str) -> re.Pattern[str]:
    return re.compile("|".join(it for k in ("", *packages) for it in HARMLESS.get(k, "").split()))


@functools.cache
def may_keep_state(package: str, function: str) -> bool:
    """Whether that compiled function of a known package may change what no variable shows."""
    return not re.fullmatch("|".join(COMPILED.get(package, ".*").split()), function)


def _fails_a_package(rule: tuple[Any, ...]) -> bool:
    """Only the filters for Python's own warnings travel."""
    return rule[0] == "error" and package(rule[2].__module__) not in OF_THE_PROCESS


def _put_past(listed: Mapping[bytes, bytes]) -> set[bytes]:
    """The names whose values children get, but `os.environ` lacks. `readline` and OpenMP set some for themselves."""
    entries = ctypes.POINTER(ctypes.c_char_p).in_dll(ctypes.pythonapi, "environ")
    texts = takewhile(bool, map(entries.__getitem__, count())) if entries else ()
    pairs = {it.partition(b"=")[::2] for it in texts} ^ {*listed.items()}
    return {name for name, _ in pairs if not re.fullmatch(rb"LINES|COLUMNS|_*KMP_.*", name)}
