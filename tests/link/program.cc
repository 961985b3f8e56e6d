#include "link/program.h"

namespace halyard::sim {
namespace {

constexpr size_t kMaxQueued = 256;  // as in the agent
constexpr size_t kLargestPut = 5 * kMiB;

}  // namespace

Program::Program(World& world, int side) : world_(world), dice_(world.dice), process_(world.side(side)) {
  for (StreamId index = dice_.between(1, 3); index-- > 0;) contexts_.push_back({kFirstContextStream + index});
  for (size_t index = contexts_.size() + dice_.below(2); index-- > 0;) threads_.push_back({index % contexts_.size()});
  fence_chance_ = dice_.one_of({0.0, 0.02, 0.2, 0.5});
  request_chance_ = dice_.one_of({0.0, 0.2, 0.2, 0.9});

  // A few programs are floods, which fill the window: with bytes, or with fragments and requests.
  const bool flood = dice_.chance(0.08);
  const bool bulk = dice_.chance(0.6);
  calls_left_ = flood ? (bulk ? 200 : 3 * kWindowFragments) : dice_.one_of<size_t>({0, 1, 3, 20, 100, 300});
  usual_size_ = flood ? (bulk ? kLargestPut : 24) : dice_.one_of<size_t>({24, 300, 9000, 70'000, 600'000});
  bytes_left_ = flood ? 4 * kWindowBytes : 2 * kMiB;
  quiet_chance_ = flood ? (bulk ? 0.1 : 0.0001) : dice_.one_of({0.0, 0.02, 0.3});
  blocking_chance_ = flood && !bulk ? 0 : dice_.one_of({0.0, 0.3, 1.0});
  compute_chance_ = flood ? 0 : dice_.one_of({0.0, 0.1, 0.7});
}

void Program::advance() {
  if (world_.now < process_.paused_until) return;
  for (Thread& thread : threads_) {
    while (thread.computing_until <= world_.now) {
      if (const auto awaited = std::exchange(thread.awaited, nullptr); awaited && !awaited()) {
        thread.awaited = awaited;
        break;
      }
      if (thread.awaited) continue;  // a call of several parts
      if (thread.ending) break;
      call(thread);
    }
  }
}

bool Program::finished() const {
  return std::all_of(threads_.begin(), threads_.end(), [](const Thread& each) { return each.ending && !each.awaited; });
}

Time Program::due() const {
  Time due = kNever;
  for (const Thread& thread : threads_)
    if (thread.computing_until > world_.now) due = std::min(due, thread.computing_until);
  return process_.paused_until > world_.now ? process_.paused_until : due;
}

void Program::call(Thread& thread) {
  if (calls_left_ == 0) {
    thread.ending = true;
    return quiet(thread);
  }
  --calls_left_;
  if (dice_.chance(fence_chance_)) ++contexts_[thread.context].epoch;
  if (dice_.chance(quiet_chance_)) return quiet(thread);
  if (world_.quiets_fail && dice_.chance(bytes_left_ > 2 * kMiB ? 0.2 : 0.03)) return fail_quiet(thread);
  if (dice_.chance(compute_chance_)) {
    thread.computing_until = world_.now + dice_.up_to(dice_.one_of<Duration>({50us, 2ms, 60ms}));
    return;
  }

  Intent intent{.misalignment = dice_.below(16), .blocking = dice_.chance(blocking_chance_)};
  const auto any_width = [&] { return dice_.one_of<uint8_t>({4, 8}); };
  if (dice_.chance(request_chance_)) {
    intent.fetch = dice_.chance(0.5);
    if (intent.fetch) intent.width = any_width();
    if (!intent.fetch) intent.kind = Intent::Kind::kGet, intent.bytes = std::max<size_t>(1, draw_size(kMaxPayload));
  } else if (dice_.chance(0.1)) {
    return dice_.chance(0.5) ? put_strided(thread) : send_message(thread);
  } else if (dice_.chance(0.15)) {
    intent.width = any_width();
  } else {
    intent.bytes = draw_size(kLargestPut);
    intent.width = dice_.chance(0.6) ? 8 : 0;
    intent.in_turn = world_.puts_are_strips;
    intent.use_second_path = intent.in_turn && dice_.chance(0.5);
  }
  transfer(thread, intent);
}

void Program::transfer(Thread& thread, const Intent& intent) {
  const Context& context = contexts_[thread.context];
  Record& record = process_.issue(context.stream, context.epoch, intent);
  if (intent.blocking && (intent.fetch || intent.kind == Intent::Kind::kGet))
    thread.awaited = [this, &record] { return process_.answered(record); };
  else if (intent.blocking || process_.link().send_queue().find(context.stream)->queue.size() > kMaxQueued)
    thread.awaited = [this, &record] { return process_.admitted(record); };
}

void Program::put_strided(Thread& thread) {
  const size_t block = dice_.between(1, 40);
  const Intent blocks{.kind = Intent::Kind::kScatter,
                      .bytes = block * (1 + draw_size(8 * kKiB) / block),
                      .misalignment = dice_.below(16),
                      .block = block,
                      .stride = block + dice_.below(20),
                      .blocking = true};
  const Context& context = contexts_[thread.context];
  Record& record = process_.issue(context.stream, context.epoch, blocks);
  thread.awaited = [this, &thread, &context, &record] {
    if (!process_.admitted(record)) return false;
    Record& signal = process_.issue(context.stream, context.epoch, {.width = 8, .ordered = true}, &record);
    thread.awaited = [this, &signal] { return process_.admitted(signal); };
    return true;
  };
}

void Program::send_message(Thread& thread) {
  const Intent intent{.kind = Intent::Kind::kMessage, .bytes = draw_size(64 * kKiB), .blocking = true, .ordered = true};
  Record& record = process_.issue(kMessageStream, 0, intent, last_message_);
  last_message_ = &record;
  thread.awaited = [this, &record] { return process_.admitted(record); };
}

void Program::quiet(Thread& thread) {
  Context& context = contexts_[thread.context];
  const OperationId end = process_.begin_quiet(context.stream);
  thread.awaited = [this, &thread, &context, end] {
    if (!process_.complete_before(context.stream, end)) return false;
    if (thread.ending && !process_.complete_before(kMessageStream, end)) return false;
    // The context is destroyed, and the next to be created takes over its stream.
    if (process_.idle(context.stream) && dice_.chance(0.5)) context.epoch = 0;
    return true;
  };
}

// It waits for a few steps of the world, and then takes its buffers back, with a step between the slices.
void Program::fail_quiet(Thread& thread) {
  const StreamId stream = contexts_[thread.context].stream;
  const OperationId end = process_.begin_quiet(stream);
  const auto steps = std::make_shared<size_t>(dice_.below(dice_.one_of({1, 10, 100})));
  thread.awaited = [this, stream, end, steps, copies = std::make_shared<SourceCopies>()] {
    if (process_.complete_before(stream, end)) return true;
    return *steps > 0 ? (--*steps, false) : process_.detached(stream, end, *copies);
  };
}

size_t Program::draw_size(size_t most) {
  size_t size = dice_.between(0, dice_.chance(0.7) ? usual_size_ : 40);
  if (usual_size_ > kMaxPayload && dice_.chance(0.2))  // at the edges of the link's own limits
    size = dice_.one_of<size_t>({kSmallPayloadBytes, kMaxPayload, 2 * kMaxPayload}) + dice_.below(19) - 9;
  size = std::min({size, most, std::max<size_t>(bytes_left_, 40)});
  bytes_left_ -= std::min(size, bytes_left_);
  return size;
}

}  // namespace halyard::sim
