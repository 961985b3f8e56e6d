#include "messages.h"

#include <algorithm>
#include <cstring>

namespace audit {
namespace {

constexpr halyard_context kDefault = nullptr;

// The barrier keeps the compiler from dropping stores to memory that is about to be freed.
void spoil(Bytes& source) {
  std::ranges::fill(source, 0xee);
  asm volatile("" : : "r"(source.data()) : "memory");
}

uint64_t stake(const Message& message) { return mix(message.key, 20); }

}  // namespace

Messages::Messages(const Team& team, Recorder& recorder, uint64_t key)
    : team_(team), recorder_(recorder), key_(key), pairs_(team.size()) {}

void Messages::step() {
  const std::vector<Message> messages = messages_of(mix(key_, step_), team_.size());
  for (const Message& message : messages)
    if (message.sender == team_.me) send(message);
  for (const Message& message : messages)
    if (message.form == Form::Relayed && message.relay == team_.me) relay(message);
  for (const Message& message : messages)
    if (message.receiver == team_.me) receive(message);
  must(halyard_quiet(team_.side));
  spoil_sources();
  ++step_;
}

void Messages::spoil_sources() {
  for (Bytes& source : kept_) spoil(source);
  kept_.clear();
}

void Messages::send(const Message& message) {
  Pair& pair = pairs_[message.receiver];
  const uint64_t released = team_.wait(team_.areas[message.receiver].released, HALYARD_GE, pair.sent);
  recorder_.expect(Promise::Once, released, pair.sent, "a sum of empty puts");
  count(message);
  recorder_.sent(message.promise(), digest(message.image()));
  transmit(message, team_.my_area().slots[pair.sent % 2]);
  ++pair.sent;
}

// The small operations that go with a message.
void Messages::count(const Message& message) {
  const int rank = team_.ranks[message.receiver];
  const uint64_t sent = pairs_[message.receiver].sent;
  uint64_t fetched = 0;
  if (mix(message.key, 21) % 8 == 0) {
    must(halyard_get(kDefault, &fetched, &team_.shared->receipts[team_.me], 8, rank));
    recorder_.expect(Promise::Release, fetched, sent, "a store made before a signal");
  }
  if (sent % 8 == 0) {
    must(halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, &team_.my_area().counter, 8, 8, 0, &fetched, rank));
    recorder_.expect(Promise::Once, fetched, sent, "a fetching add");
  }
  recorder_.sent(Promise::Once, stake(message));
  if (mix(message.key, 22) % 2 == 0)
    team_.signal(message.receiver, team_.shared->tally, stake(message), HALYARD_SIGNAL_ADD);
  else
    must(halyard_atomic_nbi(kDefault, HALYARD_ATOMIC_ADD, &team_.shared->tally, 8, stake(message), 0, nullptr, rank));
}

void Messages::transmit(const Message& message, Slot& slot) {
  if (message.form == Form::Pieces) return send_pieces(message, slot);
  if (message.form == Form::Fenced) return send_fenced(message, slot);
  const int rank = team_.ranks[message.receiver];
  uint8_t* target = slot.bytes + message.offset;
  Bytes& source = keep(noise(message.key, message.bytes));
  recorder_.count_put();
  if (message.form == Form::NonBlocking)
    return must(halyard_put_signal_nbi(team_.side, target, source.data(), message.bytes, &slot.signal, 1,
                                       HALYARD_SIGNAL_SET, rank));
  if (message.form == Form::Blocking) {
    must(halyard_put_signal(kDefault, target, source.data(), message.bytes, &slot.signal, 1, HALYARD_SIGNAL_SET, rank));
  } else if (message.form == Form::Strided) {
    const size_t b = message.block;
    const halyard_strides strides{b, {4, message.bytes / (8 * b)}, {2 * b, 8 * b}, {2 * b, 8 * b}};
    must(halyard_put_strided(kDefault, target, source.data(), &strides, &slot.signal, 1, HALYARD_SIGNAL_ADD, rank));
  } else {
    must(halyard_put_nbi(team_.side, target, source.data(), message.bytes, rank));
    must(message.key % 2 == 0 ? halyard_quiet(team_.side) : halyard_quiet_ranks(team_.side, &rank, 1));
    const uint64_t which_slot = pairs_[message.receiver].sent % 2;
    team_.signal(message.relay, team_.my_area().relay_request[message.receiver], 2 * (step_ + 1) + which_slot);
  }
  spoil(source);
}

void Messages::send_pieces(const Message& message, Slot& slot) {
  const Bytes& source = keep(message.image());
  for (int piece = 0; piece < message.pieces; ++piece) {
    const size_t start = message.start_of(piece), bytes = message.start_of(piece + 1) - start;
    const bool blocking = piece % 2 == 0;
    must((blocking ? halyard_put_signal : halyard_put_signal_nbi)(
        blocking ? kDefault : team_.side, slot.bytes + message.offset + start, source.data() + start, bytes,
        &slot.signal, uint64_t{1} << piece, HALYARD_SIGNAL_ADD, team_.ranks[message.receiver]));
    recorder_.count_put();
  }
}

void Messages::send_fenced(const Message& message, Slot& slot) {
  const int rank = team_.ranks[message.receiver];
  for (const uint64_t key : {~message.key, message.key}) {
    const Bytes& source = keep(noise(key, message.bytes));
    must(halyard_put_nbi(team_.side, slot.bytes + message.offset, source.data(), message.bytes, rank));
    must(halyard_fence(team_.side));
    recorder_.count_put();
  }
  if (message.key % 2 == 0)
    must(halyard_atomic_nbi(team_.side, HALYARD_ATOMIC_XOR, &slot.signal, 8, 1, 0, nullptr, rank));
  else
    must(halyard_put_signal(team_.side, nullptr, nullptr, 0, &slot.signal, 1, HALYARD_SIGNAL_SET, rank));
}

void Messages::relay(const Message& message) {
  const PeerArea& area = team_.areas[message.sender];
  const uint64_t relay_request = team_.wait(area.relay_request[message.receiver], HALYARD_GE, 2 * (step_ + 1));
  Bytes seen(message.bytes);
  must(halyard_get(kDefault, seen.data(), area.slots[relay_request % 2].bytes + message.offset, message.bytes,
                   team_.ranks[message.receiver]));
  recorder_.expect(Promise::Scope, digest(seen), digest(message.image()), "a third member's get after a quiet");
  team_.signal(message.receiver, team_.my_area().relay_done[message.sender], step_ + 1);
}

void Messages::receive(const Message& message) {
  Pair& pair = pairs_[message.sender];
  PeerArea& area = team_.areas[message.sender];
  Slot& slot = area.slots[pair.received % 2];
  const Bytes image = message.image();
  if (message.form == Form::Relayed) {
    team_.wait(team_.areas[message.relay].relay_done[message.sender], HALYARD_GE, step_ + 1);
  } else {
    for (uint64_t bits = 0; bits < message.full_signal();) {
      const uint64_t seen = team_.wait(slot.signal, HALYARD_NE, bits);
      recorder_.expect(Promise::Once, seen, (seen | bits) & message.full_signal(), "a signal's bits");
      check_pieces(message, image, slot, seen & ~bits);
      bits = seen;
    }
  }
  recorder_.got(message.promise(), digest(slot.bytes + message.offset, message.bytes), digest(image), "a message");
  std::memset(slot.bytes + message.offset, 0, message.bytes);
  __atomic_store_n(&slot.signal, 0, __ATOMIC_RELAXED);

  check_blank(area.slots[++pair.received % 2], pair.last_extent);
  pair.last_extent = message.offset + message.bytes;
  pair.next_step = step_ + 1;
  tally_ += stake(message);
  team_.shared->receipts[message.sender] = pair.received;
  team_.signal(message.sender, team_.my_area().released, 1, HALYARD_SIGNAL_ADD);
}

void Messages::check_pieces(const Message& message, const Bytes& image, const Slot& slot, uint64_t bits) {
  const uint8_t* landed = slot.bytes + message.offset;
  for (int piece = 0; piece < message.pieces; ++piece) {
    if ((bits >> piece & 1) == 0) continue;
    // From the end, since a copy that is still going on gets there last.
    const size_t start = message.start_of(piece);
    size_t end = message.start_of(piece + 1);
    while (end > start) {
      const size_t run = std::min<size_t>(end - start, 256);
      if (std::memcmp(landed + end - run, &image[end - run], run) != 0) break;
      end -= run;
    }
    recorder_.expect(message.promise(), end - start, 0, "bytes missing when their signal was seen");
  }
}

void Messages::check_blank(const Slot& slot, size_t extent) {
  static const Bytes blank(kSlotBytes);
  recorder_.expect(Promise::Once, peek(slot.signal), 0, "a signal that was wiped");
  recorder_.expect(Promise::Once, std::memcmp(slot.bytes, blank.data(), extent) != 0, 0, "bytes that were wiped");
}

void Messages::check_idle(int sender) {
  for (const Slot& slot : team_.areas[sender].slots) check_blank(slot, kSlotBytes);
  recorder_.got(Promise::Once, __atomic_exchange_n(&team_.shared->tally, 0, __ATOMIC_ACQ_REL), tally_, "a shared sum");
  tally_ = 0;
}

void Messages::check_in_flight(int sender) {
  const Pair& pair = pairs_[sender];
  const Slot& slot = team_.areas[sender].slots[pair.received % 2];
  const uint64_t bits = peek(slot.signal);
  for (uint64_t step = pair.next_step; bits != 0 && step <= step_ + 2 * kStepsPerPhase; ++step)
    for (const Message& message : messages_of(mix(key_, step), team_.size()))
      if (message.sender == sender && message.receiver == team_.me)
        return check_pieces(message, message.image(), slot, bits);
  recorder_.expect(Promise::Once, bits, 0, "a signal that nobody sent");
}

}  // namespace audit
