"""The `halyard` command, for an installation by pip, which keeps it inside the package."""
import os
import sys

from ._library import command


def main() -> None:
    os.execvp(command(), ["halyard", *sys.argv[1:]])


if __name__ == "__main__":
    main()
