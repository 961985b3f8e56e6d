"""A Spack recipe. docs/installing.md says how to use it."""
from spack.package import *


class Halyard(CMakePackage):
    """Put-with-signal over shared memory and TCP, with failures as answers, and OpenSHMEM 1.6 on top."""

    # Halyard has no public address yet, so this recipe builds a checkout, through `spack dev-build`.
    has_code = False

    version("0.1.0")

    depends_on("c", type="build")
    depends_on("cxx", type="build")
    depends_on("fortran", type="build")
    depends_on("cmake@3.22:", type="build")
    depends_on("pkgconfig", type="build")

    # Used for their headers alone. PMIx is loaded at run time, if the launcher speaks it.
    depends_on("cli11@2:", type="build")
    depends_on("fmt@9:", type="build")
    depends_on("nlohmann-json", type="build")
    depends_on("xxhash@0.8:", type="build")
    depends_on("pmix", type=("build", "link"))

    depends_on("hwloc@2:")
    depends_on("libsodium")
    depends_on("isa-l")
    depends_on("liburing@2.2:")

    conflicts("%gcc@:11", msg="Halyard needs C++20 as GCC 12 has it")
    requires("platform=linux", msg="Halyard uses epoll, memfd and pidfd")

    def cmake_args(self):
        # The tests need two MPI libraries and more, which `make test` installs from Debian. The seismic example
        # needs segyio, which Spack lacks.
        return [self.define("HALYARD_TESTS", False), self.define("HALYARD_EXAMPLES", False)]

    def test_openshmem(self):
        """Builds an OpenSHMEM program with oshcc and runs it on two PEs."""
        with open("hello.c", "w") as source:
            source.write("#include <shmem.h>\nint main(void) { shmem_init(); shmem_finalize(); }\n")
        Executable(self.prefix.bin.oshcc)("hello.c", "-o", "hello")
        Executable(self.prefix.bin.oshrun)("-np", "2", "./hello")
