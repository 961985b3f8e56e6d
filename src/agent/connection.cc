#include "agent/connection.h"

#include "memory/words.h"

namespace halyard {
namespace {

constexpr Duration kAfterRefusal = 1ms;
constexpr Duration kAfterPostponement = 5ms;
constexpr Duration kAfterNoAnswer = 100ms;  // well before the kernel would repeat a lost SYN
constexpr Duration kLongestRedial = 400ms;
constexpr size_t kMaxDials = 4;
constexpr Duration kStuckTooLong = 40ms;
constexpr Duration kUselessTooLong = 2s;

Duration backed_off(Duration first, int setbacks) {
  return std::min(first * (1 << std::min(setbacks, 10)), kLongestRedial);
}

}  // namespace

Connection::Connection(const Shared& shared, Rank rank, const Card& card, size_t wanted_paths)
    : shared_(shared),
      rank_(rank),
      card_(card),
      wanted_paths_(wanted_paths),
      paths_(shared.quay, *this),
      link_(paths_, *this, shared.commons) {}

Ticket Connection::enter(StreamId stream, const Operation& operation, Time now) {
  if (!link_.in_flight()) owed_since_ = now;
  last_issued_ = now;
  return link_.issue(stream, operation, now);
}

Ticket Connection::issue(StreamId stream, const Operation& operation, Time now) {
  const Ticket ticket = enter(stream, operation, now);
  const bool small = operation.source.size() <= Outbox::kSmallPayload;
  if (small && paths_.count() != 0 && batching_.should_hold(now)) {
    held_since_ = std::min(held_since_, now);
    return ticket;
  }
  flush(now);
  batching_.on_sent(halyard::now());
  return ticket;
}

void Connection::load(StreamId stream, const Operation& operation, Time now) {
  paths_.holding_frames([&] { enter(stream, operation, now); });
}

void Connection::flush(Time now) {
  held_since_ = kNever;
  if (paths_.flush(link_, now) || paths_.count() == 0) service(now);
}

void Connection::hurry(StreamId stream, Time now) {
  link_.hurry(stream, now);
  service(now);
}

void Connection::on_path(const Hello& hello, Fd socket, bool tcp, Time now) {
  if (hello.from.rank == shared_.self) {
    --dialling_;
    dial_at_ = link_.recovery().all_stuck(now) && paths_.count() != 0 ? now + kStuckTooLong : now;
  }
  setbacks_ = 0;
  opening_ = false;
  const uint32_t order = uint32_t{hello.from.rank > hello.to.rank} << 16 | hello.ordinal;
  const uint64_t salt =
      (uint64_t{order} << 47) ^ (static_cast<uint64_t>(shared_.self) << 34) ^ (static_cast<uint64_t>(rank_) << 21);
  paths_.add(Path(std::move(socket), tcp, shared_.settings, salt, shared_.quay.depot), order, link_,
             !shared_.settings.impairment.any(), now);
  paths_.give_way(giving_way_);
}

void Connection::on_dial_failed(Time now) {
  --dialling_;
  dial_at_ = now + backed_off(kAfterRefusal, setbacks_);
}

void Connection::close_paths() {
  for (const PathId path : paths_.open()) paths_.close(path, link_);
}

void Connection::prune(Time now) {
  for (const PathId path : paths_.open()) {
    size_t better = 0;
    for (const PathId other : paths_.open())
      better += !link_.paths().is_suspect(other) && paths_.order(other) < paths_.order(path);
    const bool spare = better >= wanted_paths_ && paths_.last_used(path) < now - kUselessTooLong;
    if (spare || link_.paths().suspect_since(path) < now - kUselessTooLong) paths_.close(path, link_);
  }
}

void Connection::service(Time now) {
  if (holds_batch())
    now - held_since_ >= Batching::kLongestHold / 2 ? batching_.on_left_behind() : batching_.on_program_waits();
  held_since_ = kNever;
  if (std::exchange(owed_, link_.oldest()) != link_.oldest() || !link_.in_flight()) owed_since_ = now;
  do link_.service(now);
  while (paths_.flush(link_, now));
  wants_path_ = wants_path(now);
  if (wants_path_ && dial_at_ <= now) dial(now);
}

Time Connection::due() const {
  const Time batch = holds_batch() ? held_since_ + Batching::kLongestHold : kNever;
  return std::min(
      {link_.due(), shared_.settings.impairment.any() ? paths_.due() : kNever, batch, wants_path_ ? dial_at_ : kNever});
}

Time Connection::host_last_heard(Time now) const {
  Time latest{};
  for (const PathId path : paths_.open()) latest = std::max(latest, now - paths_.host_silence(path));
  return latest;
}

bool Connection::timing_out() const {
  for (const PathId path : paths_.open())
    if (paths_.timing_out(path)) return true;
  return false;
}

bool Connection::give_way(bool on) {
  if (std::exchange(giving_way_, on) == on) return false;
  paths_.give_way(on);
  return true;
}

// A closed path is replaced only when there is a use for it, so that either end may close idle ones.
bool Connection::wants_path(Time now) const {
  if (dialling_ >= kMaxDials) return false;
  if (paths_.count() == 0) return opening_ || link_.in_flight();
  const LossRecovery& recovery = link_.recovery();
  if (link_.in_flight() && ((recovery.jammed() && dialling_ == 0) || recovery.all_stuck(now - kStuckTooLong)))
    return true;
  return shared_.self < rank_ && paths_.count() + dialling_ < wanted_paths_ && now - last_used() < kUselessTooLong;
}

void Connection::dial(Time now) {
  switch (shared_.owner.dial(*this, dials_)) {
    case Dialled::kPostponed:
      // The shortage is ours, so the peer is not to blame for its silence.
      if (paths_.count() == 0 && dialling_ == 0) owed_since_ = now;
      dial_at_ = now + (paths_.count() == 0 ? kAfterPostponement : kLongestRedial);
      return;
    case Dialled::kRefused:
      dial_at_ = now + backed_off(kAfterRefusal, setbacks_);
      break;
    case Dialled::kStarted:
      dial_at_ = now + backed_off(kAfterNoAnswer, static_cast<int>(dialling_++));
      break;
  }
  ++dials_;
  ++setbacks_;
}

void Connection::on_ready(int descriptor, uint32_t events) {
  if (!link_.in_flight()) owed_since_ = shared_.turn_began;  // what is read may draw a reply
  paths_.on_ready(descriptor, events, link_, shared_.turn_began);
  shared_.owner.needs_service(*this);
}

void Connection::store(std::byte* to, ByteView from) { store_whole_words(to, from); }

uint64_t Connection::update(std::byte* word, const Header& header) {
  return update_word(word, header.width, static_cast<halyard_atomic_op>(header.op), header.operand, header.extra);
}

}  // namespace halyard
