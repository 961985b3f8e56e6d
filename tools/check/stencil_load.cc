// `--load stencil`: the group exchanges typed strips in lock-step, saves checkpoints, and restores after each failure.
#include <algorithm>
#include <cfenv>
#include <thread>

#include "base/time.h"
#include "check/stencil_data.h"
#include "check/worker.h"

#ifdef __SSE2__
#include <xmmintrin.h>
#endif

namespace halyard::check {
namespace {

// The group decides whether to stop once in this many steps.
constexpr uint64_t kStepsBetweenVotes = 8;

// Edges come in pairs, out and back around a ring, so edge e arrives on edge e ^ 1.
struct EdgeShape {
  int distance;
  halyard_strip_type type;
  size_t bytes;
};

std::array<EdgeShape, 6> edge_shapes(size_t bytes, int members) {
  const size_t floats = bytes / sizeof(float) * sizeof(float);
  const size_t doubles = (bytes / 2 / sizeof(double) | 1) * sizeof(double);
  const int far = std::max(members / 2, 1);
  return {{{1, HALYARD_STRIP_FLOAT, floats},
           {-1, HALYARD_STRIP_FLOAT, floats / 8 * sizeof(float) + sizeof(float)},
           {far, HALYARD_STRIP_DOUBLE, doubles},
           {-far, HALYARD_STRIP_DOUBLE, sizeof(double)},
           {3, HALYARD_STRIP_BYTES, bytes / 16 + 1},
           {-3, HALYARD_STRIP_BYTES, 0}}};
}

// Compression must be exact even if the two ends of an edge round differently, or one flushes subnormals to zero.
void vary_floating_point_mode(const Process& self) {
  constexpr std::array kModes{FE_TONEAREST, FE_UPWARD, FE_TOWARDZERO};
  std::fesetround(kModes[(self.rank + self.incarnation) % kModes.size()]);
#ifdef __SSE2__
  constexpr unsigned kFlushToZero = 0x8000;
  constexpr unsigned kSubnormalsAreZero = 0x40;
  if (self.rank / 2 % 2 == 1) _mm_setcsr(_mm_getcsr() | kFlushToZero | kSubnormalsAreZero);
#endif
}

class StencilLoad final : public Load {
 public:
  explicit StencilLoad(Worker& worker);
  void run() override;

 private:
  void make_halo();
  void make_checkpoint();
  bool call_loop();
  void resume();
  std::vector<EpochMember> gather_members();
  void step_to_the_end();
  void offer_checkpoint();
  void note_new_save();
  void exchange();
  void take_order();
  bool vote_to_stop();
  halyard_checkpoint_info info() const;
  int neighbour(size_t edge) const;  // its index in the group

  Worker& worker_;
  const Workload& workload_;
  CallRecorder& recorder_;
  std::array<EdgeShape, 6> edges_;
  StencilState state_;
  halyard_group group_;
  halyard_halo halo_ = nullptr;
  halyard_checkpoint checkpoint_ = nullptr;
  uint64_t epoch_ = 0;
  uint64_t step_ = 0;
  uint64_t saves_noted_ = 0;
  Bytes expected_;
};

StencilLoad::StencilLoad(Worker& worker)
    : worker_(worker),
      workload_(worker.workload()),
      recorder_(worker.recorder()),
      edges_(edge_shapes(workload_.strip_bytes, worker.members().size())),
      state_(workload_.seed, worker.self().rank, workload_.state_bytes),
      group_(worker.make_group()) {
  vary_floating_point_mode(worker.self());
  make_halo();
  make_checkpoint();
}

int StencilLoad::neighbour(size_t edge) const {
  const Range members = worker_.members();
  return (worker_.self().rank - members.first + edges_[edge].distance % members.size() + members.size()) %
         members.size();
}

void StencilLoad::make_halo() {
  std::vector<halyard_edge> edges;
  std::vector<halyard_strip_type> types;
  for (int edge = 0; edge < std::ssize(edges_); ++edge) {
    edges.push_back({neighbour(edge), edge, edge ^ 1, edges_[edge].bytes, edges_[edge ^ 1].bytes});
    types.push_back(edges_[edge].type);
  }
  recorder_.call(ApiCall::set_up,
                 [&] { return halyard_halo_create_typed(group_, edges.data(), types.data(), edges.size(), &halo_); });
}

// If too much is lost the group starts again, so that the run goes on and the judge can say whether it had to.
void StencilLoad::make_checkpoint() {
  const halyard_checkpoint_options options{
      .size = sizeof options,
      .directory = workload_.checkpoint_directory.empty() ? nullptr : workload_.checkpoint_directory.c_str(),
      .description = "the check's stencil",  // a worker's arguments differ from job to job
      .interval_steps = workload_.checkpoint_every,
      .start_again_if_lost = 1};
  halyard_file_ignore("*");  // the records, which tell of every incarnation
  recorder_.call(ApiCall::set_up, [&] { return halyard_checkpoint_create(group_, &options, &checkpoint_); });
  recorder_.call(ApiCall::set_up, [&] {
    return halyard_checkpoint_add(checkpoint_, "header", &state_.header(), sizeof state_.header());
  });
  for (const size_t level : {0, 1}) {
    recorder_.call(ApiCall::set_up, [&] {
      return halyard_checkpoint_add_pointer(checkpoint_, level == 0 ? "present" : "past", state_.level_pointer(level),
                                            state_.level_bytes());
    });
  }
}

// The object is left to halyard_finalize, since a restart after this group has finished needs its checkpoint.
void StencilLoad::run() {
  recorder_.note(Event{.kind = Event::Kind::kRestoring});
  while (call_loop()) {
    try {
      resume();
      step_to_the_end();
    } catch (const PeerFailed&) {
      note_new_save();
      halyard_status status = HALYARD_PEER_FAILED;
      if (halyard_checkpoint_loop(checkpoint_, &status, &step_))
        throw std::runtime_error("restore: the loop went on after a failure");
      throw;
    }
  }
}

bool StencilLoad::call_loop() {
  recorder_.page()->saving = false;
  bool runs = false;
  recorder_.call(ApiCall::restore, [&] {
    halyard_status status = HALYARD_OK;
    runs = halyard_checkpoint_loop(checkpoint_, &status, &step_) != 0;
    return status;
  });
  return runs;
}

// The state is verified and recorded before any other call, which a second failure could interrupt.
void StencilLoad::resume() {
  constexpr std::array kOrigins{"start", "memory", "directory", "lost"};
  recorder_.note(Event{.kind = Event::Kind::kRestored,
                       .step = step_,
                       .origin = kOrigins.at(info().origin),
                       .wrong = state_.count_wrong(step_)});
  std::vector<EpochMember> members = gather_members();
  epoch_ = worker_.agree_on_epoch(group_);
  // The list is as long as the group, so only one member on each host records it.
  if (std::ranges::find(members, workload_.launcher_id, &EpochMember::launcher_id)->rank != worker_.self().rank)
    members.clear();
  recorder_.note(Event{.kind = Event::Kind::kResumed, .epoch = epoch_, .step = step_, .members = std::move(members)});
}

std::vector<EpochMember> StencilLoad::gather_members() {
  const Process& self = worker_.self();
  const EpochMember mine{self.rank, self.host, self.incarnation, workload_.launcher_id, step_, state_.header().history};
  std::vector<EpochMember> members(worker_.members().size());
  recorder_.call(ApiCall::allgather, [&] { return halyard_allgather(group_, &mine, members.data(), sizeof mine); });
  return members;
}

void StencilLoad::step_to_the_end() {
  const std::chrono::duration<double> period(workload_.rate > 0 ? 1 / workload_.rate : 0);
  const uint64_t first = step_;
  for (Time due = now(); step_ % kStepsBetweenVotes != 0 || !vote_to_stop(); ++step_) {
    std::this_thread::sleep_until(due);
    due = std::max(due, now() - 100ms) + std::chrono::duration_cast<Duration>(period);
    take_order();
    if (workload_.checkpoint_every != 0 && step_ % workload_.checkpoint_every == 0 && step_ != first) {
      recorder_.note(Event{.kind = Event::Kind::kSaving, .epoch = epoch_, .step = step_});
      recorder_.page()->saving = true;
    }
    offer_checkpoint();
    exchange();
    state_.advance(epoch_);
  }
}

void StencilLoad::offer_checkpoint() {
  recorder_.call(ApiCall::checkpoint, [&] {
    const halyard_status status = halyard_checkpoint_step(checkpoint_, step_);
    if (status != HALYARD_NO_RESOURCES || workload_.checkpoint_directory.empty() || halyard_last_error()->rank < 0)
      return status;
    recorder_.note(Event{
        .kind = Event::Kind::kDiskFull, .epoch = epoch_, .step = step_, .message = halyard_last_error()->message});
    return HALYARD_OK;
  });
  note_new_save();
}

halyard_checkpoint_info StencilLoad::info() const {
  halyard_checkpoint_info info{.size = sizeof info};
  halyard_checkpoint_get_info(checkpoint_, &info);
  return info;
}

void StencilLoad::note_new_save() {
  const halyard_checkpoint_info latest = info();
  if (std::exchange(saves_noted_, latest.saves) == latest.saves) return;
  if (workload_.checkpoint_every != 0 && latest.saved_step + workload_.checkpoint_every > step_)
    recorder_.page()->saving = false;
  recorder_.note(Event{.kind = Event::Kind::kSaved,
                       .epoch = epoch_,
                       .step = latest.saved_step,
                       .level = {latest.hosts_lost, latest.ranks_lost, latest.in_directory != 0}});
}

void StencilLoad::exchange() {
  const int self = worker_.self().rank;
  for (int edge = 0; edge < std::ssize(edges_); ++edge) {
    void* strip = nullptr;
    recorder_.call(ApiCall::halo, [&] { return halyard_halo_outbox(halo_, edge, &strip); });
    fill_strip({workload_.seed, epoch_, self, edge, step_}, edges_[edge].type,
               {static_cast<std::byte*>(strip), edges_[edge].bytes});
  }
  recorder_.call(ApiCall::halo, [&] { return halyard_halo_start(halo_); });
  recorder_.call(ApiCall::halo, [&] { return halyard_halo_wait(halo_); });

  Entry entry{.epoch = epoch_, .number = step_, .receiver = static_cast<uint32_t>(self), .kind = Entry::Kind::kStep};
  for (int edge = 0; edge < std::ssize(edges_); ++edge) {
    const void* strip = nullptr;
    recorder_.call(ApiCall::halo, [&] { return halyard_halo_inbox(halo_, edge, &strip); });
    const int sender = worker_.members().first + neighbour(edge);
    expected_.resize(edges_[edge ^ 1].bytes);
    fill_strip({workload_.seed, epoch_, sender, edge ^ 1, step_}, edges_[edge].type, expected_);
    const uint64_t wrong = count_differing({static_cast<const std::byte*>(strip), expected_.size()}, expected_);
    if (wrong > 0) entry.sender = sender;
    entry.wrong += wrong;
    entry.bytes += expected_.size();
    entry.puts += !expected_.empty();
    entry.strips += expected_.size() == 64 * kKiB;
  }
  recorder_.note(entry);
}

// This load does not flood, so it ignores the injector's orders to flood.
void StencilLoad::take_order() {
  const WorkerPage& page = recorder_.page();
  if (page->order.exchange(Order::kNone) != Order::kCompute) return;
  const UnixTime began = unix_now();
  while (unix_now() < page->order_until) {
  }
  recorder_.note(Event{.kind = Event::Kind::kComputed, .began = began});
}

bool StencilLoad::vote_to_stop() {
  int32_t stop = unix_now() >= worker_.deadline() || recorder_.finds_stop_file();
  recorder_.call(ApiCall::allreduce,
                 [&] { return halyard_allreduce(group_, &stop, &stop, 1, HALYARD_INT32, HALYARD_MAX); });
  return stop != 0;
}

}  // namespace

std::unique_ptr<Load> make_stencil_load(Worker& worker) { return std::make_unique<StencilLoad>(worker); }

}  // namespace halyard::check
