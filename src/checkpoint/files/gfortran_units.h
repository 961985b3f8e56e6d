// The units of GNU Fortran code in a program that need not use Halyard's module, such as a kernel under C or Python.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "checkpoint/files/flush.h"

namespace halyard::checkpoint {

bool has_gfortran_runtime();

// The shared ones that are loaded now.
class GfortranRuntimes {
 public:
  GfortranRuntimes();
  GfortranRuntimes(const GfortranRuntimes&) = delete;
  ~GfortranRuntimes();

  // As a UnitFlusher. It waits for the unit's lock. A file that is open twice takes a search.
  int flush(int descriptor, bool is_open_twice, bool is_only_thread) const;
  // The same for one of watched_units.h. It gives 0 for any other.
  int flush_watched(int descriptor) const;
  // Tries all the numbers that are safe, and returns what it has flushed, by descriptor. The runtime goes through all
  // its units to find one by its file, so with thousands this is far quicker.
  std::map<int, Flushed> flush_by_numbers(std::span<const Output> wanted, bool is_only_thread) const;

 private:
  struct Runtime;
  std::vector<Runtime> runtimes_;
};

}  // namespace halyard::checkpoint
