#pragma once

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <vector>

namespace halyard::test {

// A shortage that can end, though neither closing a path nor raising the soft limit cures it.
class LowDescriptors {
 public:
  // Call it before halyard_init, so that the library's descriptors are all higher.
  void take() {
    while (held_.size() < 8) held_.push_back(open("/", O_PATH));
  }
  void forbid_all_others() const {
    const rlimit limit{held_.back() + rlim_t{1}, held_.back() + rlim_t{1}};
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  void free_one() const { close(held_.front()); }
  void free_two() const { close(held_[0]), close(held_[1]); }
  void free() const {
    for (const int descriptor : held_) close(descriptor);
  }

 private:
  std::vector<int> held_;
};

}  // namespace halyard::test
