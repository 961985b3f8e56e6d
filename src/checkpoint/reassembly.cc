#include "checkpoint/reassembly.h"

#include <algorithm>
#include <map>

#include "base/digest.h"
#include "checkpoint/shard_exchange.h"

namespace halyard::checkpoint {
namespace {

// A whole snapshot is sent as the one shard of a code with no parity. In the table it has a column of its own.
constexpr int kWholeSnapshot = kMaxShards;

// Who holds the pieces of one missing state.
struct Holders {
  uint64_t needed = 0;                                     // the code's data shards; 0 if nobody holds any
  std::array<uint64_t, kMaxShards + 1> member_plus_one{};  // by column

  Member holder(int column) const { return static_cast<Member>(member_plus_one[column]) - 1; }
  // The columns whose pieces are to be sent. It is empty if there are too few.
  std::vector<int> chosen() const {
    if (holder(kWholeSnapshot) >= 0) return {kWholeSnapshot};
    std::vector<int> columns;
    for (int column = 0; column < kMaxShards && columns.size() < needed; ++column)
      if (holder(column) >= 0) columns.push_back(column);
    return columns.size() == needed ? columns : std::vector<int>();
  }
};

class Reassembly {
 public:
  Reassembly(Store& store, Session& session, Agreement& agreement, GenerationId id)
      : store_(store), session_(session), agreement_(agreement), id_(id), self_(session.group().members().self()) {}

  bool run(FindPart find_part);

 private:
  void find_missing();
  void collect_pieces(FindPart find_part);
  bool find_holders();
  std::vector<Shard> fetch();
  void decode(std::span<const Shard> shards);

  Holders* holders_of(Member owner);

  Store& store_;
  Session& session_;
  Agreement& agreement_;
  const GenerationId id_;
  const Member self_;
  std::vector<Member> missing_;                     // sorted
  std::vector<Holders> holders_;                    // for each of those
  std::map<std::pair<Member, int>, Shard> pieces_;  // those that this member can send, by owner and column
};

bool Reassembly::run(FindPart find_part) {
  find_missing();
  if (!missing_.empty()) {
    holders_.resize(missing_.size());
    agreement_.attempt([&] { collect_pieces(find_part); });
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
  const std::vector<bool> is_missing = agreement_.gather_flags(!store_.stable);
  for (Member member = 0; member < std::ssize(is_missing); ++member)
    if (is_missing[member]) missing_.push_back(member);
}

void Reassembly::collect_pieces(FindPart find_part) {
  const auto collect_held = [&](const Generation& part) {
    for (const Shard& shard : part.held)
      if (holders_of(shard.label.owner)) pieces_[{shard.label.owner, shard.label.index}] = shard;
  };
  if (store_.stable) collect_held(*store_.stable);
  for (const Member owner : missing_) {
    const std::shared_ptr<Generation> part = find_part(owner);
    if (!part) continue;
    collect_held(*part);
    Shard& whole = pieces_[{owner, kWholeSnapshot}] = {{part->label, owner, 0}, part->snapshot};
    whole.label.state.code = {};
  }
}

bool Reassembly::find_holders() {
  for (const auto& [key, shard] : pieces_) {
    Holders& holders = *holders_of(key.first);
    holders.member_plus_one[key.second] = self_ + 1;
    if (key.second != kWholeSnapshot) holders.needed = shard.label.state.code.data;
  }
  const std::span<uint64_t> first_row = Messenger::words_of(holders_.front());
  agreement_.maximum_of_each({first_row.data(), first_row.size() * holders_.size()});
  return std::ranges::none_of(holders_, [](const Holders& holders) { return holders.chosen().empty(); });
}

// Both ends take the pieces of one state in the order of their columns.
std::vector<Shard> Reassembly::fetch() {
  std::vector<OutgoingShard> outgoing;
  std::vector<Shard> found_here;  // a shard of this member's own state, from another member's file
  for (const auto& [key, shard] : pieces_) {
    const Holders& holders = *holders_of(key.first);
    if (holders.holder(key.second) != self_ || std::ranges::count(holders.chosen(), key.second) == 0) continue;
    if (key.first == self_)
      found_here.push_back(shard);
    else
      outgoing.push_back({key.first, shard.label, shard.data.bytes().first(shard.label.state.shard_bytes())});
  }
  std::vector<Member> senders;
  if (const Holders* const mine = holders_of(self_))
    for (const int column : mine->chosen())
      if (mine->holder(column) != self_) senders.push_back(mine->holder(column));
  try {
    const Group::UseGuard use(session_.group());
    Messenger messenger(session_, true);
    std::vector<Shard> shards = exchange_shards(messenger, outgoing, senders, store_.receive_pool);
    shards.insert(shards.end(), found_here.begin(), found_here.end());
    return shards;
  } catch (const std::exception&) {
    session_.fail(current_error());
    throw;
  }
}

void Reassembly::decode(std::span<const Shard> shards) {
  const Label& label = shards.front().label.state;
  store_.memory.require_fit(label.bytes, label.layout);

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

bool reassemble(Store& store, Session& session, Agreement& agreement, GenerationId id, FindPart find_part) {
  return Reassembly(store, session, agreement, id).run(find_part);
}

}  // namespace halyard::checkpoint
