#include "launcher/store/fetch.h"

#include <set>

namespace halyard::launcher::store {
namespace {

int count_sources(const auto& sources, int data) {
  return static_cast<int>(std::ranges::count(sources, data, [](const auto& each) -> int { return each.first.data; }));
}

}  // namespace

void Fetch::search(const record::Saved& saved) {
  constexpr size_t kMostHostsAsked = 128;
  const record::Catalog& catalog = context_.catalog();
  std::set<Token> hosts{context_.config.self};
  if (const auto next = saved.sources.upper_bound(part_.rank); next != saved.sources.begin())
    hosts.insert(std::prev(next)->second.begin(), std::prev(next)->second.end());
  for (const record::Serial layout : {saved.layout, catalog.of(part_.checkpoint.world).current_layout()})
    if (layout != record::kNoSerial)
      for (const record::Holder& holder : catalog.holders(saved.checkpoint, layout, part_.rank))
        hosts.insert(holder.host);
  const bool is_overdue = context_.now - began_at_ >= kFirstRetry;
  // A newcomer may be a holder's machine that has started again, with its disk.
  if (saved.layout != record::kNoSerial && is_overdue) {
    const record::Ring& ring = catalog.ring_of(part_.checkpoint.world, saved.layout);
    const std::set<Token> known(ring.begin(), ring.end());
    for (const auto& [host, member] : context_.record->members)
      if (hosts.size() < kMostHostsAsked && !known.contains(host)) hosts.insert(host);
  }
  // The record names only enough of the disks that have an earlier job's part. If those are silent, any may have
  // shards.
  if (saved.layout == record::kNoSerial && context_.now - progress_at_ >= context_.config.timeout / 8) {
    const auto& members = context_.record->members;
    for (size_t left = std::min(members.size(), kMostHostsAsked); left > 0; --left) {
      const auto next = members.upper_bound(searched_up_to_);
      hosts.insert(searched_up_to_ = (next == members.end() ? members.begin() : next)->first);
    }
  }
  for (const auto& [shard, source] : sources_) hosts.insert(source.host);
  for (const Token host : hosts) {
    if (!context_.record->member(host)) continue;
    context_.send(host, Search{part_});
    if (is_overdue && !has_sources_for(data_) && !searched_.contains(host)) searched_[host] = links_.ask(host, {});
  }
  searched_at_ = context_.now;
}

void Fetch::handle(Token from, const Offer& offer) {
  if (!blob_ && sources_.empty()) {
    label_ = offer.label;
    label_.shard = kWhole;
  }
  if (offer.label.checksum != label_.checksum) return;
  const Shard shard = offer.label.shard;
  if (const auto known = sources_.find(shard);
      known != sources_.end() && known->second.host != from && links_.unanswered_for(from) <= kLongestRetry) {
    if (known->second.is_silent || merit_of(from) > merit_of(known->second.host)) forget_source(shard);
  }
  Source& source = sources_.try_emplace(shard, Source{from}).first->second;
  if (source.host == from) source.offered_at = context_.now;
}

// Hosts with notice have little time, so none is asked for what another could send as well.
int Fetch::merit_of(Token host) const {
  const record::Member* member = context_.record->member(host);
  if (member && member->leaving != record::Member::Leaving::kNotice) return 2;
  const record::Saved* saved = context_.saved(part_.checkpoint);
  if (!saved || saved->layout == record::kNoSerial) return 0;
  return context_.catalog().holders(saved->checkpoint, saved->layout, part_.rank).front().host == host ? 1 : 0;
}

void Fetch::handle(Token from, Blocks& blocks) {
  const Shard shard = blocks.id.shard;
  if (!blocks.bytes) return forget_source(shard);
  const auto batch = batches_.find(blocks.first);
  if (shard.data != data_ || batch == batches_.end()) return;
  // It may have been asked for when batches had another size.
  const auto bytes_before = [&](uint64_t stripe) { return shard_bytes(label_.part_bytes, shard, stripe); };
  if (blocks.bytes->size() != bytes_before(blocks.first + stripes_in_batch_) - bytes_before(blocks.first)) return;
  batch->second[shard] = {from, blocks.number, std::move(blocks.bytes)};
  progress_at_ = context_.now;
  search_at_ = context_.now + patience_;
  try {
    decode_batches();
  } catch (const std::exception& error) {
    blob_.reset();
    batches_.clear();
    sources_.clear();
    search_at_ = context_.now + kLongestRetry;
    error_ = fmt::format("{} cannot hold rank {}'s part: {}", context_.name_of(context_.config.self), part_.rank,
                         error.what());
  }
}

void Fetch::decode_batches() {
  for (; !batches_.empty(); batches_.erase(batches_.begin())) {
    auto& [stripe, batch] = *batches_.begin();
    if (std::ranges::count_if(batch, [](const auto& each) { return each.second.bytes.has_value(); }) < data_) return;
    std::vector<ShardBlocks> shards;
    for (auto& [shard, asked] : batch)
      if (asked.bytes && std::ssize(shards) < data_) shards.push_back({shard, std::move(*asked.bytes)});
    const uint64_t first = stripe * data_;
    const uint64_t end = std::min(first + stripes_in_batch_ * data_, label_.blocks());
    const Bytes bytes = decode_stripes(std::move(shards), label_.bytes(end) - label_.bytes(first));
    if (!blob_) blob_ = holdings_.allocate(label_);
    const uint64_t had = blob_->blocks();
    if (!holdings_.append(blob_, ByteView(bytes).subspan((had - first) * kBlockBytes), end - had))
      return batches_.clear();
    if (blob_->is_complete()) holdings_.keep(blob_);
    error_.clear();
  }
}

void Fetch::forget_source(Shard shard) {
  sources_.erase(shard);
  for (auto& [stripe, batch] : batches_)
    if (const auto asked = batch.find(shard); asked != batch.end() && !asked->second.bytes) batch.erase(asked);
}

// A source that offers the part again is only slow, unless it has sent nothing for long. None is given up while the
// others would not do, since its answers may be on their way. It yields to the next offer of the same shard.
void Fetch::forget_silent_sources() {
  std::map<Shard, Source> others;
  for (auto& [shard, source] : sources_) {
    const Duration silence = links_.unanswered_for(source.host);
    source.is_silent =
        (source.offered_at < searched_at_ && silence > 2 * kLongestRetry) || silence > context_.config.timeout / 2;
    if (!source.is_silent) others.emplace(shard, source);
  }
  const auto suffices = [&](const auto& each) { return count_sources(others, each.first.data) >= each.first.data; };
  if (std::ranges::none_of(others, suffices)) return;
  for (const auto& [shard, source] : std::map(sources_))
    if (!others.contains(shard)) forget_source(shard);
}

void Fetch::forget_lost_questions() {
  for (auto& [stripe, batch] : batches_)
    std::erase_if(batch, [&](const auto& each) {
      return !each.second.bytes && !links_.is_pending(each.second.host, each.second.number);
    });
}

// Other hosts' progress does not count, or a part that is lost would be awaited for as long as any is busy.
void Fetch::note_progress_of_hosts() {
  const auto note = [&](Token host) { progress_at_ = std::max(progress_at_, links_.progress_at(host)); };
  for (const auto& [host, number] : searched_)
    if (links_.is_pending(host, number)) note(host);
  if (!has_sources_for(data_)) return;
  for (const auto& [shard, source] : sources_)
    if (shard.data == data_) note(source.host);
}

void Fetch::review() {
  for (const auto& [shard, source] : std::map(sources_))
    if (const record::Member* member = context_.record->member(source.host); !member || member->silent)
      forget_source(shard);
  if (!has_sources_for(data_)) search_at_ = std::min(search_at_, context_.now + kFirstRetry);
}

Time Fetch::poll() {
  const record::Saved* saved = context_.saved(part_.checkpoint);
  if (!saved) return kNever;
  // The holdings have already found the finished part damaged.
  if (blob_ && blob_->is_complete()) blob_.reset();
  if (context_.now >= search_at_) {
    if (search_at_ != kLongAgo) patience_ = std::min(2 * patience_, kLongestRetry);
    search_at_ = context_.now + patience_;
    forget_silent_sources();
    search(*saved);
  }
  for (int data = 1; data <= record::kMostDataShards && !has_sources_for(data_); ++data) {
    if (!has_sources_for(data)) continue;
    data_ = data;
    batches_.clear();
  }
  forget_lost_questions();
  if (has_sources_for(data_)) ask_for_blocks();
  note_progress_of_hosts();
  return search_at_;
}

bool Fetch::has_sources_for(int data) const { return count_sources(sources_, data) >= data; }

void Fetch::size_batches() {
  uint64_t most = kMostBlocksInMessage;
  for (const auto& [shard, source] : sources_)
    if (shard.data == data_) most = std::min(most, context_.damage.most_blocks(source.host, context_.now));
  const uint64_t stripes = std::clamp<uint64_t>(context_.config.window / (2 * kBlockBytes * data_), 1, most);
  if (std::exchange(stripes_in_batch_, stripes) != stripes) batches_.clear();
}

void Fetch::ask_for_blocks() {
  size_batches();
  const uint64_t each = stripes_in_batch_;
  const uint64_t first = (blob_ ? blob_->blocks() : 0) / data_ / each * each;
  const uint64_t ahead = std::max<uint64_t>(context_.config.window / (kBlockBytes * data_), 1);
  const uint64_t stripes = stripes_of(label_.part_bytes, data_);
  // A source that was given up comes back with its next offer, and must not take the place of one that delivers.
  std::multimap<bool, std::pair<Shard, Token>> by_lateness;
  for (const auto& [shard, source] : sources_)
    if (shard.data == data_)
      by_lateness.emplace(links_.unanswered_for(source.host) > kLongestRetry, std::pair(shard, source.host));
  by_lateness.erase(std::next(by_lateness.begin(), data_), by_lateness.end());
  for (uint64_t stripe = first; stripe < std::min(first + ahead, stripes); stripe += each) {
    Batch& batch = batches_[stripe];
    const auto count = static_cast<uint32_t>(std::min(each, stripes - stripe));
    for (const auto& [is_late, source] : by_lateness) {
      const auto [shard, host] = source;
      if (std::ssize(batch) < data_ && !batch.contains(shard) && links_.has_room_for_read(host))
        batch[shard] = {host, links_.ask(host, {{part_, shard}, stripe, count})};
    }
  }
}

}  // namespace halyard::launcher::store
