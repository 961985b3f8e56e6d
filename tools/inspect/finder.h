// Finds the status pages on this machine that this user may read.
#pragma once

#include <map>

#include "inspect/reader.h"

namespace halyard::inspect {

class Finder {
 public:
  // The pointers are valid until the next call. Pages that were found before are not searched for again.
  std::vector<const Reader*> find();

 private:
  struct Found {
    std::string path;
    ino_t file;
    Reader reader;
  };

  static std::optional<Found> search(pid_t pid);

  std::map<pid_t, Found> found_;
};

}  // namespace halyard::inspect
