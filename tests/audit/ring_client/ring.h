// Each member sends a strip to both its neighbours at every step, and sleeps on one counter until it has theirs.
// Every value follows from the input, the rank and the step, so ring/judge.py knows what any state must be.
#pragma once

#include <halyard.h>

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "../client/recorder.h"

namespace audit {

uint64_t value_of(uint64_t input, uint64_t rank, uint64_t step);

// What a checkpoint keeps.
struct State {
  State(uint64_t its_input, int its_rank) : input(its_input), rank(its_rank) { seal(); }

  void seal();
  bool is_whole() const;
  std::string described() const;  // as fields of a record

  uint64_t input, rank, step = 0;
  uint64_t sum = 0;  // of the values that the neighbours have sent
  std::array<uint64_t, 4096> filling{};
};

class Ring {
 public:
  // With `list_neighbours` a wait depends on the two neighbours, and otherwise on the group.
  Ring(Recorder& recorder, halyard_group group, const std::vector<int>& ranks, int rank, bool list_neighbours);

  // Starts an attempt, and returns the number that its members have agreed on.
  uint64_t begin();
  void step(State& state);
  const uint64_t* some_signal() const { return shared_->arrived; }

 private:
  struct Strip {
    uint64_t epoch, value;
    double sent;
    std::array<uint64_t, 1024> filling;
  };
  struct Shared {
    uint64_t arrived[2];  // for even and odd steps
    Strip inbox[2][2];    // likewise, and then by the side that it came from
  };

  void check(const Strip& strip, uint64_t value);

  Recorder& recorder_;
  std::array<int, 2> neighbours_;
  halyard_wait_options waiting_{};
  Shared* shared_ = nullptr;
  uint64_t epoch_ = 0, steps_ = 0;
};

}  // namespace audit
