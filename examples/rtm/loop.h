// A loop of steps that goes on from its latest checkpoint when the program starts again.
#pragma once

#include <span>
#include <string>
#include <utility>

#include "ranks.h"

namespace seismic {

class Loop {
 public:
  // `inputs` names all that decides the result. With an `interval` of 0 steps, the library chooses when to save.
  Loop(const char* name, const std::string& inputs, uint64_t interval) : name_(name) {
    const halyard_checkpoint_options options{.size = sizeof options,
                                             .name = name,
                                             .description = inputs.c_str(),
                                             .interval_steps = interval,
                                             .start_again_if_lost = 1};
    must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint_));
    must(halyard_checkpoint_add_input(checkpoint_, "/dev/null"));  // the description stands for them
    must(halyard_checkpoint_mark_repeatable(checkpoint_));
  }
  Loop(const Loop&) = delete;

  void keep(const char* name, std::span<float> state) {
    must(halyard_checkpoint_add(checkpoint_, name, state.data(), state.size_bytes()));
  }

  // For a large array that changes little: a save copies only the parts that were given to `changed`.
  void keep_changes(const char* name, std::span<float> state) {
    keep(name, state);
    must(halyard_checkpoint_track(checkpoint_, name));
  }
  void changed(std::span<float> part) { must(halyard_checkpoint_changed(checkpoint_, part.data(), part.size_bytes())); }

  // Calls `advance` for each step that is left. It then saves, so that a later failure repeats none.
  void run(int steps, auto advance) {
    halyard_status status = HALYARD_OK;
    for (uint64_t first = 0; halyard_checkpoint_loop(checkpoint_, &status, &first);) {
      try {
        saved_ = static_cast<int>(first);
        if (first > 0) say("{} loop: resumed at step {} of {}", name_, first, steps);
        for (int step = saved_; step < steps; ++step) {
          must(halyard_checkpoint_step(checkpoint_, step));
          advance(step);
        }
        save(steps);
      } catch (const PeerFailed&) {
        status = HALYARD_PEER_FAILED;
      }
    }
    must(status);
  }

  // Returns when the state, from which `step` is to be computed, has been saved.
  void save(int step) {
    if (std::exchange(saved_, step) != step) must(halyard_checkpoint_save(checkpoint_, step));
    wait();
  }
  void wait() { must(halyard_checkpoint_wait(checkpoint_)); }

  // Frees the checkpoint at the hosts. It is no destructor, since a restart would then run the loop again.
  void forget() { must(halyard_checkpoint_destroy(checkpoint_)); }

 private:
  const char* name_;
  halyard_checkpoint checkpoint_ = nullptr;
  int saved_ = 0;
};

}  // namespace seismic
