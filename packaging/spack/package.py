"""The template of a Spack recipe. `make release` fills in the version, the address and the checksum of its archive."""
from spack.package import *


class Halyard(CMakePackage):
    """Put-with-signal over shared memory and TCP, with failures as answers, and OpenSHMEM 1.6 on top."""

    url = "@URL@"
    license("Apache-2.0")

    version("@VERSION@", sha256="@SHA256@")

    variant("pmix", default=True, description="Start Open MPI programs, and start under mpirun and srun --mpi=pmix")
    variant("uring", default=True, description="Send a step's strips in one system call")
    variant("python", default=False, description="Make the Python package importable")

    depends_on("c", type="build")
    depends_on("cxx", type="build")
    depends_on("fortran", type="build")
    depends_on("cmake@3.22:", type="build")
    depends_on("pkgconfig", type="build")

    depends_on("help2man", type="build")
    depends_on("cli11@2:", type="build")
    depends_on("nlohmann-json", type="build")
    depends_on("xxhash@0.8:", type="build")

    depends_on("fmt@9:")
    depends_on("hwloc@2:")
    depends_on("libmicrohttpd@0.9.71:")
    depends_on("libsodium")
    depends_on("openssl@1.1.1:")
    depends_on("libgcrypt@1.10:")
    depends_on("isa-l")
    depends_on("highway@1:")
    depends_on("liburing@2.2:", when="+uring")
    depends_on("pmix@4.2:", when="+pmix")

    with when("+python"):
        depends_on("python@3.9:", type="run")
        depends_on("py-numpy@1.21:", type="run")
        depends_on("py-cffi@1.14:", type="run")

    conflicts("%gcc@:11", msg="Halyard needs C++20 as GCC 12 has it")
    requires("platform=linux", msg="Halyard uses epoll, memfd and pidfd")

    def cmake_args(self):
        # The tests need two MPI libraries and more, which `make test` installs from Debian. The seismic example
        # needs segyio, which Spack lacks.
        return [self.define("HALYARD_TESTS", False), self.define("HALYARD_EXAMPLES", False),
                self.define("HALYARD_PYTHON_DIR", "lib/python3/site-packages"),
                self.define_from_variant("HALYARD_WITH_PMIX", "pmix"),
                self.define_from_variant("HALYARD_WITH_LIBURING", "uring")]

    def setup_run_environment(self, env):
        if self.spec.satisfies("+python"):
            env.prepend_path("PYTHONPATH", self.prefix.lib.python3.join("site-packages"))

    def test_openshmem(self):
        """Builds an OpenSHMEM program with oshcc and runs it on two PEs."""
        with open("hello.c", "w") as source:
            source.write("#include <shmem.h>\nint main(void) { shmem_init(); shmem_finalize(); }\n")
        Executable(self.prefix.bin.oshcc)("hello.c", "-o", "hello")
        Executable(self.prefix.bin.oshrun)("-np", "2", "./hello")
