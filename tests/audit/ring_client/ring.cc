#include "ring.h"

#include <algorithm>
#include <cinttypes>

#include "../client/calls.h"
#include "../client/message_plan.h"

namespace audit {
namespace {

template <size_t kWords>
std::array<uint64_t, kWords> filling_for(uint64_t seed) {
  std::array<uint64_t, kWords> words;
  for (uint64_t next = mix(seed); uint64_t & word : words) word = next++;
  return words;
}

auto filling_for(const State& state) {
  return filling_for<4096>(mix(mix(mix(state.input) + state.rank) + state.step) + state.sum);
}

}  // namespace

uint64_t value_of(uint64_t input, uint64_t rank, uint64_t step) { return (input * 1000 + rank + 1) * (step + 1); }

void State::seal() { filling = filling_for(*this); }

bool State::is_whole() const { return filling == filling_for(*this); }

std::string State::described() const {
  return R"("state":)" + listed(std::array{input, rank, step, sum}) + R"(,"whole":)" + std::to_string(is_whole());
}

Ring::Ring(Recorder& recorder, halyard_group group, const std::vector<int>& ranks, int rank, bool list_neighbours)
    : recorder_(recorder) {
  const size_t place = std::ranges::find(ranks, rank) - ranks.begin();
  neighbours_ = {ranks[(place + ranks.size() - 1) % ranks.size()], ranks[(place + 1) % ranks.size()]};
  waiting_.size = sizeof waiting_;
  waiting_.group = group;
  if (list_neighbours) waiting_.ranks = neighbours_.data(), waiting_.rank_count = neighbours_.size();
  must(halyard_alloc(sizeof *shared_, 0, reinterpret_cast<void**>(&shared_)));
}

uint64_t Ring::begin() {
  steps_ = shared_->arrived[0] = shared_->arrived[1] = 0;
  epoch_ = static_cast<uint64_t>(now() * 1e6);
  must(halyard_barrier(waiting_.group));
  must(halyard_allreduce(waiting_.group, &epoch_, &epoch_, 1, HALYARD_UINT64, HALYARD_MAX));
  return epoch_;
}

void Ring::step(State& state) {
  const uint64_t half = steps_ % 2, value = value_of(state.input, state.rank, state.step);
  const Strip mine{epoch_, value, now(), filling_for<1024>(value + epoch_)};
  for (const int side : {0, 1}) {
    must(halyard_put_signal(HALYARD_DEFAULT_CONTEXT, &shared_->inbox[half][1 - side], &mine, sizeof mine,
                            &shared_->arrived[half], 1, HALYARD_SIGNAL_ADD, neighbours_[side]));
  }
  const uint64_t expected = 2 * (steps_++ / 2 + 1);
  const double began = now();
  uint64_t seen = 0;
  must(halyard_wait(&shared_->arrived[half], HALYARD_GE, expected, &waiting_, &seen));
  recorder_.expect(Promise::Once, seen, expected, "a counter");
  const auto& strips = shared_->inbox[half];
  for (const int side : {0, 1}) {
    check(strips[side], value_of(state.input, neighbours_[side], state.step));
    state.sum += strips[side].value;
  }
  ++state.step;
  state.seal();
  if (steps_ % 8 == 1 || now() - began > 0.1) {
    recorder_.note("stepped", R"("step":%)" PRIu64 R"(,"steps":%)" PRIu64 R"(,"began":%.4f,"sent":%.4f)", state.step,
                   steps_, began, std::max(strips[0].sent, strips[1].sent));
  }
}

void Ring::check(const Strip& strip, uint64_t value) {
  recorder_.expect(Promise::Fencing, strip.epoch, epoch_, "a strip's epoch");
  recorder_.expect(Promise::Arrival, strip.value, value, "a strip's value");
  recorder_.expect(Promise::Arrival, strip.filling == filling_for<1024>(strip.value + strip.epoch), 1, "a whole strip");
}

}  // namespace audit
