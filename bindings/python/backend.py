"""Builds a wheel or a source archive for pip (PEP 517). It needs only the standard library, so it works offline.

The wheel holds the package, the shared library and the `halyard` command. CMake builds them, in a temporary folder or
in the one that `--config-settings build-dir=FOLDER` names. A folder that is configured already is used as it is.
"""
import base64
import hashlib
import io
import os
import re
import shutil
import subprocess
import sysconfig
import tarfile
import tempfile
import zipfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
VERSION = re.search(r"project\(halyard VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())[1]
NAME = f"halyard-{VERSION}"
TAG = "py3-none-" + re.sub(r"\W", "_", sysconfig.get_platform())
METADATA = f"""\
Metadata-Version: 2.1
Name: halyard
Version: {VERSION}
Summary: Halo exchanges, puts with signals and checkpoints that survive the loss of a machine
License: Apache-2.0
Requires-Python: >=3.9
Requires-Dist: numpy>=1.21
Requires-Dist: cffi>=1.14
"""


def _build(folder):
    if not (folder / "CMakeCache.txt").exists():
        generator = ["-G", "Ninja"] if shutil.which("ninja") else []
        if subprocess.run(["cmake", "-S", ROOT, "-B", folder, *generator, "-DCMAKE_BUILD_TYPE=Release",
                           "-DCMAKE_INSTALL_LIBDIR=lib", "-DHALYARD_TESTS=OFF", "-DHALYARD_EXAMPLES=OFF"]).returncode:
            raise SystemExit("Halyard's build lacks something. On Debian, `make setup` installs it; see docs/installing.md.")
        subprocess.run(["cmake", "--build", folder, "-j", str(len(os.sched_getaffinity(0)))], check=True)


def _contents(prefix):
    """The wheel's files, by name: their bytes and their modes."""
    package = next(prefix.rglob("halyard/library.path")).parent
    library = Path(os.path.normpath(package / (package / "library.path").read_text().strip()))
    files = {f"halyard/{file.name}": (file.read_bytes(), 0o644) for file in package.iterdir()}
    for file in library, library.with_name("libhalyard-watch.so"), prefix / "bin/halyard", *prefix.glob("libexec/halyard-pmix"):
        files[f"halyard/prefix/{file.relative_to(prefix)}"] = file.read_bytes(), 0o755
    texts = {"halyard/library.path": f"prefix/{library.relative_to(prefix)}\n",
             f"{NAME}.dist-info/METADATA": METADATA,
             f"{NAME}.dist-info/LICENSE": (ROOT / "LICENSE").read_text(),
             f"{NAME}.dist-info/WHEEL": f"Wheel-Version: 1.0\nGenerator: halyard\nRoot-Is-Purelib: false\nTag: {TAG}\n",
             f"{NAME}.dist-info/entry_points.txt": "[console_scripts]\nhalyard = halyard.__main__:main\n"}
    return files | {name: (text.encode(), 0o644) for name, text in texts.items()}


def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    with tempfile.TemporaryDirectory() as scratch:
        folder, prefix = Path((config_settings or {}).get("build-dir", f"{scratch}/build")), Path(scratch, "prefix")
        _build(folder)
        subprocess.run(["cmake", "--install", folder, "--prefix", prefix, "--strip"], check=True)
        files = _contents(prefix)

    def digest(data):
        return base64.urlsafe_b64encode(hashlib.sha256(data).digest()).rstrip(b"=").decode()

    record = "".join(f"{name},sha256={digest(data)},{len(data)}\n" for name, (data, _) in files.items())
    files[f"{NAME}.dist-info/RECORD"] = f"{record}{NAME}.dist-info/RECORD,,\n".encode(), 0o644
    with zipfile.ZipFile(Path(wheel_directory, f"{NAME}-{TAG}.whl"), "w") as wheel:
        for name, (data, mode) in files.items():
            entry = zipfile.ZipInfo(name)
            entry.external_attr = (0o100000 | mode) << 16
            wheel.writestr(entry, data, zipfile.ZIP_DEFLATED)
    return f"{NAME}-{TAG}.whl"


def prepare_metadata_for_build_wheel(metadata_directory, config_settings=None):
    """Lets pip check the dependencies before the long build."""
    (folder := Path(metadata_directory, f"{NAME}.dist-info")).mkdir()
    (folder / "METADATA").write_text(METADATA)
    return folder.name


def build_sdist(sdist_directory, config_settings=None):
    tracked = subprocess.run(["git", "ls-files", "-z"], cwd=ROOT, check=True, capture_output=True, text=True).stdout
    with tarfile.open(Path(sdist_directory, f"{NAME}.tar.gz"), "w:gz") as archive:
        for name in filter(None, tracked.split("\0")):
            archive.add(ROOT / name, f"{NAME}/{name}")
        entry = tarfile.TarInfo(f"{NAME}/PKG-INFO")
        entry.size = len(METADATA)
        archive.addfile(entry, io.BytesIO(METADATA.encode()))
    return f"{NAME}.tar.gz"
