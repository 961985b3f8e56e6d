#include "launcher/store/handover.h"

namespace halyard::launcher::store {
namespace {

Bytes key_of(const HandedFile& file) {
  Bytes key = encoding::encode(file.label.id());
  encoding::put(key, file.writer);
  encoding::put(key, file.receipt);
  encoding::put(key, file.note);
  return key;
}

uint64_t blocks_of(const HandedFile& file) {
  return file.receipt || file.writer != kNoToken || !file.note.empty() ? 0 : file.label.blocks();
}

}  // namespace

// The job's own checkpoints are spread anew, and the record holds this host until they are.
bool Handover::is_in_catalogs_care(const CheckpointId& id) const {
  const record::StoredObject& object = context_.catalog().object(id.world, id.object);
  if (may_commit(*context_.record, id)) return true;
  if (object.state < record::StoredObject::State::kKeeping || !object.saved || object.saved->is_missing()) return false;
  return context_.saved(id) || (object.is_accepted() && object.has_on_disk(id.stamp));
}

// A survey hands on its own list of done tasks, and can have no other.
void Handover::read_notes() try {
  notes_ = holdings_.usable_disk().notes(!context_.record->has_tasks());
} catch (const std::runtime_error& error) {
  context_.warn(fmt::format("this host cannot hand on its --checkpoint-dir: it {}", error.what()));
}

void Handover::list_files() {
  std::deque<HandedFile> files;
  if (!notes_) read_notes();
  if (notes_)
    for (const auto& [name, bytes] : *notes_) files.push_back({.note = name, .bytes = bytes});
  for (const Label& label : holdings_.files())
    if (!is_in_catalogs_care(label.checkpoint.id)) files.push_back({.label = label});
  for (const auto& [object, filed] : holdings_.receipts().all())
    if (!is_in_catalogs_care(filed.checkpoint.id))
      files.push_back({.label = {filed.checkpoint}, .receipt = filed.receipt, .writer = filed.writer});
  // A disk counts as a holder even if it was stopped before its receipt, so the heir's must be known for this one.
  if (!files.empty() && files.back().note.empty())
    for (const Token tenant : holdings_.tenants())
      if (tenant != kNoToken) files.push_back({.writer = tenant});
  std::erase_if(files, [&](const HandedFile& each) { return handed_.contains(key_of(each)); });
  if (!files.empty() && !queue_.empty() && key_of(files[0]) == key_of(queue_[0]))
    files[0].first = queue_[0].first;
  else
    ++number_;  // an answer would be about another file
  queue_ = std::move(files);
}

void Handover::review() {
  if (!holdings_.has_disk()) return;
  const record::Record& record = *context_.record;
  std::erase_if(incoming_, [&](const auto& each) { return !record.member(each.first); });
  if (const record::Member* self = record.member(context_.config.self); self && self->index != kNoHost)
    index_ = self->index;
  is_leaving_ = hands_files_on(record, context_.config.self);
  if (!is_leaving_) {
    queue_.clear(), handed_.clear(), unfit_.clear(), error_.clear(), notes_.reset();
    heir_ = kNoToken;
    ask_at_ = kLongAgo;
    has_files_ = std::ranges::any_of(holdings_.receipts().all(),
                                     [&](const auto& each) { return !is_in_catalogs_care(each.second.checkpoint.id); });
    return;
  }
  const record::Member* heir = record.member(heir_);
  if (heir_ != kNoToken && (!heir || !heir->stays())) return give_up_heir("its heir has left the job");
  list_files();
}

// The host that has taken this one's place holds the least of the same checkpoints. A spare may be let go.
Token Handover::next_heir() const {
  std::tuple<bool, bool, Token> best;
  Token heir = kNoToken;
  for (const auto& [host, member] : context_.record->members) {
    if (!member.stays() || member.silent || member.sick || member.stalled || unfit_.contains(host)) continue;
    const std::tuple merit(member.index == index_ && index_ != kNoHost, member.index != kNoHost,
                           context_.config.self - host);
    if (heir == kNoToken || merit > best) best = merit, heir = host;
  }
  return heir;
}

void Handover::give_up_heir(const std::string& why) {
  refusal_ = why;
  unfit_.insert(std::exchange(heir_, kNoToken));
  queue_.clear(), handed_.clear();
  list_files();
  ask_at_ = kLongAgo;
}

// The job's own checkpoints go first, since they have the better claim to the time and the room.
Time Handover::poll() {
  const record::Record& record = *context_.record;
  if (queue_.empty() || record.is_placed(context_.config.self) || store_needs(record, context_.config.self))
    return heard_at_ = context_.now, kNever;
  if (heir_ != kNoToken && context_.now - heard_at_ >= context_.config.timeout / 3)
    give_up_heir(context_.name_of(heir_) + " does not answer");
  if (context_.now < ask_at_) return ask_at_;
  if (heir_ == kNoToken) {
    heir_ = next_heir();
    heard_at_ = context_.now;
    ++attempt_, ++number_;
  }
  if (heir_ != kNoToken) return send(false), ask_at_;
  error_ = fmt::format("no host that stays can take the other checkpoints in this host's --checkpoint-dir: {}",
                       refusal_.empty() ? "none is well" : refusal_);
  context_.warn(error_);
  unfit_.clear();
  return ask_at_ = context_.now + context_.config.timeout / 4;
}

// Only the heir's word sends data again, so a slow link or disk gets no second copy.
void Handover::send(bool with_blocks) {
  HandedFile piece = queue_.front();
  piece.attempt = attempt_, piece.number = number_;
  ask_at_ = context_.now + kFirstRetry;
  if (with_blocks) piece.count = std::min(blocks_of(piece) - piece.first, kMostBlocksInMessage);
  if (piece.count > 0) {
    Bytes buffer;
    const std::optional<ByteView> bytes = holdings_.read_blocks(piece.label.id(), piece.first, piece.count, buffer);
    if (!bytes) return skip_unreadable();
    piece.bytes.assign(bytes->begin(), bytes->end());
  }
  context_.send(heir_, std::move(piece));
}

// What the job itself has given up as damaged holds no host.
void Handover::skip_unreadable() {
  const Checkpoint& checkpoint = queue_.front().label.checkpoint;
  const record::StoredObject& object = context_.catalog().object(checkpoint.id.world, checkpoint.id.object);
  if (std::ranges::count(object.abandoned, checkpoint.id.stamp) > 0) return finish_file();
  error_ = fmt::format(
      "a file of step {} of other work in this host's --checkpoint-dir cannot be read ('halyard checkpoint verify' "
      "names it)",
      checkpoint.step);
  ask_at_ = context_.now + kLongestRetry;
}

void Handover::finish_file() {
  handed_.insert(key_of(queue_.front()));
  queue_.pop_front();
  ++number_;
  if (queue_.empty()) error_.clear();
  ask_at_ = kLongAgo;
}

void Handover::handle(Token from, const Taken& taken) {
  if (from != heir_ || taken.number != number_ || queue_.empty()) return;
  heard_at_ = context_.now;
  if (!taken.error.empty()) return give_up_heir(context_.name_of(from) + " " + taken.error);
  if (taken.blocks >= blocks_of(queue_.front())) return finish_file();
  queue_.front().first = taken.blocks;
  ++number_;
  send(true);
}

void Handover::add_to(record::StoreReport& report) const {
  using enum record::StoreReport::Handover;
  if (!is_leaving_) return void(report.handover = has_files_ ? kPending : kNoFiles);
  std::string error = notes_ ? error_ : "this host's --checkpoint-dir cannot be read";
  for (const auto& [id, finding] : holdings_.unreadable())
    if (finding.flaw == record::Finding::Flaw::kUnreadable &&
        !context_.catalog().object(id.world, id.object).is_accepted())
      error = fmt::format("files of step {} in this host's --checkpoint-dir cannot be read", finding.checkpoint.step);
  // A drain then fails. A machine with notice goes whatever is done.
  const bool cannot_stay = context_.record->member(context_.config.self)->leaving == record::Member::Leaving::kNotice;
  report.handover = (error.empty() ? queue_.empty() : cannot_stay) ? kDone : kPending;
  report.leaves_files = cannot_stay && !error.empty();
  if (report.drain_error.empty() && !cannot_stay) report.drain_error = error;
}

// Returns how many blocks of the file are here.
uint64_t Handover::take(const HandedFile& piece, Incoming& incoming) {
  if (!piece.note.empty()) return holdings_.usable_disk().add_note(piece.note, piece.bytes), 0;
  if (piece.receipt) return holdings_.adopt(piece.label.checkpoint, *piece.receipt, piece.writer), 0;
  if (piece.writer != kNoToken) return holdings_.adopt_tenant(piece.writer), 0;
  std::shared_ptr<Blob>& blob = incoming.partial;
  if (!blob || blob->label().id() != piece.label.id()) blob = holdings_.allocate_for_other(piece.label);
  if (!blob) return piece.label.blocks();
  if (piece.first == blob->blocks()) blob->append(piece.bytes, piece.count, holdings_.memory());
  if (!blob->is_complete() && blob->space().on_disk()) return blob->blocks();
  holdings_.adopt(std::exchange(blob, nullptr));
  incoming.taken.push_back(piece.label.id());
  return piece.label.blocks();
}

void Handover::handle(Token from, const HandedFile& piece) {
  const record::Member* self = context_.record->member(context_.config.self);
  if (!self || !self->stays() || !context_.record->member(from)) return;
  Incoming& incoming = incoming_[from];
  if (piece.attempt < incoming.attempt) return;
  if (piece.attempt > incoming.attempt) incoming = {piece.attempt};
  Taken answer{.number = piece.number};
  try {
    if (incoming.error.empty()) answer.blocks = take(piece, incoming);
  } catch (const std::runtime_error& error) {
    for (const ShardId& id : incoming.taken) holdings_.give_back(id);
    incoming = {.attempt = piece.attempt, .error = error.what()};
  }
  answer.error = incoming.error;
  context_.send(from, std::move(answer));
}

}  // namespace halyard::launcher::store
