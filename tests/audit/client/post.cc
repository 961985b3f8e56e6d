#include "post.h"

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

uint64_t stake(const Letter& letter) { return mix(letter.key, 20); }

}  // namespace

Post::Post(const Team& team, Ledger& ledger, uint64_t key)
    : team_(team), ledger_(ledger), key_(key), pairs_(team.size()) {}

void Post::step() {
  const std::vector<Letter> letters = letters_of(mix(key_, step_), team_.size());
  for (const Letter& letter : letters)
    if (letter.sender == team_.me) send(letter);
  for (const Letter& letter : letters)
    if (letter.form == Form::Witnessed && letter.witness == team_.me) witness(letter);
  for (const Letter& letter : letters)
    if (letter.receiver == team_.me) receive(letter);
  must(halyard_quiet(team_.side));
  spoil_sources();
  ++step_;
}

void Post::spoil_sources() {
  for (Bytes& source : kept_) spoil(source);
  kept_.clear();
}

void Post::send(const Letter& letter) {
  Pair& pair = pairs_[letter.receiver];
  const uint64_t released = team_.wait(team_.desks[letter.receiver].released, HALYARD_GE, pair.sent);
  ledger_.expect(Promise::Once, released, pair.sent, "a sum of empty puts");
  count(letter);
  ledger_.sent(letter.promise(), digest(letter.image()));
  transmit(letter, team_.my_desk().slots[pair.sent % 2]);
  ++pair.sent;
}

// The small operations that go with a letter.
void Post::count(const Letter& letter) {
  const int rank = team_.ranks[letter.receiver];
  const uint64_t sent = pairs_[letter.receiver].sent;
  uint64_t fetched = 0;
  if (mix(letter.key, 21) % 8 == 0) {
    must(halyard_get(kDefault, &fetched, &team_.commons->receipts[team_.me], 8, rank));
    ledger_.expect(Promise::Release, fetched, sent, "a store made before a signal");
  }
  if (sent % 8 == 0) {
    must(halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, &team_.my_desk().counter, 8, 8, 0, &fetched, rank));
    ledger_.expect(Promise::Once, fetched, sent, "a fetching add");
  }
  ledger_.sent(Promise::Once, stake(letter));
  if (mix(letter.key, 22) % 2 == 0)
    team_.signal(letter.receiver, team_.commons->tally, stake(letter), HALYARD_SIGNAL_ADD);
  else
    must(halyard_atomic_nbi(kDefault, HALYARD_ATOMIC_ADD, &team_.commons->tally, 8, stake(letter), 0, nullptr, rank));
}

void Post::transmit(const Letter& letter, Slot& slot) {
  if (letter.form == Form::Pieces) return send_pieces(letter, slot);
  if (letter.form == Form::Fenced) return send_fenced(letter, slot);
  const int rank = team_.ranks[letter.receiver];
  uint8_t* target = slot.bytes + letter.offset;
  Bytes& source = keep(noise(letter.key, letter.bytes));
  ledger_.count_put();
  if (letter.form == Form::NonBlocking)
    return must(halyard_put_signal_nbi(team_.side, target, source.data(), letter.bytes, &slot.signal, 1,
                                       HALYARD_SIGNAL_SET, rank));
  if (letter.form == Form::Blocking) {
    must(halyard_put_signal(kDefault, target, source.data(), letter.bytes, &slot.signal, 1, HALYARD_SIGNAL_SET, rank));
  } else if (letter.form == Form::Strided) {
    const size_t b = letter.block;
    const halyard_strides strides{b, {4, letter.bytes / (8 * b)}, {2 * b, 8 * b}, {2 * b, 8 * b}};
    must(halyard_put_strided(kDefault, target, source.data(), &strides, &slot.signal, 1, HALYARD_SIGNAL_ADD, rank));
  } else {
    must(halyard_put_nbi(team_.side, target, source.data(), letter.bytes, rank));
    must(letter.key % 2 == 0 ? halyard_quiet(team_.side) : halyard_quiet_ranks(team_.side, &rank, 1));
    const uint64_t which_slot = pairs_[letter.receiver].sent % 2;
    team_.signal(letter.witness, team_.my_desk().summons[letter.receiver], 2 * (step_ + 1) + which_slot);
  }
  spoil(source);
}

void Post::send_pieces(const Letter& letter, Slot& slot) {
  const Bytes& source = keep(letter.image());
  for (int piece = 0; piece < letter.pieces; ++piece) {
    const size_t start = letter.start_of(piece), bytes = letter.start_of(piece + 1) - start;
    const bool blocking = piece % 2 == 0;
    must((blocking ? halyard_put_signal : halyard_put_signal_nbi)(
        blocking ? kDefault : team_.side, slot.bytes + letter.offset + start, source.data() + start, bytes,
        &slot.signal, uint64_t{1} << piece, HALYARD_SIGNAL_ADD, team_.ranks[letter.receiver]));
    ledger_.count_put();
  }
}

void Post::send_fenced(const Letter& letter, Slot& slot) {
  const int rank = team_.ranks[letter.receiver];
  for (const uint64_t key : {~letter.key, letter.key}) {
    const Bytes& source = keep(noise(key, letter.bytes));
    must(halyard_put_nbi(team_.side, slot.bytes + letter.offset, source.data(), letter.bytes, rank));
    must(halyard_fence(team_.side));
    ledger_.count_put();
  }
  if (letter.key % 2 == 0)
    must(halyard_atomic_nbi(team_.side, HALYARD_ATOMIC_XOR, &slot.signal, 8, 1, 0, nullptr, rank));
  else
    must(halyard_put_signal(team_.side, nullptr, nullptr, 0, &slot.signal, 1, HALYARD_SIGNAL_SET, rank));
}

void Post::witness(const Letter& letter) {
  const Desk& desk = team_.desks[letter.sender];
  const uint64_t summons = team_.wait(desk.summons[letter.receiver], HALYARD_GE, 2 * (step_ + 1));
  Bytes seen(letter.bytes);
  must(halyard_get(kDefault, seen.data(), desk.slots[summons % 2].bytes + letter.offset, letter.bytes,
                   team_.ranks[letter.receiver]));
  ledger_.expect(Promise::Scope, digest(seen), digest(letter.image()), "a third member's get after a quiet");
  team_.signal(letter.receiver, team_.my_desk().testimony[letter.sender], step_ + 1);
}

void Post::receive(const Letter& letter) {
  Pair& pair = pairs_[letter.sender];
  Desk& desk = team_.desks[letter.sender];
  Slot& slot = desk.slots[pair.received % 2];
  const Bytes image = letter.image();
  if (letter.form == Form::Witnessed) {
    team_.wait(team_.desks[letter.witness].testimony[letter.sender], HALYARD_GE, step_ + 1);
  } else {
    for (uint64_t bits = 0; bits < letter.full_signal();) {
      const uint64_t seen = team_.wait(slot.signal, HALYARD_NE, bits);
      ledger_.expect(Promise::Once, seen, (seen | bits) & letter.full_signal(), "a signal's bits");
      check_pieces(letter, image, slot, seen & ~bits);
      bits = seen;
    }
  }
  ledger_.got(letter.promise(), digest(slot.bytes + letter.offset, letter.bytes), digest(image), "a letter");
  std::memset(slot.bytes + letter.offset, 0, letter.bytes);
  __atomic_store_n(&slot.signal, 0, __ATOMIC_RELAXED);

  check_blank(desk.slots[++pair.received % 2], pair.last_extent);
  pair.last_extent = letter.offset + letter.bytes;
  pair.next_step = step_ + 1;
  tally_ += stake(letter);
  team_.commons->receipts[letter.sender] = pair.received;
  team_.signal(letter.sender, team_.my_desk().released, 1, HALYARD_SIGNAL_ADD);
}

void Post::check_pieces(const Letter& letter, const Bytes& image, const Slot& slot, uint64_t bits) {
  const uint8_t* landed = slot.bytes + letter.offset;
  for (int piece = 0; piece < letter.pieces; ++piece) {
    if ((bits >> piece & 1) == 0) continue;
    // From the end, since a copy that is still going on gets there last.
    const size_t start = letter.start_of(piece);
    size_t end = letter.start_of(piece + 1);
    while (end > start) {
      const size_t run = std::min<size_t>(end - start, 256);
      if (std::memcmp(landed + end - run, &image[end - run], run) != 0) break;
      end -= run;
    }
    ledger_.expect(letter.promise(), end - start, 0, "bytes missing when their signal was seen");
  }
}

void Post::check_blank(const Slot& slot, size_t extent) {
  static const Bytes blank(kSlotBytes);
  ledger_.expect(Promise::Once, peek(slot.signal), 0, "a signal that was wiped");
  ledger_.expect(Promise::Once, std::memcmp(slot.bytes, blank.data(), extent) != 0, 0, "bytes that were wiped");
}

void Post::check_idle(int sender) {
  for (const Slot& slot : team_.desks[sender].slots) check_blank(slot, kSlotBytes);
  ledger_.got(Promise::Once, __atomic_exchange_n(&team_.commons->tally, 0, __ATOMIC_ACQ_REL), tally_, "a shared sum");
  tally_ = 0;
}

void Post::check_in_flight(int sender) {
  const Pair& pair = pairs_[sender];
  const Slot& slot = team_.desks[sender].slots[pair.received % 2];
  const uint64_t bits = peek(slot.signal);
  for (uint64_t step = pair.next_step; bits != 0 && step <= step_ + 2 * kStepsPerChapter; ++step)
    for (const Letter& letter : letters_of(mix(key_, step), team_.size()))
      if (letter.sender == sender && letter.receiver == team_.me)
        return check_pieces(letter, letter.image(), slot, bits);
  ledger_.expect(Promise::Once, bits, 0, "a signal that nobody sent");
}

}  // namespace audit
