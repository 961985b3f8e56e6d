// What a checkpoint object is known by, from one incarnation or job to the next.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/command.h"
#include "base/time.h"

namespace halyard::checkpoint {

class DeclaredInputs;

// What the hosts' stores know an object by. It is the same at every member. StoreRequest explains each.
struct StoredIdentity {
  uint64_t object = 0;
  std::array<uint64_t, 2> former_objects{};
  bool is_same_work = false;
  uint64_t outer_object = 0;
  uint64_t outer_step = 0;
  uint64_t name = 0;
  CommandIdentity command;
  uint64_t outer = 0;                  // as in archive::Manifest
  std::array<uint64_t, 2> commands{};  // the least and greatest of the members' `command_digest`
};

// The task, and the loops, in which an object was made.
struct Place {
  std::string text;           // the task, and each loop's step, outermost first, as in ".task-3.step-17"
  uint64_t names = 0;         // a digest of the loops' names; 0 outside all loops
  uint64_t descriptions = 0;  // a digest of their descriptions; 0 if none has one
  std::shared_ptr<const DeclaredInputs> inputs{};  // of the innermost
  uint64_t outer_object = 0;                       // as in StoreRequest
  uint64_t outer_step = 0;
  // An inner loop's files of format 3 do not say which descriptions were around it. Only a loop that has resumed from
  // that format itself shows that they were the present ones, as far in as its own.
  bool has_new_description = false;
  std::string outermost{};  // that loop's name
};

// halyard_checkpoint_options, once they have been checked.
struct Options {
  std::filesystem::path directory;  // absolute, or empty
  std::string name;
  std::string description;
  std::string program;
  CommandIdentity command;
  Place place;
  std::shared_ptr<DeclaredInputs> inputs{};
  uint64_t interval_steps = 0;
  uint64_t directory_interval_steps = 0;
  std::optional<Duration> time_between_failures;
  uint16_t redundancy = 0;
  uint16_t hosts_lost = 0;
  bool start_again_if_lost = false;
  bool is_named = false;  // by the program

  std::string full_name() const { return name + place.text; }
  // `members` is the digest of the group's list. The program is left out, since the members may run different ones.
  uint64_t identity(uint64_t members) const;
  // Of all that the members must give alike. They may reach one directory by different paths.
  uint64_t digest() const;
  // What a job that is to resume from its files has in common with this one, or 0 if it has none. `disk` is as in
  // Launch.
  uint64_t lasting_work(uint64_t disk) const;
  uint64_t program_digest() const;
  uint64_t command_digest() const;
};

// The identities that this process has used in this incarnation, and the loops whose bodies its threads are in.
class Identities {
 public:
  Place place_here(std::optional<uint64_t> task) const;
  // Throws if the identity, or the name in that directory, has been claimed before.
  void claim(const Options& options, uint64_t members);

  // Returns whether a loop had begun before.
  bool begin_loop() { return has_loop_begun_.exchange(true); }
  void finish_loop() { has_loop_finished_ = true; }
  // Whether this process has ever restored an object after it had finished a loop. A restart repeats that loop's last
  // steps, which may read what the later work has changed since. So the process must start from the top.
  static bool has_gone_past_a_loop();
  // `step` is the loop's present one, and stands for the loop.
  void enter_body(const std::atomic<uint64_t>& step, const Options& options, uint64_t stored_object,
                  bool is_from_format_3);
  void leave_body(const std::atomic<uint64_t>& step);

 private:
  struct Body {
    std::thread::id thread;
    const std::atomic<uint64_t>* step;
    const Options* options;
    uint64_t stored_object;
    bool is_from_format_3;
  };

  mutable std::mutex mutex_;
  std::set<uint64_t> claimed_;
  std::vector<Body> bodies_;
  std::atomic<bool> has_loop_begun_ = false;
  std::atomic<bool> has_loop_finished_ = false;
};

}  // namespace halyard::checkpoint
