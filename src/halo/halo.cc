// The steps of a halo object.
#include "halo/halo.h"

#include <algorithm>

#include "base/digest.h"
#include "base/nontemporal_copy.h"
#include "base/program_threads.h"
#include "base/sanitizer.h"
#include "collective/deadlock.h"
#include "halo/thresholds.h"
#include "memory/words.h"

namespace halyard {

void Halo::select(Selection selection) {
  if (is_started()) refuse("an exchange was started while the one before it was not complete");
  if (selection_digest_ != 0 && std::ranges::equal(selection, selection_)) return;
  HALYARD_ASSERT(std::ranges::adjacent_find(selection, std::greater_equal()) == selection.end());
  selection_.assign(selection.begin(), selection.end());
  selection_digest_ = digest(std::as_bytes(selection));
  for (Edge& edge : edges_) edge.buffers.select(selection);
}

void Halo::require_outbox(size_t edge) const {
  if (is_started()) refuse("the next outbox is not free until halyard_halo_wait has returned");
  require_edge(edge);
}

// In these two, an empty strip gets an address too, since memcpy may not be given a null one.
std::byte* Halo::outbox(size_t index, Use use) {
  require_outbox(index);
  Edge& edge = edges_[index];
  const ByteSpan strip =
      edge.program.outbox(edge.is_copied_at_once ? Use::kForGood : use, edge.buffers.outgoing(step_ % 2));
  return edge.buffers.sent_section(strip.empty() ? edge.buffers.outgoing(0) : strip, 0).data();
}

const std::byte* Halo::inbox(size_t index, Use use) {
  if (!has_inboxes_)
    refuse("an inbox may be read only from halyard_halo_wait until the next start, and not once it has been lent");
  require_edge(index);
  Edge& edge = edges_[index];
  const ByteSpan strip = edge.program.inbox(use);
  return edge.buffers.received_section(strip.empty() ? edge.buffers.incoming(0) : strip, 0).data();
}

void Halo::on_finalize() { announce_departure(); }

Halo::~Halo() {
  if (!keeps_boxes_) return;
  for (Edge& edge : edges_) edge.program.keep_mapped_forever();
}

// A compressed strip's original must be in the outbox, but is hardly ever read from there. So it is better compressed
// from wherever it is in the cache, and copied past the cache.
bool Halo::streams_original(size_t edge) const {
  return compression_ && edges_[edge].buffers.outgoing(0).size() >= thresholds::kLeastStreamedOriginalBytes &&
         compression_->will_compress(edge, selection_);
}

void Halo::start() {
  begin_exchange([&](size_t index) {
    const Edge& edge = edges_[index];
    return edge.program.strip_to_send(edge.buffers.outgoing(step_ % 2),
                                      edge.is_copied_at_once || streams_original(index));
  });
}

void Halo::start(Pack pack) {
  begin_exchange([&](size_t index) {
    Edge& edge = edges_[index];
    edge.program.on_lending();
    ByteSpan strip = edge.buffers.outgoing(step_ % 2);
    if (edge.is_copied_at_once || streams_original(index)) strip = scratch_.span().first(strip.size());
    for (const uint32_t section : selection_)
      if (const ByteSpan contents = edge.buffers.sent_section(strip, section); !contents.empty())
        pack(index, section, contents);
    return strip;
  });
}

void Halo::begin_exchange(MakeStrip make_strip) {
  check();
  if (is_started()) refuse_exchange("halyard_halo_start was called twice with no halyard_halo_wait between");
  Recorder& recorder = group_.agent().recorder();
  const Time began = now();
  recorder.note_halo_start(began, step_);
  started_by_.store(std::this_thread::get_id(), std::memory_order_relaxed);
  phase_ = Phase::kStarted;
  has_inboxes_ = false;
  try {
    send_strips(make_strip);
  } catch (...) {
    group_.state().break_after_own_error();
    throw;
  }
  recorder.note_progress({topic_, step_ + 1});
  if (compression_) compression_->on_call(began, false);
}

// The strips to other hosts are packed first and leave together, so that they travel while the rest are packed.
void Halo::send_strips(MakeStrip make_strip) {
  Transfers& transfers = group_.agent().transfers();
  const auto send_batch = [&] {
    transfers.put_together(group_.context(), batch_);
    batch_.clear();
  };
  batch_.clear();
  for (const size_t edge : send_order_) {
    if (!transfers.may_go_together({edges_[edge].rank})) send_batch();
    const ByteSpan strip = make_strip(edge);
    const BorrowedPut put = finish_strip(edge, strip);
    std::byte* const outbox = edges_[edge].buffers.outgoing(step_ % 2).data();
    const bool is_compressed = put.source.data() != strip.data(), is_in_outbox = strip.data() == outbox;
    if (is_compressed && !is_in_outbox) nontemporal_copy(outbox, strip);  // for `expand`
    const Buffer copied = strip.size() <= kMaxPayload ? Buffer::kCopied : Buffer::kReleased;
    const Buffer buffer = is_compressed || is_in_outbox ? Buffer::kStill : copied;
    if (buffer == Buffer::kStill && transfers.may_go_together(put))
      batch_.push_back(put);
    else
      transfers.put(group_.context(), put.rank, put.target, put.source, &put.signal, buffer);
  }
  send_batch();
}

BorrowedPut Halo::finish_strip(size_t index, ByteSpan strip) {
  const Edge& edge = edges_[index];
  const size_t set = step_ % 2;
  ByteView sent = strip;
  if (edge.buffers.has_header()) {
    header_of(strip) = {.selection = selection_digest_};
    if (compression_) sent = compression_->encode(index, strip, set, selection_);
  }
  return {edge.rank,
          edge.destination.inbox[set],
          sent,
          {edge.destination.arrivals[set], edge.destination.signal, HALYARD_SIGNAL_ADD},
          step_};
}

void Halo::wait(std::optional<Unpack> unpack, Order order) {
  check();
  if (phase_ == Phase::kIdle) refuse_exchange("halyard_halo_wait was called with no halyard_halo_start before it");
  complete(true, unpack, order);
}

bool Halo::test(std::optional<Unpack> unpack) {
  check();
  if (phase_ == Phase::kIdle) refuse_exchange("halyard_halo_test was called with no halyard_halo_start before it");
  return complete(false, unpack, Order::kAsListed);
}

bool Halo::complete(bool block, std::optional<Unpack> unpack, Order order) {
  if (phase_ == Phase::kTested) {
    if (unpack && has_inboxes_) unpack_inboxes(*unpack);
    return true;
  }
  const Time began = compression_ ? now() : Time();
  // On shared memory strips come close together, and a writer wakes nobody before the last.
  const bool takes_early = has_framed_edge_ && order == Order::kAsTheyCome;
  const auto meanwhile = [&] { return take_early(unpack); };
  if (!await_strips(block, takes_early ? std::optional<Meanwhile>(meanwhile) : std::nullopt)) return false;
  for (const size_t edge : send_order_) require_same_selection(edges_[edge]);
  take_the_rest(unpack);
  arrivals()[step_ % 2].forget_strips();
  ++step_;
  phase_ = block ? Phase::kIdle : Phase::kTested;
  has_inboxes_ = !unpack;
  if (compression_) compression_->on_call(began, true);
  return true;
}

bool Halo::await_strips(bool block, std::optional<Meanwhile> meanwhile) {
  Waits& waits = group_.agent().waits();
  const WaitReason reason{Activity::kHalo, neighbours_, {topic_, step_ + 1}, number_};
  for (size_t departures = 0;;) {
    const halyard_condition condition = arrivals()[step_ % 2].awaiting(send_order_.size(), departures);
    const std::optional<Waits::Met> met = block ? await_counter(condition, reason, meanwhile)
                                                : waits.test_any({&condition, 1}, group_.abort_check(), reason);
    if (!met) return false;
    if (Arrivals::strips_in(met->value) == send_order_.size()) return true;
    check_departures();
    departures = Arrivals::departures_in(met->value);
  }
}

Waits::Met Halo::await_counter(const halyard_condition& condition, const WaitReason& reason,
                               std::optional<Meanwhile> meanwhile) {
  const auto abort_check = group_.abort_check();
  const auto wait = [&](Time until) {
    return group_.agent().waits().wait_any({&condition, 1}, abort_check, reason, until, /*are_librarys=*/true,
                                           meanwhile);
  };
  return wait_with_checks(wait, [&](Time began) { check_long_exchange(group_, steps(), began); });
}

void Halo::check_departures() {
  for (const size_t index : send_order_) {
    const Edge& edge = edges_[index];
    const uint64_t notice = peek_word(&edge.buffers.notes().departure, HALYARD_WORD_U64);
    if (notice == 0 || notice - 1 > step_) continue;
    group_.check();  // if a failure made the neighbour leave, report that instead
    if (const uint64_t mistaken = peek_word(&edge.buffers.notes().broken_by, HALYARD_WORD_U64)) {
      break_for_good(static_cast<Rank>(mistaken - 1));
      require_unbroken();
    }
    fail(
        HALYARD_MISMATCH,
        "rank {} has destroyed the halo object or called halyard_finalize after {} exchanges, and this rank is waiting "
        "in exchange {}; every member must make the same number",
        edge.rank, notice - 1, step_ + 1);
  }
}

bool Halo::is_behind() const { return arrivals()[(step_ + is_started()) % 2].has_any_strip(); }

// Another thread's exchanges are no part of the caller's steps, and may go on after them.
void Halo::require_no_member_ahead() const {
  if (started_by_.load(std::memory_order_relaxed) != std::this_thread::get_id() && !has_one_program_thread()) return;
  if (!is_behind()) return;
  fail(HALYARD_MISMATCH,
       "this rank has ended its steps after {} exchanges, and a halo neighbour has started another; every member must "
       "make the same number of steps before it leaves the checkpoint loop",
       step_ + is_started());
}

bool Halo::has_same_selection(const Edge& edge) const {
  return !edge.buffers.has_header() || header_of(edge.buffers.incoming(step_ % 2)).selection == selection_digest_;
}

void Halo::require_same_selection(const Edge& edge) {
  if (has_same_selection(edge)) return;
  break_for_good();
  fail(HALYARD_MISMATCH, "rank {} listed other fields than this rank in exchange {}; every member must list the same",
       edge.rank, step_ + 1);
}

// Takes one strip that has come while others have not, so that the last finds less left to do. Whatever is amiss with
// it is left until all have come. See journal/strips-as-they-come.md.
std::optional<Duration> Halo::take_early(std::optional<Unpack> unpack) try {
  const uint32_t fresh = arrivals()[step_ % 2].marks() & ~seen_early_;
  if (fresh == 0) return std::nullopt;
  sanitizer::acquire_from_other_processes();
  const Time began = now();
  const int index = std::countr_zero(fresh);
  seen_early_ |= 1U << index;
  if (has_same_selection(edges_[index])) {
    open_strip(index);
    while (edges_[index].intake.sections_taken < selection_.size() && take_section(index, unpack, false)) continue;
  }
  return now() - began;
} catch (...) {
  group_.state().break_after_own_error();
  throw;
}

// It goes section by section, and through the edges as they were listed. A grid's opposite faces share cache lines,
// which are then still in the cache for the second.
void Halo::take_the_rest(std::optional<Unpack> unpack) try {
  for (const size_t index : send_order_) open_strip(index);
  for (size_t taken = 0; taken < selection_.size(); ++taken)
    for (size_t index = 0; index < edges_.size(); ++index)
      if (edges_[index].rank != kNoRank && edges_[index].intake.sections_taken == taken)
        take_section(index, unpack, true);
  for (const size_t index : send_order_) edges_[index].intake = {};
  seen_early_ = 0;
} catch (...) {
  group_.state().break_after_own_error();
  throw;
}

void Halo::open_strip(size_t index) {
  // A seed must give the same damage in whatever order the strips come.
  const auto is_open = [](const Edge& each) { return each.intake.is_open; };
  if (compression_ && compression_->is_impaired() && std::ranges::none_of(edges_, is_open))
    for (const size_t each : send_order_)
      if (edges_[each].buffers.has_header()) compression_->impair(each);
  Edge& edge = edges_[index];
  if (std::exchange(edge.intake.is_open, true) || !compression_ || !edge.buffers.has_header()) return;
  edge.intake.is_compressed = compression_->open_strip(index, edge.buffers.incoming(step_ % 2));
}

// Gives the edge's next section to `unpack`, or else makes it the inbox. Returns false if it would have to be fetched.
bool Halo::take_section(size_t index, std::optional<Unpack> unpack, bool may_fetch) {
  Edge& edge = edges_[index];
  const uint32_t section = selection_[edge.intake.sections_taken];
  ByteSpan strip = edge.buffers.incoming(step_ % 2), contents = edge.buffers.received_section(strip, section);
  if (!contents.empty() && (edge.intake.is_compressed || descriptions_[index].sections[section].bits != 0)) {
    if (!unpack) strip = edge.program.place_to_expand();
    contents = unpack ? scratch_.span().first(contents.size()) : edge.buffers.received_section(strip, section);
    if (!expand(index, section, contents, may_fetch)) return false;
  }
  ++edge.intake.sections_taken;
  if (!unpack)
    edge.program.on_received(strip);
  else if (!contents.empty())
    (*unpack)(index, section, contents);
  return true;
}

// A section that cannot be expanded is read from the neighbour's outbox, which stays as it is until this member has
// started the next step.
bool Halo::expand(size_t index, size_t section, ByteSpan contents, bool may_fetch) {
  const Edge& edge = edges_[index];
  const Section& description = descriptions_[index].sections[section];
  if (!edge.intake.is_compressed) {
    deliver(description, edge.buffers.received_section(edge.buffers.incoming(step_ % 2), section), contents);
  } else if (!compression_->decode(index, section, contents)) {
    if (!may_fetch) return false;
    const Address original = edge.destination.outbox[step_ % 2] + edge.buffers.received_offset(section);
    group_.read_from(edge.rank, original, contents);
    deliver(description, contents, contents);
  }
  return true;
}

void Halo::unpack_inboxes(Unpack unpack) {
  has_inboxes_ = false;
  for (size_t index = 0; index < edges_.size(); ++index) {
    Edge& edge = edges_[index];
    const ByteView contents = edge.buffers.received_section(edge.program.inbox(Use::kAtOnce), 0);
    if (edge.rank != kNoRank && !contents.empty()) unpack(index, 0, contents);
  }
}

void Halo::quiet() {
  group_.check();
  group_.agent().completion().quiet(group_.context(), group_.abort_check());
}

void Halo::require_edge(size_t edge) const {
  if (edge >= edges_.size())
    fail(HALYARD_INVALID_ARGUMENT, "there is no edge {}: the halo object has {}", edge, edges_.size());
}

void Halo::break_for_good(Rank mistaken) {
  if (broken_by_ != kNoRank) return;
  broken_by_ = mistaken;
  announce_departure();
}

void Halo::require_unbroken() const {
  if (broken_by_ == kNoRank) [[likely]]
    return;
  fail(HALYARD_MISMATCH,
       "an exchange was refused or mismatched at rank {}, which has broken this grid or halo object for good; correct "
       "the call that failed first there",
       broken_by_);
}

void Halo::check() const {
  group_.check();
  require_unbroken();
}

void Halo::refuse_exchange(const char* message) {
  break_for_good();
  throw Error(HALYARD_INVALID_ARGUMENT, message);
}

void Halo::refuse(const std::string& message) const {
  check();  // if a failure upset the order of the calls, report that instead
  throw Error(HALYARD_INVALID_ARGUMENT, message);
}

}  // namespace halyard
