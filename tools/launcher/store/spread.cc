#include "launcher/store/spread.h"

namespace halyard::launcher::store {

Spread::Spread(Context& context, Links& links, std::shared_ptr<const Blob> part, record::Serial layout, bool is_new,
               const Blob* base)
    : context_(context), links_(links), part_(std::move(part)), layout_(layout) {
  if (base) {
    base_ = base->label().checkpoint.id.stamp;
    base_digests_ = base->digests();
    base_bytes_ = base->label().part_bytes;
  }
  for (const record::Holder& holder : context.catalog().holders(label().checkpoint, layout, label().rank)) {
    const bool may_send = is_new && holder.host != context.config.self;
    transfers_.push_back({.holder = holder,
                          .blocks = stripes_of(label().part_bytes, holder.shard.data),
                          .may_send = may_send,
                          .progress_at = context.now,
                          .ask_at = context.now + (may_send ? kFirstRetry : 0s),
                          .asked_at = context.now});
  }
}

Spread::~Spread() {
  for (const Transfer& transfer : transfers_)
    for (const auto& [end, cost] : transfer.in_flight) links_.remove_piece(transfer.holder.host, cost);
}

bool Spread::is_done() const {
  return std::ranges::all_of(transfers_, [](const Transfer& each) { return each.acknowledged == each.blocks; });
}

void Spread::handle(Token from, const Acknowledgement& acknowledgement) {
  const auto found = std::ranges::find(transfers_, record::Holder{from, acknowledgement.id.shard}, &Transfer::holder);
  if (acknowledgement.layout != layout_ || found == transfers_.end() || found->acknowledged == found->blocks) return;
  Transfer& transfer = *found;
  if (acknowledgement.blocks > transfer.blocks) encoding::fail_malformed();
  if (!acknowledgement.error.empty()) {
    error_ = fmt::format("{} cannot hold its share: {}", context_.name_of(from), acknowledgement.error);
    return;
  }
  if (acknowledgement.blocks > transfer.acknowledged || !transfer.may_send) {
    transfer.acknowledged = acknowledgement.blocks;
    transfer.sent = std::max(transfer.sent, transfer.acknowledged);
    transfer.may_send = true;
    links_.note_taken(from);
    transfer.progress_at = context_.now;
    transfer.ask_at = context_.now + kFirstRetry;
  }
  const bool goes_back = acknowledgement.gap != Acknowledgement::Gap::kNone && acknowledgement.round == transfer.round;
  if (goes_back) {
    transfer.sent = transfer.acknowledged = acknowledgement.blocks;
    transfer.has_base &= acknowledgement.gap != Acknowledgement::Gap::kNoBase;
    ++transfer.round;
  }
  for (auto& pieces = transfer.in_flight; !pieces.empty(); pieces.pop_front()) {
    if (!goes_back && pieces.front().first > transfer.acknowledged) break;
    in_flight_ -= pieces.front().second;
    links_.remove_piece(from, pieces.front().second);
  }
  if (transfer.acknowledged < transfer.blocks || acknowledgement.on_disk) return;
  on_disk_ = false;
  if (disk_error_.empty() || !acknowledgement.disk_error.empty())
    disk_error_ =
        fmt::format("the latest checkpoint is only in memory, since {} {}", context_.name_of(from),
                    acknowledgement.disk_error.empty() ? "has no --checkpoint-dir" : acknowledgement.disk_error);
}

Duration Spread::silence_of(const Transfer& transfer) const {
  return context_.now - std::max(transfer.progress_at, links_.taken_at(transfer.holder.host));
}

void Spread::add_silent_holders(Duration least, std::set<Token>& hosts) const {
  for (const Transfer& each : transfers_)
    if (each.acknowledged < each.blocks && each.holder.host != context_.config.self && silence_of(each) >= least)
      hosts.insert(each.holder.host);
}

Time Spread::poll() {
  if (!error_.empty()) return kNever;
  try {
    fill_window();
  } catch (const std::runtime_error& error) {
    error_ = fmt::format("{} cannot read rank {}'s part: {}", context_.name_of(context_.config.self), label().rank,
                         error.what());
  }
  Time next = kNever;
  for (Transfer& transfer : transfers_) {
    if (transfer.acknowledged == transfer.blocks) continue;
    transfer.ask_at = std::min(transfer.ask_at, context_.damage.ask_at(transfer.holder.host, transfer.asked_at));
    if (transfer.may_send && transfer.in_flight.empty()) {
      // It waits for its turn, and the transfers that are ahead of it have deadlines.
      transfer.progress_at = context_.now;
      transfer.ask_at = context_.now + kFirstRetry;
    } else if (silence_of(transfer) >= context_.config.timeout) {
      error_ = fmt::format("{} has not taken its share within HALYARD_STARTUP_TIMEOUT; check its network and disk",
                           context_.name_of(transfer.holder.host));
    } else if (context_.now >= transfer.ask_at) {
      transfer.asked_at = context_.now;
      // Only the holder's word sends data again, so a slow link or disk gets no second copy.
      context_.send(transfer.holder.host, empty_piece(transfer));
      // A busy holder shows its progress only when it is asked.
      const Duration longest = std::clamp<Duration>(context_.config.timeout / 8, kFirstRetry, kLongestRetry);
      transfer.ask_at =
          context_.now + std::clamp<Duration>((context_.now - transfer.progress_at) / 2, kFirstRetry, longest);
    }
    next = std::min(next, transfer.ask_at);
  }
  return next;
}

void Spread::fill_window() {
  for (size_t idle = 0; idle < transfers_.size() && in_flight_ < context_.config.window;) {
    Transfer& transfer = transfers_[turn_++ % transfers_.size()];
    const bool sends =
        transfer.may_send && transfer.sent < transfer.blocks && links_.has_room_for_piece(transfer.holder.host);
    if (sends) send_piece(transfer);
    idle = sends ? 0 : idle + 1;
  }
}

Piece Spread::empty_piece(const Transfer& transfer) const {
  Piece piece{.label = label(), .layout = layout_, .round = transfer.round, .first = transfer.sent, .base = base_};
  piece.label.shard = transfer.holder.shard;
  return piece;
}

bool Spread::is_unchanged(const Transfer& transfer, uint64_t stripe) const {
  const auto [data, index] = transfer.holder.shard;
  if (base_digests_.empty() || !transfer.has_base || stripe >= like_stripes(label().part_bytes, base_bytes_, data))
    return false;
  const uint64_t first = stripe * data + (index < data ? index : 0);
  for (uint64_t block = first; block < std::min(first + (index < data ? 1 : data), part_->blocks()); ++block)
    if (part_->digests()[block] != base_digests_[block]) return false;
  return first < part_->blocks();
}

// Longer pieces take fewer wake-ups, which gains a large shard a tenth. See journal/large-saves.md.
uint64_t Spread::most_blocks_in_piece(const Transfer& transfer) const {
  constexpr uint64_t kMostBlocksInLongPiece = 64, kFewestLongPieces = 32;
  const Token host = transfer.holder.host;
  const uint64_t most =
      context_.damage.is_damaging(host, context_.now)
          ? context_.damage.most_blocks(host, context_.now)
          : std::clamp(transfer.blocks / kFewestLongPieces, kMostBlocksInMessage, kMostBlocksInLongPiece);
  return std::clamp<uint64_t>(context_.config.window / (4 * kBlockBytes), 1, most);
}

void Spread::send_piece(Transfer& transfer) {
  const uint64_t most = most_blocks_in_piece(transfer);
  Piece piece = empty_piece(transfer);
  uint64_t end = piece.first;
  const uint64_t chunk_end = std::min(transfer.blocks, round_up(end + 1, kChunkBlocks));
  for (; end < chunk_end && is_unchanged(transfer, end); ++end) ++piece.unchanged;
  for (; end < transfer.blocks && piece.changed < most && !is_unchanged(transfer, end); ++end) ++piece.changed;

  const uint64_t data = transfer.holder.shard.data;
  Bytes buffer;
  context_.send(transfer.holder.host, piece,
                part_->read_again((end - piece.changed) * data, piece.changed * data, buffer));
  // Copying takes the holder's time, so it too counts against the window.
  const size_t cost = piece.label.bytes(end) - piece.label.bytes(end - piece.changed) +
                      piece.unchanged * kBlockBytes * kMostBlocksInMessage / kChunkBlocks;
  transfer.in_flight.emplace_back(end, cost);
  transfer.sent = end;
  in_flight_ += cost;
  links_.add_piece(transfer.holder.host, cost);
}

}  // namespace halyard::launcher::store
