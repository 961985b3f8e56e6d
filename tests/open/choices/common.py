"""Importing this lets a script use the harnesses of two other folders, machines.py and hosts.py, with their programs."""
import sys
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[1] / folder) for folder in ("disks", "limits")]
