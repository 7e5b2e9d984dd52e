"""How each script begins and ends."""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from .machine import Broken

REPOSITORY = Path(__file__).resolve().parent.parent.parent.parent
# Filled by `parse`.
OPTIONS = argparse.Namespace()


def new_parser(description, epilog=None, data="the data"):
    layout = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=description, epilog=epilog, formatter_class=layout)
    parser.add_argument("--gridvault", help="the binary (default: build it)")
    parser.add_argument("--dir", help=f"where to keep {data} meanwhile (default: the folder for temporary files)")
    return parser


def positive(text: str) -> int:
    if not text.isdigit() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text} is not a whole number above 0")
    return int(text)


def parse(parser, *also_build):
    parser.parse_args(namespace=OPTIONS)
    build_unless_given(*also_build)


def build_unless_given(*also_build):
    if not OPTIONS.gridvault:
        build = ["cargo", "build", "--release", "--locked", "--bin", "gridvault", *also_build]
        subprocess.run(build, cwd=REPOSITORY, check=True)
        OPTIONS.gridvault = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target") / "release/gridvault"
    OPTIONS.gridvault = os.path.abspath(shutil.which(OPTIONS.gridvault) or OPTIONS.gridvault)


@contextlib.contextmanager
def scratch_folder():
    with tempfile.TemporaryDirectory(prefix=f"gridvault-{Path(sys.argv[0]).name}.", dir=OPTIONS.dir) as folder:
        yield Path(folder).resolve()


def execute(main):
    """Even a SIGTERM unwinds it, so that no grid is left running."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        main()
    except Broken as complaint:
        sys.exit(str(complaint))
