"""The `halyard` command, for an installation by pip, which keeps it inside the package."""
import os
import sys
from pathlib import Path


def main() -> None:
    bundled = Path(__file__).parent / "prefix/bin/halyard"
    os.execvp(bundled if bundled.exists() else "halyard", ["halyard", *sys.argv[1:]])


if __name__ == "__main__":
    main()
