// What a checkpoint object is known by, from one incarnation or job to the next.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/time.h"

namespace halyard::checkpoint {

// halyard_checkpoint_options, once they have been checked.
struct Options {
  std::filesystem::path directory;  // absolute, or empty
  std::string name;
  std::string description;
  std::string program;
  std::string place;  // see Identities::place_here
  uint64_t interval_steps = 0;
  std::optional<Duration> time_between_failures;
  uint16_t redundancy = 0;
  uint16_t hosts_lost = 0;
  bool start_again_if_lost = false;
  bool is_named = false;  // by the program

  std::string full_name() const { return name + place; }
  // `members` is the digest of the group's list. The program is left out, since the members may run different ones.
  uint64_t identity(uint64_t members) const;
  // Of all that the members must give alike. They may reach one directory by different paths.
  uint64_t digest() const;
};

// The identities that this process has used in this incarnation, and the loops whose bodies its threads are in.
class Identities {
 public:
  // The task, and the step of each loop around the caller, outermost first, as in ".task-3.step-17".
  std::string place_here(std::optional<uint64_t> task) const;
  // Throws if the identity, or the name in that directory, has been claimed before.
  void claim(const Options& options, uint64_t members);

  // Returns whether a loop had begun before.
  bool begin_loop() { return has_loop_begun_.exchange(true); }
  // `step` is the loop's present one, and stands for the loop.
  void enter_body(const std::atomic<uint64_t>& step);
  void leave_body(const std::atomic<uint64_t>& step);

 private:
  struct Body {
    std::thread::id thread;
    const std::atomic<uint64_t>* step;
  };

  mutable std::mutex mutex_;
  std::set<uint64_t> claimed_;
  std::vector<Body> bodies_;
  std::atomic<bool> has_loop_begun_ = false;
};

}  // namespace halyard::checkpoint
