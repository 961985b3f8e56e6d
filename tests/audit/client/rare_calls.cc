#include "rare_calls.h"

#include <algorithm>
#include <chrono>

#include "atomics.h"

namespace audit {
namespace {

constexpr size_t kGetSourceBytes = sizeof(RareCallMemory::get_source), kMargin = 16;
constexpr int kGets = 6;

Bytes get_source_of(int rank, size_t offset, size_t bytes) {
  Bytes part(bytes);
  for (size_t i = 0; i < bytes; ++i) part[i] = mix(rank, (offset + i) / 8) >> (offset + i) % 8 * 8 | 1;
  return part;
}

}  // namespace

RareCalls::RareCalls(const Team& team, Recorder& recorder)
    : team_(team), recorder_(recorder), large_put_(team, recorder), late_allocation_(team, recorder) {
  std::ranges::copy(get_source_of(team.ranks[team.me], 0, kGetSourceBytes), team.rare_memory->get_source);
}

void RareCalls::run(uint64_t key) {
  const uint64_t mine = mix(key, team_.me);
  const int rank = someone(mine);
  must(halyard_connect(&rank, 1));
  large_put_.transfer(key);
  fetch(mix(mine, 1));
  fetch_strided(mix(mine, 2));
  chain_atomics(team_, recorder_, mix(mine, 3), fetched_);
  contend(team_, recorder_, key);
  time_out(mix(mine, 4));
  if (team_.group == HALYARD_WORLD) late_allocation_.exercise(key);
}

void RareCalls::settle(uint64_t key) { settle_contest(team_, recorder_, key); }

// Several gets are under way at once, each between margins that must stay blank.
void RareCalls::fetch(uint64_t key) {
  for (const Bytes& reply : replies_)
    recorder_.expect(Promise::Gets, std::ranges::count(reply, 0), reply.size(), "a destination, after its quiet");
  replies_.clear();
  std::vector<uint64_t> expected;
  for (int i = 0; i < kGets; ++i, key = mix(key)) {
    const size_t bytes = mix(key, 1) % (i == 0 && key % 4 == 0 ? kGetSourceBytes : size_t{16} << 2 * i);
    const size_t offset = mix(key, 2) % (kGetSourceBytes - bytes);
    const int rank = someone(mix(key, 3));
    Bytes image(kMargin + bytes + kMargin);
    std::ranges::copy(get_source_of(rank, offset, bytes), &image[kMargin]);
    expected.push_back(digest(image));
    Bytes& reply = replies_.emplace_back(image.size());
    must(halyard_get_nbi(team_.side, &reply[kMargin], team_.rare_memory->get_source + offset, bytes, rank));
  }
  must(halyard_quiet(team_.side));
  for (int i = 0; i < kGets; ++i) {
    recorder_.expect(Promise::Gets, digest(replies_[i]), expected[i], "a non-blocking get");
    std::ranges::fill(replies_[i], 0);
  }
}

void RareCalls::fetch_strided(uint64_t key) {
  const auto draw = [&](size_t limit) { return (key = mix(key)) % limit; };
  halyard_strides shape{.block_bytes = 1 + draw(draw(4) == 0 ? 4000 : 40),
                        .count = {1 + draw(16), 1 + draw(8)},
                        .local_stride = {},
                        .remote_stride = {}};
  for (size_t* stride : {shape.local_stride, shape.remote_stride}) {
    stride[0] = shape.block_bytes + draw(3) * draw(100);
    stride[1] = shape.count[0] * stride[0] + draw(3) * draw(100);
  }
  const size_t offset = draw(kGetSourceBytes - shape.count[1] * shape.remote_stride[1]);
  const int rank = someone(mix(key));
  Bytes image(shape.count[1] * shape.local_stride[1] + kMargin), reply(image.size());
  for (size_t j = 0; j < shape.count[1]; ++j)
    for (size_t i = 0; i < shape.count[0]; ++i)
      std::ranges::copy(
          get_source_of(rank, offset + i * shape.remote_stride[0] + j * shape.remote_stride[1], shape.block_bytes),
          &image[i * shape.local_stride[0] + j * shape.local_stride[1]]);
  must(halyard_get_strided(team_.side, reply.data(), team_.rare_memory->get_source + offset, &shape, rank));
  recorder_.expect(Promise::Gets, digest(reply), digest(image), "a strided get");
}

// Only that it never ends early: how late a loaded machine lets it be is not the library's doing.
void RareCalls::time_out(uint64_t key) {
  halyard_wait_options options = team_.whole();
  options.timeout_ns = 1 + key % 2'000'000;
  const auto began = std::chrono::steady_clock::now();
  const halyard_status status = halyard_wait(&team_.shared->tally, HALYARD_LT, 0, &options, nullptr);
  const bool due = std::chrono::steady_clock::now() - began >= std::chrono::nanoseconds(options.timeout_ns);
  if (status != HALYARD_TIMED_OUT) must(status);
  recorder_.expect(Promise::Timeouts, status == HALYARD_TIMED_OUT && due, true, "a wait that nothing can satisfy");
}

}  // namespace audit
