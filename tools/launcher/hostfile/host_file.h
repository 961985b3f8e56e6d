// Reads a list of machines, as Open MPI, MPICH and PBS write one.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace halyard::launcher::hostfile {

struct Machine {
  std::string user;  // with its @, or empty
  std::string name;  // or an address, with no brackets
  std::optional<uint64_t> slots;
  size_t line = 0;  // the first that names it

  bool is_loopback() const;
};

// Each machine once, in the order of the file. Throws, with the line, unless there is one and the file is sound.
std::vector<Machine> read_host_file(const std::string& path);

}  // namespace halyard::launcher::hostfile
