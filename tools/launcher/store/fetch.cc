#include "launcher/store/fetch.h"

#include <set>

namespace halyard::launcher::store {

void Fetch::search(const record::Saved& saved) {
  constexpr size_t kMostHostsAsked = 128;
  const record::Catalog& catalog = context_.catalog();
  std::set<Token> hosts{context_.config.self};
  if (const auto found = saved.sources.find(part_.rank); found != saved.sources.end())
    hosts.insert(found->second.begin(), found->second.end());
  for (const record::Serial layout : {saved.layout, catalog.shelf(part_.checkpoint.world).current_layout()})
    if (layout != record::kNoSerial)
      for (const record::Holder& holder : catalog.holders(saved.checkpoint, layout, part_.rank))
        hosts.insert(holder.host);
  // A newcomer may be a holder's machine that has started again, with its disk.
  if (saved.layout != record::kNoSerial && context_.now - progress_at_ >= kFirstRetry) {
    const record::Ring& ring = catalog.ring_of(part_.checkpoint.world, saved.layout);
    const std::set<Token> known(ring.begin(), ring.end());
    for (const auto& [host, member] : context_.record->members)
      if (hosts.size() < kMostHostsAsked && !known.contains(host)) hosts.insert(host);
  }
  for (const Token host : hosts)
    if (context_.record->member(host)) context_.send(host, Search{part_});
}

void Fetch::handle(Token from, const Offer& offer) {
  if (!blob_ && sources_.empty()) {
    label_ = offer.label;
    label_.shard = kWhole;
  }
  if (offer.label.checksum == label_.checksum) sources_.emplace(offer.label.shard, from);
}

void Fetch::handle(Token /*from*/, Blocks& blocks) {
  const Shard shard = blocks.id.shard;
  if (!blocks.bytes) return forget_source(shard);
  const auto batch = batches_.find(blocks.first);
  if (shard.data != data_ || batch == batches_.end()) return;
  batch->second[shard] = std::move(blocks.bytes);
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
    if (std::ranges::count_if(batch, [](const auto& each) { return each.second.has_value(); }) < data_) return;
    std::vector<ShardBlocks> shards;
    for (auto& [shard, bytes] : batch)
      if (bytes && std::ssize(shards) < data_) shards.push_back({shard, std::move(*bytes)});
    const uint64_t first = stripe * data_;
    const uint64_t end = std::min(first + stripes_in_batch() * data_, label_.blocks());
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
    if (const auto asked = batch.find(shard); asked != batch.end() && !asked->second) batch.erase(asked);
}

void Fetch::forget_silent_sources() {
  std::set<Shard> silent;
  for (const auto& [stripe, batch] : batches_)
    for (const auto& [shard, bytes] : batch)
      if (!bytes) silent.insert(shard);
  for (const Shard shard : silent) forget_source(shard);
}

void Fetch::review() {
  for (const auto& [shard, host] : std::map(sources_))
    if (!context_.record->member(host)) forget_source(shard);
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
  if (has_sources_for(data_)) ask_for_blocks();
  return search_at_;
}

bool Fetch::has_sources_for(int data) const {
  return std::ranges::count(sources_, data, [](const auto& each) -> int { return each.first.data; }) >= data;
}

uint64_t Fetch::stripes_in_batch() const {
  return std::clamp<uint64_t>(context_.config.window / (2 * kBlockBytes * data_), 1, kMostBlocksInMessage);
}

void Fetch::ask_for_blocks() {
  const uint64_t each = stripes_in_batch();
  const uint64_t first = (blob_ ? blob_->blocks() : 0) / data_ / each * each;
  const uint64_t ahead = std::max<uint64_t>(context_.config.window / (kBlockBytes * data_), 1);
  for (uint64_t stripe = first; stripe < std::min(first + ahead, stripes_of(label_.part_bytes, data_));
       stripe += each) {
    Batch& batch = batches_[stripe];
    for (const auto& [shard, host] : sources_)
      if (shard.data == data_ && std::ssize(batch) < data_ && batch.try_emplace(shard).second)
        context_.send(host, ReadBlocks{{part_, shard}, stripe, static_cast<uint32_t>(each)});
  }
}

}  // namespace halyard::launcher::store
