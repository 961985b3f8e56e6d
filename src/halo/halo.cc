// The steps of a halo object.
#include "halo/halo.h"

#include <algorithm>

#include "base/digest.h"
#include "base/program_threads.h"
#include "collective/deadlock.h"
#include "memory/words.h"

namespace halyard {

void Halo::select(Selection selection) {
  if (is_started()) refuse("an exchange was started while the one before it was not complete");
  phase_ = Phase::kIdle;
  if (selection_digest_ != 0 && std::ranges::equal(selection, selection_)) return;
  HALYARD_ASSERT(std::ranges::adjacent_find(selection, std::greater_equal()) == selection.end());
  selection_.assign(selection.begin(), selection.end());
  selection_digest_ = digest(std::as_bytes(selection));
  for (Edge& edge : edges_) edge.buffers.select(selection);
}

ByteSpan Halo::outbox(size_t edge, size_t section) const {
  if (is_started()) refuse("the next outbox is not free until halyard_halo_wait has returned");
  const EdgeBuffers& buffers = checked_edge(edge).buffers;
  return buffers.sent_section(buffers.outgoing(step_ % 2), section);
}

ByteView Halo::inbox(size_t edge, size_t section) const {
  if (phase_ != Phase::kWaited && phase_ != Phase::kTested)
    refuse("an inbox may be read only from halyard_halo_wait until the next start");
  const Edge& found = checked_edge(edge);
  return found.buffers.received_section(found.rank == kNoRank ? found.buffers.incoming(0) : found.received, section);
}

std::byte* Halo::program_outbox(size_t edge) {
  const ByteSpan strip = outbox(edge, 0);
  PrivatePages& copy = edges_[edge].program_outbox;
  if (!copy) {
    const std::lock_guard lock(sources_mutex());
    copy = PrivatePages(strip.size());
  }
  return copy ? copy.data() : strip.data();
}

const std::byte* Halo::program_inbox(size_t edge) {
  const ByteView strip = inbox(edge, 0);
  PrivatePages& copy = edges_[edge].program_inbox;
  if (!copy) {
    copy = PrivatePages(strip.size());
    std::ranges::copy(strip, copy.data());
  }
  return copy ? copy.data() : strip.data();
}

void Halo::start() {
  start([&](size_t edge) { std::ranges::copy(edges_[edge].program_outbox.span(), outbox(edge, 0).data()); });
}

void Halo::on_finalize() {
  announce_departure();
  if (!group_.agent().settings().keep_memory) return;
  for (Edge& edge : edges_) {
    edge.program_outbox.keep_mapped_forever();
    edge.program_inbox.keep_mapped_forever();
  }
}

void Halo::start(Pack pack) {
  const Group::UseGuard use(group_);
  if (is_started()) {
    note_refused_start();
    refuse("halyard_halo_start was called twice with no halyard_halo_wait between");
  }
  Recorder& recorder = group_.agent().recorder();
  const Time began = now();
  recorder.note_halo_start(began, step_);
  started_by_.store(std::this_thread::get_id(), std::memory_order_relaxed);
  phase_ = Phase::kPacking;
  try {
    announce_missed_starts();
    send_strips(pack);
  } catch (...) {
    phase_ = Phase::kStarted;
    group_.state().break_after_own_error();
    throw;
  }
  phase_ = Phase::kStarted;
  recorder.note_progress({topic_, step_ + 1});
  if (compression_) compression_->on_call(began, false);
}

// The strips to other hosts are packed first and leave together, so that they travel while the rest are packed.
void Halo::send_strips(Pack pack) {
  Transfers& transfers = group_.agent().transfers();
  const auto send_batch = [&] {
    transfers.put_together(group_.context(), batch_);
    batch_.clear();
  };
  batch_.clear();
  for (const size_t edge : send_order_) {
    if (!transfers.may_go_together({edges_[edge].rank})) send_batch();
    pack(edge);
    const BorrowedPut put = finish_strip(edge);
    if (transfers.may_go_together(put))
      batch_.push_back(put);
    else
      transfers.put(group_.context(), put.rank, put.target, put.source, &put.signal, Buffer::kBorrowed);
  }
  send_batch();
}

BorrowedPut Halo::finish_strip(size_t index) {
  const Edge& edge = edges_[index];
  const size_t set = step_ % 2;
  ByteView strip = edge.buffers.outgoing(set);
  if (edge.buffers.has_header()) {
    const StripHeader header{.selection = selection_digest_};
    if (compression_)
      strip = compression_->encode(index, edge.buffers, set, selection_, header);
    else
      header_of(edge.buffers.outgoing(set)) = header;
  }
  return {
      edge.rank, edge.destination.inbox[set], strip, {edge.destination.arrivals[set], 1, HALYARD_SIGNAL_ADD}, step_};
}

void Halo::wait() {
  const Group::UseGuard use(group_);
  if (phase_ == Phase::kTested) return;
  if (!is_started()) refuse("halyard_halo_wait was called with no halyard_halo_start before it");
  complete(true);
  phase_ = Phase::kWaited;
}

bool Halo::test() {
  const Group::UseGuard use(group_);
  if (phase_ == Phase::kTested) return true;
  if (!is_started()) refuse("halyard_halo_test was called with no halyard_halo_start before it");
  if (!complete(false)) return false;
  phase_ = Phase::kTested;
  return true;
}

bool Halo::complete(bool block) {
  const Time began = compression_ ? now() : Time();
  if (!await_strips(block)) return false;
  try {
    for (const size_t edge : send_order_) accept_strip(edge);
  } catch (...) {
    group_.state().break_after_own_error();
    throw;
  }
  ++step_;
  if (compression_) compression_->on_call(began, true);
  return true;
}

// The counter's low bits count strips, and its high bits count notices of departure.
bool Halo::await_strips(bool block) {
  Waits& waits = group_.agent().waits();
  const WaitReason reason{Activity::kHalo, neighbours_, {topic_, step_ + 1}, number_};
  const uint64_t strips = (step_ / 2 + 1) * send_order_.size();
  // Predictions that are made while the strips travel are off the critical path of this step and the next.
  const auto predict = [&] { return compression_->work_ahead(selection_); };
  const IdleWork idle_work = compression_ && compression_->is_compressing() ? IdleWork(predict) : std::nullopt;
  for (uint64_t departures = 0;;) {
    const halyard_condition condition = arrivals()[step_ % 2].at_least(departures * kDepartureSignal + strips);
    const std::optional<Waits::Met> met = block ? await_counter(condition, reason, idle_work)
                                                : waits.test_any({&condition, 1}, group_.abort_check(), reason);
    if (!met) return false;
    if (met->value % kDepartureSignal >= strips) return true;
    check_departures();
    departures = met->value / kDepartureSignal;
  }
}

Waits::Met Halo::await_counter(const halyard_condition& condition, const WaitReason& reason, IdleWork idle_work) {
  const auto abort_check = group_.abort_check();
  const auto wait = [&](Time until) {
    return group_.agent().waits().wait_any({&condition, 1}, abort_check, reason, until, idle_work);
  };
  try {
    return wait_with_checks(wait, [&](Time began) { check_long_exchange(group_, steps(), began); });
  } catch (const Error& error) {
    throw_if_broken_by_deadlock(group_, error);
    throw;
  }
}

void Halo::check_departures() const {
  for (const size_t index : send_order_) {
    const Edge& edge = edges_[index];
    const uint64_t notice = peek_word(&edge.buffers.notes().departure, HALYARD_WORD_U64);
    if (notice == 0 || notice - 1 > step_) continue;
    group_.check();  // if a failure made the neighbour leave, report that instead
    fail(
        HALYARD_MISMATCH,
        "rank {} has destroyed the halo object or called halyard_finalize after {} exchanges, and this rank is waiting "
        "in exchange {}; every member must make the same number",
        edge.rank, notice - 1, step_ + 1);
  }
}

bool Halo::is_behind() const {
  const uint64_t started = step_ + is_started();
  const halyard_condition earlier = arrivals()[started % 2].at_least(started / 2 * send_order_.size());
  return peek_word(earlier.word, earlier.type) % kDepartureSignal > earlier.value;
}

// Another thread's exchanges are no part of the caller's steps, and may go on after them.
void Halo::require_no_member_ahead() const {
  if (started_by_.load(std::memory_order_relaxed) != std::this_thread::get_id() && !has_one_program_thread()) return;
  if (!is_behind()) return;
  fail(HALYARD_MISMATCH,
       "this rank has ended its steps after {} exchanges, and a halo neighbour has started another; every member must "
       "make the same number of steps before it leaves the checkpoint loop",
       step_ + is_started());
}

void Halo::accept_strip(size_t index) {
  Edge& edge = edges_[index];
  const size_t set = step_ % 2;
  require_same_step(edge);
  edge.received = edge.buffers.incoming(set);
  if (edge.buffers.has_header()) {
    if (header_of(edge.received).selection != selection_digest_)
      fail(HALYARD_MISMATCH,
           "rank {} listed other fields than this rank in exchange {}; every member must list the same", edge.rank,
           step_ + 1);
    // The neighbour's outbox stays as it is until this member has started the next step.
    const auto fetch = [&](ByteSpan strip) {
      group_.agent().transfers().get(group_.context(), edge.rank, edge.destination.outbox[set], strip,
                                     Buffer::kReleased);
    };
    if (compression_) edge.received = compression_->decode(index, edge.buffers, set, selection_, fetch);
  }
  if (edge.program_inbox) std::ranges::copy(edge.buffers.received_section(edge.received, 0), edge.program_inbox.data());
}

void Halo::quiet() {
  const Group::UseGuard use(group_);
  group_.agent().completion().quiet(group_.context(), group_.abort_check());
}

const Halo::Edge& Halo::checked_edge(size_t edge) const {
  if (edge >= edges_.size())
    fail(HALYARD_INVALID_ARGUMENT, "there is no edge {}: the halo object has {}", edge, edges_.size());
  return edges_[edge];
}

void Halo::refuse(const std::string& message) const {
  group_.check();  // if a failure upset the order of the calls, report that instead
  throw Error(HALYARD_INVALID_ARGUMENT, message);
}

}  // namespace halyard
