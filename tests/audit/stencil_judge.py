"""Judges the stencil clients' records, gathered from any number of machines."""
import argparse
import sys

from stencil import judge

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+")
    parser.add_argument("--spares", type=int, default=0, help="how many the job had")
    parser.add_argument("--skew", type=float, default=0, help="how far the machines' clocks may differ, in seconds")
    sys.exit(judge.report(**vars(parser.parse_args())))
