#include "bench/exchange.h"

#include <dlfcn.h>

#include <algorithm>

#include "bench/strip.h"
#include "bench/worker.h"

namespace halyard::bench {
namespace {

// The last word of a strip carries the step at which its sender will stop. That way a timed run ends everywhere at
// once, and no collective call disturbs what is being measured.
constexpr size_t kTrailer = sizeof(uint64_t);
// No word survives rounding. So a rounded strip ends with the number of steps left, up to a limit, as a float for each
// bit: zero, or the wave's amplitude.
constexpr size_t kRoundedTrailerValues = 16;
constexpr uint64_t kManySteps = (uint64_t{1} << kRoundedTrailerValues) - 1;

// An older library, which a variant's --build may bring, has only the first.
auto lending_wait(bool in_order) {
  static void* const each = dlsym(RTLD_DEFAULT, "halyard_halo_wait_each");
  return in_order || !each ? halyard_halo_wait_with : reinterpret_cast<decltype(&halyard_halo_wait_each)>(each);
}

}  // namespace

HaloExchange::HaloExchange(const HaloOptions& options) : options_(options), rank_(my_rank()), shape_(options.grid) {
  std::vector<int> members(job_size());
  must(halyard_grid_propose(HALYARD_WORLD, shape_.data(), members.data()));
  if (options.shuffle) shuffle(members, options.seed);

  const int place = std::ranges::find(members, rank_) - members.begin();
  const std::array<int, 3> strides{1, shape_[0], shape_[0] * shape_[1]};
  for (int edge = 0; edge < kEdges; ++edge) {
    const int side = shape_[edge / 2], stride = strides[edge / 2], here = place / stride % side;
    const int there = (here + (edge % 2 ? 1 : side - 1)) % side;
    const int neighbour = members[place + (there - here) * stride];
    edges_[edge] = {neighbour, edge, edge ^ 1, strip_bytes(rank_, edge), strip_bytes(neighbour, edge ^ 1)};
  }
  if (options.wave) wavefield_.emplace();
  if (options.floor.on) {
    floor_.emplace(options.floor, edges_, options.uneven ? 2 * options.bytes : options.bytes);
    return;
  }

  // Random bytes are called floats too, so that the library has to find out that they do not compress. Stamped strips
  // are mostly zeros, which would flatter it.
  std::array<halyard_strip_type, kEdges> types{};
  std::ranges::transform(edges_, types.begin(), [&](const halyard_edge& edge) {
    const bool floats = !options.stamp && (edge.send_bytes | edge.receive_bytes) % sizeof(float) == 0;
    return floats ? HALYARD_STRIP_FLOAT : HALYARD_STRIP_BYTES;
  });
  std::array<int, kEdges> bits{};
  bits.fill(options.bits);
  must(options.bits == 0
           ? halyard_halo_create_typed(HALYARD_WORLD, edges_.data(), types.data(), kEdges, &halo_)
           : halyard_halo_create_rounded(HALYARD_WORLD, edges_.data(), types.data(), bits.data(), kEdges, &halo_));
}

size_t HaloExchange::trailer_bytes() const {
  return options_.bits != 0 ? kRoundedTrailerValues * sizeof(float) : kTrailer;
}

void HaloExchange::write_rounded_end(std::byte* trailer, float one) const {
  const uint64_t left = std::min(end_ - step_, kManySteps);
  for (size_t bit = 0; bit < kRoundedTrailerValues; ++bit)
    reinterpret_cast<float*>(trailer)[bit] = left >> bit & 1 ? one : 0;
}

uint64_t HaloExchange::read_rounded_end(const std::byte* trailer) const {
  uint64_t left = 0;
  for (size_t bit = 0; bit < kRoundedTrailerValues; ++bit)
    left |= uint64_t{reinterpret_cast<const float*>(trailer)[bit] != 0} << bit;
  if (left == std::min(end_ - step_, kManySteps)) return end_;
  return left == kManySteps ? kNoEnd : step_ + left;
}

void HaloExchange::restart(uint64_t epoch, uint64_t first, uint64_t end) {
  epoch_ = epoch;
  step_ = first;
  end_ = end;
}

Duration HaloExchange::step() {
  own_work_ = {};
  const Time began = now();
  start();
  if (options_.compute > Duration::zero()) as_own_work([&] { compute_for(compute_time()); });
  wait();
  if (options_.quiet) must(halyard_halo_quiet(halo_));
  ++step_;
  return now() - began - own_work_;
}

void HaloExchange::as_own_work(FunctionRef<void()> work) {
  const Time began = now();
  work();
  own_work_ += now() - began;
}

// Stamps are not timed apart, since reading the clock would cost as much as they do.
void HaloExchange::start() {
  const halyard_pack pack = [](size_t edge, void* strip, size_t bytes, void* argument) {
    HaloExchange& self = *static_cast<HaloExchange*>(argument);
    const auto write = [&] {
      self.write_strip(static_cast<int>(edge), {static_cast<std::byte*>(strip), bytes - self.trailer_bytes()});
    };
    self.options_.stamp ? write() : self.as_own_work(write);
  };
  if (floor_) return floor_->start(pack, this);
  if (!options_.boxes) return must(halyard_halo_start_with(halo_, pack, this));
  for (int edge = 0; edge < kEdges; ++edge) {
    void* outbox = nullptr;
    must(halyard_halo_outbox(halo_, edge, &outbox));
    pack(edge, outbox, edges_[edge].send_bytes, this);
  }
  must(halyard_halo_start(halo_));
}

void HaloExchange::wait() {
  const halyard_unpack unpack = [](size_t edge, const void* strip, size_t bytes, void* argument) {
    HaloExchange& self = *static_cast<HaloExchange*>(argument);
    const auto check = [&] {
      self.check_strip(static_cast<int>(edge), {static_cast<const std::byte*>(strip), bytes - self.trailer_bytes()});
    };
    self.options_.stamp ? check() : self.as_own_work(check);
  };
  if (floor_) return floor_->wait(unpack, this);
  if (!options_.boxes) return must(lending_wait(options_.in_order)(halo_, unpack, this));
  must(halyard_halo_wait(halo_));
  for (int edge = 0; edge < kEdges; ++edge) {
    const void* inbox = nullptr;
    must(halyard_halo_inbox(halo_, edge, &inbox));
    unpack(edge, inbox, edges_[edge].receive_bytes, this);
  }
}

int HaloExchange::edges_leaving_host() const {
  return std::ranges::count_if(edges_, [&](const auto& edge) { return host_of(edge.member) != host_of(rank_); });
}

size_t HaloExchange::strip_bytes(int sender, int edge) const {
  if (!options_.uneven) return options_.bytes;
  const size_t bytes = std::max(kTrailer, options_.bytes / 2 + mix(options_.seed, sender, edge) % options_.bytes);
  return options_.wave ? bytes - bytes % sizeof(float) : bytes | 1;
}

Duration HaloExchange::compute_time() const {
  if (!options_.uneven) return options_.compute;
  return Duration(mix(options_.seed, step_, rank_) % (2 * options_.compute.count()));
}

void HaloExchange::write_strip(int edge, std::span<std::byte> body) {
  const uint64_t seed = mix(epoch_, step_, rank_ * kEdges + edge);
  if (wavefield_)
    wavefield_->fill(body, mix(epoch_, rank_ * kEdges + edge), step_);
  else
    (options_.stamp ? stamp : fill)(body, seed);
  if (options_.bits != 0)
    write_rounded_end(body.data() + body.size(), Wavefield::amplitude(mix(epoch_, rank_ * kEdges + edge)));
  else
    store_word(body.data() + body.size(), seed ^ end_);
}

void HaloExchange::check_strip(int edge, std::span<const std::byte> body) {
  const uint64_t sender = edges_[edge].member * kEdges + (edge ^ 1), seed = mix(epoch_, step_, sender);
  uint64_t wrong = options_.bits != 0 ? wavefield_->count_too_far(body, mix(epoch_, sender), step_, options_.bits)
                   : wavefield_       ? wavefield_->count_wrong(body, mix(epoch_, sender), step_)
                                      : (options_.stamp ? count_wrong_stamps : count_wrong)(body, seed);

  const std::byte* const trailer = body.data() + body.size();
  const uint64_t their_end = options_.bits != 0 ? read_rounded_end(trailer) : seed ^ load_word(trailer);
  if (their_end != end_) {
    const bool possible = their_end == kNoEnd || (their_end > step_ && their_end <= step_ + diameter());
    if (possible && options_.seconds > 0)
      end_ = std::min(end_, their_end);
    else
      wrong += kTrailer;
  }

  // Said at once, since this rank may not live to the end.
  if (wrong && !wrong_bytes_)
    say(fmt::format("{} rank {} read {} wrong bytes from rank {} at step {}", kWrongMark, rank_, wrong,
                    edges_[edge].member, step_));
  wrong_bytes_ += wrong;
}

}  // namespace halyard::bench
