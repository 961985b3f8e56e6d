#include "checkpoint/reassembly.h"

#include <algorithm>

#include "base/digest.h"
#include "checkpoint/shard_exchange.h"

namespace halyard::checkpoint {
namespace {

// Who holds the shards of one missing state.
struct Holders {
  uint64_t needed = 0;                                 // the code's data shards; 0 if nobody holds any
  std::array<uint64_t, kMaxShards> member_plus_one{};  // by shard

  // The members that are to send theirs. It is empty if there are too few.
  std::vector<Member> senders() const {
    std::vector<Member> members;
    for (const uint64_t holder : member_plus_one)
      if (holder != 0 && members.size() < needed) members.push_back(static_cast<Member>(holder - 1));
    return members.size() == needed ? members : std::vector<Member>();
  }
};

class Reassembly {
 public:
  Reassembly(Store& store, Session& session, Agreement& agreement, GenerationId id)
      : store_(store), session_(session), agreement_(agreement), id_(id), self_(session.group().members().self()) {}

  bool run();

 private:
  void find_missing();
  bool find_holders();
  std::vector<Shard> fetch();
  void decode(std::span<const Shard> shards);

  std::span<const Shard> held() const { return store_.stable ? store_.stable->held : std::span<const Shard>(); }
  Holders* holders_of(Member owner);

  Store& store_;
  Session& session_;
  Agreement& agreement_;
  const GenerationId id_;
  const Member self_;
  std::vector<Member> missing_;   // sorted
  std::vector<Holders> holders_;  // for each of those
};

bool Reassembly::run() {
  find_missing();
  if (!missing_.empty()) {
    if (!find_holders()) return false;
    const std::vector<Shard> shards = fetch();
    if (!shards.empty()) agreement_.attempt([&] { decode(shards); });
  }
  struct {
    uint64_t is_missing;
    Unanimous step;
  } result{!store_.stable, Unanimous(store_.stable ? store_.stable->label.step : 0)};
  agreement_.maximum(result);
  return !result.is_missing && result.step.holds();
}

void Reassembly::find_missing() {
  const Member members = session_.group().members().size();
  std::vector<uint64_t> bitmap((members + 63) / 64);
  if (!store_.stable) bitmap[self_ / 64] = uint64_t{1} << self_ % 64;
  agreement_.merge_bits(bitmap);
  for (Member member = 0; member < members; ++member)
    if (bitmap[member / 64] >> member % 64 & 1) missing_.push_back(member);
}

bool Reassembly::find_holders() {
  if (std::ssize(missing_) == session_.group().members().size()) return false;
  holders_.resize(missing_.size());
  for (const Shard& shard : held()) {
    if (Holders* holders = holders_of(shard.label.owner)) {
      holders->needed = shard.label.state.code.data;
      holders->member_plus_one[shard.label.index] = self_ + 1;
    }
  }
  const std::span<uint64_t> first_row = Messenger::words_of(holders_.front());
  agreement_.maximum_of_each({first_row.data(), first_row.size() * holders_.size()});
  return std::ranges::none_of(holders_, [](const Holders& holders) { return holders.senders().empty(); });
}

std::vector<Shard> Reassembly::fetch() {
  std::vector<OutgoingShard> outgoing;
  for (const Shard& shard : held())
    if (const Holders* holders = holders_of(shard.label.owner);
        holders && std::ranges::count(holders->senders(), self_))
      outgoing.push_back({shard.label.owner, shard.label, shard.data.bytes()});
  const Holders* const mine = holders_of(self_);
  try {
    const Group::UseGuard use(session_.group());
    Messenger messenger(session_, true);
    return exchange_shards(messenger, outgoing, mine ? mine->senders() : std::vector<Member>(), store_.landing_pool);
  } catch (const std::exception&) {
    session_.fail(current_error());
    throw;
  }
}

void Reassembly::decode(std::span<const Shard> shards) {
  const Label& label = shards.front().label.state;
  const std::string& layout = store_.memory.layout();
  if (label.bytes != store_.memory.bytes() || label.layout != digest(std::as_bytes(std::span(layout))))
    fail(HALYARD_MISMATCH, "the checkpoint holds {} bytes of other memory than this member keeps, which is {}",
         label.bytes, layout);

  std::vector<ErasureCode::Piece> pieces;
  for (const Shard& shard : shards) {
    const bool is_same_state = std::ranges::equal(bytes_of(shard.label.state), bytes_of(label));
    if (!is_same_state || label.id != id_ || shard.label.owner != self_) return;
    pieces.push_back({shard.label.index, shard.data.bytes()});
  }
  auto generation = std::make_shared<Generation>(Generation::with_snapshot(label, store_.private_pool));
  label.code.decode(pieces, generation->snapshot.bytes());
  generation->is_complete = true;
  if (digest(generation->state()) == label.checksum) store_.stable = std::move(generation);
}

Holders* Reassembly::holders_of(Member owner) {
  const auto found = std::ranges::lower_bound(missing_, owner);
  return found != missing_.end() && *found == owner ? &holders_[found - missing_.begin()] : nullptr;
}

}  // namespace

bool reassemble(Store& store, Session& session, Agreement& agreement, GenerationId id) {
  return Reassembly(store, session, agreement, id).run();
}

}  // namespace halyard::checkpoint
