"""The `allback` command, which comes with the package."""

import os
import sys
from typing import NoReturn

from ._client import COMMAND


def main() -> NoReturn:
    # `allback worker --python` should use the interpreter that this package is installed for.
    os.environ.setdefault("ALLBACK_PYTHON", sys.executable)
    os.execv(COMMAND, ["allback", *sys.argv[1:]])


if __name__ == "__main__":
    main()
