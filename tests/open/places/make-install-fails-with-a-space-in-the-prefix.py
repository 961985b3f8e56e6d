#!/usr/bin/env python3
"""Runs `make install PREFIX="…/my apps"`, in a folder that can be written. To spare the build, it runs the project's Makefile on a
build folder that installs one file. HALYARD_SOURCE names the checkout, which by default is the one that holds this script.

It should install there, and make no other folder. CONTROL=1 has no space in the prefix.
"""
import os
from common import CONTROL, HERE, main, run, sh


def scenario():
    source = os.environ.get("HALYARD_SOURCE") or sh(f"git -C '{HERE}' rev-parse --show-toplevel").strip()
    sh(f"mkdir home checkout stub && cp -r '{source}/Makefile' '{source}/scripts' checkout")
    open("stub/CMakeLists.txt",
         "w").write("cmake_minimum_required(VERSION 3.22)\nproject(stub NONE)\ninstall(FILES CMakeLists.txt DESTINATION bin RENAME halyard)\n")
    sh("cmake -S stub -B checkout/build")
    prefix = os.path.abspath("home/my-apps" if CONTROL else "home/my apps")
    status, text = run(["make", "-C", "checkout", "--no-print-directory", "-o", "all", "install", f"PREFIX={prefix}"])
    strays = [path for path in ("home/my", "checkout/apps") if os.path.exists(path)]
    if status == 0 and os.path.exists(f"{prefix}/bin/halyard") and not strays:
        return True, "it was installed"
    return False, f"status {status}, and it has made the folders {strays}: {text.splitlines()[-2:][0]}"


main(scenario)
