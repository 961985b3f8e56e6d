#include "launcher/store/store.h"

#include <bit>
#include <cmath>

#include "archive/rejection.h"
#include "halyard/checkpoint.h"
#include "launcher/core/wording.h"

namespace halyard::launcher::store {
namespace {

using Found = StoreAnswer::Found;
using State = record::StoredObject::State;

// Beyond these, pieces that come ahead of the record are dropped, and so sent again.
constexpr size_t kMostEarlyPieces = 256;
// A rank that can read the same checkpoint from a shared directory waits only for holders that answer promptly.
constexpr Duration kPatienceWithOtherCopy = 500ms;

// A resumed job waits at most this long for other objects' files to reach their new holders, and leave the old.
Duration patience_with_other_objects(const Context& context) {
  return std::min<Duration>(5s, context.config.timeout / 4);
}

StoreAnswer answer_about(const Checkpoint& checkpoint, Found found, std::string_view reason) {
  StoreAnswer answer = refusal(HALYARD_OK, reason);
  answer.found = found;
  answer.count = checkpoint.id.stamp.count;
  answer.step = checkpoint.step;
  answer.members = checkpoint.members;
  if (checkpoint.has_label()) answer.label = archive::PackedLabel::of(checkpoint.label);
  answer.is_of_format_3 = !checkpoint.command.is_known();
  return answer;
}

// The ranks hear of it when they take up an earlier job's work, or none.
std::optional<archive::Label> passed_over_in(const Context& context, const Request& request,
                                             const record::Saved* saved) {
  if (saved && saved->checkpoint.id.stamp.run == context.catalog().of(request.world).run) return std::nullopt;
  const record::ObjectId id = saved ? saved->checkpoint.id.object : request.asked.object;
  return context.catalog().object(request.world, id).choice.passed_over;
}

std::array<record::ObjectId, 3> names_of(const StoreRequest& asked) {
  return {asked.object, asked.former_objects[0], asked.former_objects[1]};
}

// A task that waits has no entry, so the loss of all of an object's files shows only when the task asks for it.
bool was_lost_while_waiting(const record::Record& record, record::WorldId task, const StoreRequest& asked) {
  const record::Catalog& catalog = record.catalog;
  const auto was_seen = [&](record::ObjectId id) { return catalog.was_only_seen(task, id); };
  if (catalog.of(task).objects.empty() && catalog.of(task).forgotten.empty())
    return std::ranges::any_of(catalog.saved_tasks, [&](const auto& each) { return each.second.contains(task); });
  // The loss of an outer loop has been told, and speaks for those inside it.
  return record.has_lost_host() && std::ranges::any_of(names_of(asked), was_seen) && !was_seen(asked.outer_object);
}

// Less by under an eighth.
uint64_t roughly(uint64_t bytes) { return bytes - bytes % std::max<uint64_t>(std::bit_floor(bytes) / 8, 1); }

bool is_valid(Shard shard) { return shard.data >= 1 && shard.data <= record::kMostDataShards; }

bool is_well_formed(const Body& body) {
  if (const auto* offer = std::get_if<Offer>(&body)) return is_valid(offer->label.shard);
  if (const auto* read = std::get_if<ReadBlocks>(&body))
    return read->count <= kMostBlocksInMessage && read->first <= UINT64_MAX - read->count;
  if (const auto* file = std::get_if<HandedFile>(&body); file && file->note.empty())
    return is_valid(file->label.shard) && file->first <= file->label.blocks() &&
           file->count <= file->label.blocks() - file->first &&
           file->bytes.size() == file->label.bytes(file->first + file->count) - file->label.bytes(file->first);
  const auto* piece = std::get_if<Piece>(&body);
  if (!piece) return true;
  const Label& label = piece->label;
  const uint64_t end = piece->first + piece->unchanged + piece->changed;
  return is_valid(label.shard) && piece->first <= end && end <= label.blocks() &&
         piece->bytes.size() == label.bytes(end) - label.bytes(end - piece->changed);
}

}  // namespace

StoreAnswer refusal(halyard_status status, std::string_view reason) {
  StoreAnswer answer{.status = status};
  reason.copy(answer.reason.data(), answer.reason.size() - 1);
  return answer;
}

void Store::set_record(std::shared_ptr<const record::Record> record, Time now) {
  if (record->members.size() != context_.record->members.size()) members_changed_at_ = now;
  if (record->members.size() > context_.record->members.size()) losses_.clear();
  std::erase_if(losses_, [&](const auto& each) {
    const auto world = record->worlds.find(each.world);
    return world == record->worlds.end() || world->second.incarnation != each.incarnation;
  });
  // The digest of a rank's cells says nothing of another block.
  if (record->resizing.count != context_.record->resizing.count)
    for (auto& [object, ranks] : notes_)
      for (auto& [rank, notes] : ranks) notes.exchanges[0].carried = notes.exchanges[1].carried = 0;
  context_.record = std::move(record);
  context_.now = now;
  std::erase_if(
      paces_, [&](const auto& each) { return !context_.catalog().object(each.first.first, each.first.second).saved; });
  // A note comes before its save is committed, so it stays for as long as the object is in use.
  std::erase_if(notes_, [&](const auto& each) {
    const auto [world, object] = each.first;
    const auto running = context_.record->worlds.find(world);
    return running == context_.record->worlds.end() || !(context_.catalog().object(world, object).saved ||
                                                         uses_.contains({world, running->second.incarnation, object}));
  });
  asked_.drop_ended(*context_.record);
  mover_.review();
  holdings_.review();
  handover_.review();
  for (auto& [from, body] : std::exchange(early_, {})) receive(from, body);
}

void Store::handle(Token from, Body body, Time now) {
  context_.now = now;
  if (!is_well_formed(body)) encoding::fail_malformed();
  if (const auto* piece = std::get_if<Piece>(&body)) mover_.note_piece(from, *piece);
  if (std::holds_alternative<Working>(body)) handover_.note_progress(from);
  receive(from, body);
}

void Store::receive(Token from, Body& body) {
  if (const auto* piece = std::get_if<Piece>(&body); piece && piece->layout > context_.catalog().last_serial) {
    if (early_.size() < kMostEarlyPieces) early_.emplace_back(from, std::move(body));
    return;
  }
  const auto dispatch = [&]<typename Message>(Message& message) {
    if constexpr (requires(Holdings holdings) { holdings.handle(from, message); })
      holdings_.handle(from, message);
    else if constexpr (requires(Handover handover) { handover.handle(from, message); })
      handover_.handle(from, message);
    else
      mover_.handle(from, message);
  };
  std::visit(dispatch, body);
}

// The room on a disk is not known, so such a host takes no part in relief.
void Store::note_load(bool is_saturated, uint64_t free_bytes) {
  load_ = {.is_saturated = is_saturated,
           .room_for_shards = holdings_.has_disk() ? 0 : roughly(free_bytes + holdings_.shard_bytes())};
}

void Store::serve(Request request, Time now) {
  const StoreRequest& asked = request.asked;
  if (asked.kind == StoreRequest::Kind::kAccept) losses_.erase({request.world, request.incarnation});
  if (asked.step_time != 0) notes_[{request.world, asked.object}][request.rank].step_time = asked.step_time;
  if (asked.kind == StoreRequest::Kind::kSave || asked.kind == StoreRequest::Kind::kRestore)
    return waiting_.push_back({std::move(request), now});
  Use& use = uses_[key_of(request)];
  use.members = asked.members;
  if (asked.own_program.name != 0) notes_[{request.world, asked.object}][request.rank].program = asked.own_program;
  if (asked.kind == StoreRequest::Kind::kBegin)
    use.first_step = asked.step;
  else if (asked.kind == StoreRequest::Kind::kPace)
    paces_[{request.world, asked.object}] = asked.pace;
  else if (asked.kind == StoreRequest::Kind::kAccept)
    note_acceptance(request, use);
  else if (asked.kind == StoreRequest::Kind::kExchanges)
    notes_[{request.world, asked.object}][request.rank].exchanges = asked.exchanges;
  else if (asked.kind == StoreRequest::Kind::kForget)
    use.destroyed_by.insert(request.rank);
  answers_.push_back({request.id});
}

// What has gone on from a former name has a higher count. A job of another size may have begun afresh beside it.
const record::Saved* Store::latest_for(const Request& request) const {
  const record::Saved* latest = nullptr;
  for (const record::ObjectId id : names_of(request.asked)) {
    const auto& saved = context_.catalog().object(request.world, id).saved;
    if (saved && (!latest || latest->checkpoint.id.stamp.count < saved->checkpoint.id.stamp.count)) latest = &*saved;
  }
  return latest;
}

// Whether the leader has yet to hear of these ranks, or that they are content with their sample.
bool Store::awaits_choice(const Request& request, record::ObjectId id) const {
  const record::StoredObject& object = context_.catalog().object(request.world, id);
  return request.asked.kind == StoreRequest::Kind::kRestore &&
         (object.awaits_requester() || (object.saved && object.state == State::kFound && !request.asked.takes_sample));
}

void Store::note_acceptance(const Request& request, Use& use) const {
  if (const record::Saved* latest = latest_for(request);
      latest && request.asked.accepted != StoreRequest::Accepted::kAfresh)
    use.accepted = latest->checkpoint.id;
}

bool Store::awaits_acceptance(const Use& use) const {
  return use.accepted && context_.saved(*use.accepted) &&
         !context_.catalog().object(use.accepted->world, use.accepted->object).is_accepted();
}

bool Store::has_gone_on_from(const CheckpointId& former, record::ObjectId id) const {
  const uint64_t run = context_.catalog().of(former.world).run;
  const record::Saved* parent = context_.saved(former);
  const std::optional<record::Saved>& own = context_.catalog().object(former.world, id).saved;
  return former.object != id && former.stamp.run != run && parent && own && own->on_disk &&
         own->checkpoint.id.stamp.run == run && is_ancestor(parent->checkpoint.label, own->checkpoint.label);
}

Time Store::poll(Time now) {
  context_.now = now;
  for (Body& body : std::exchange(context_.to_self, {})) receive(context_.config.self, body);
  for (auto each = waiting_.begin(); each != waiting_.end();) {
    std::optional<Answer> answer = try_to_answer(*each);
    if (answer) answer->answer.has_disk = holdings_.has_disk();
    if (answer && each->request.asked.kind == StoreRequest::Kind::kRestore) {
      const record::Saved* latest = latest_for(each->request);
      answer->answer.passed_over = archive::PackedLabel::of(passed_over_in(context_, each->request, latest));
      answer->answer.shards_to_come = shards_to_come(each->request, answer->answer.found);
      if (const Request& request = each->request; answer->answer.status == HALYARD_OK)
        asked_.note(request.world, request.incarnation, request.asked.object);
    }
    if (answer && answer->part) {
      answer->answer.checksum = answer->part->label().checksum;
      answer->answer.block_bytes = kBlockBytes;
    }
    if (answer) answers_.emplace_back(std::move(*answer)).id = each->request.id;
    each = answer ? waiting_.erase(each) : std::next(each);
  }
  drop_ended_uses();
  const Time next =
      std::min({mover_.poll(), holdings_.poll(), handover_.poll(), waiting_.empty() ? kNever : now + kFirstRetry});
  return context_.to_self.empty() ? next : now;
}

// Destroying an object lets go only of checkpoints in memory. Those on the disks are for a later job, until any loop
// around it has been saved further on.
void Store::drop_ended_uses() {
  std::erase_if(uses_, [&](const auto& each) {
    const auto [world, incarnation, id] = each.first;
    if (!is_running(*context_.record, world, incarnation)) return true;
    if (each.second.destroyed_by.empty() || awaits_acceptance(each.second)) return false;
    const record::StoredObject& object = context_.catalog().object(world, id);
    const auto key_of_waiting = [](const Waiting& waiting) { return key_of(waiting.request); };
    if (!object.on_disk.empty()) return object.state != State::kLive || object.saved.value().checkpoint.outer == 0;
    return !(object.saved || object.failed || std::ranges::count(waiting_, each.first, key_of_waiting) > 0);
  });
}

std::optional<Answer> Store::try_to_answer(Waiting& waiting) {
  const Request& request = waiting.request;
  const bool is_save = request.asked.kind == StoreRequest::Kind::kSave;
  const record::WorldCatalog& stored = context_.catalog().of(request.world);
  if (!stored.refusal.empty()) return Answer{.answer = refusal(HALYARD_NO_RESOURCES, stored.refusal)};
  for (const record::ObjectId id : names_of(request.asked))
    if (const std::string& why = context_.catalog().object(request.world, id).choice.refusal;
        !why.empty() && (id == request.asked.object || !latest_for(request)))
      return Answer{.answer = refusal(HALYARD_MISMATCH, why)};
  if (is_save && stored.run != 0)
    if (const std::optional<StoreAnswer> answer = advance_save(waiting)) return Answer{.answer = *answer};
  // Without restarts, a group that has lost nobody may still begin a new loop.
  const bool begins_late =
      context_.record->restarts == 0 && !is_save && stored.run != 0 && !stored.objects.contains(request.asked.object);
  if (!is_running(*context_.record, request.world, request.incarnation) && !begins_late)
    return Answer{.answer = refusal(HALYARD_PEER_FAILED, "the ranks' incarnation has been closed")};
  if (is_save) return std::nullopt;

  const auto is_open = [&](record::ObjectId id) { return awaits_choice(request, id); };
  if (stored.run == 0 || std::ranges::any_of(names_of(request.asked), is_open)) return std::nullopt;
  const record::Saved* latest = latest_for(request);
  if (latest && context_.catalog().object(request.world, latest->checkpoint.id.object).state == State::kFound)
    return sample(*latest);
  return latest ? advance_restore(waiting, *latest) : answer_with_nothing(request);
}

// The new shape would begin the work again.
bool Store::has_renamed_on_resizing(const Request& request) const {
  const std::optional<record::Resizing::Trial>& trial = context_.record->resizing.trial;
  const record::WorldCatalog& stored = context_.catalog().of(request.world);
  return trial && !trial->has_started && std::ranges::any_of(stored.objects, [&](const auto& each) {
           return each.second.state == State::kLive && each.second.saved &&
                  each.second.saved->checkpoint.name == request.asked.name &&
                  !record::is_left_behind(stored, each.second.saved->checkpoint, false) &&
                  !uses_.contains({request.world, request.incarnation, each.first});
         });
}

// A shape that is on trial is given up for this. Otherwise there is no way back to that checkpoint.
std::optional<Answer> Store::refuse_or_warn_of_unclaimed(const Request& request) {
  const record::Record& record = *context_.record;
  const Checkpoint* passed = asked_.passed_by(context_, request.world, request.incarnation, request.asked.object);
  if (!passed && !has_renamed_on_resizing(request)) return std::nullopt;
  if (record.trial())
    return Answer{.answer = refusal(HALYARD_MISMATCH,
                                    "the checkpoint object has had another name or description before the job was "
                                    "resized; leave the numbers of ranks and hosts, and the blocks, out of them")};
  // The first member's host may be new to the job.
  const StoreRequest& asked = request.asked;
  if (passed && std::cmp_equal(asked.members, record.worlds.at(request.world).ranks) &&
      (asked.member == 0 || asked.member + 1 == asked.members))
    context_.warn(
        fmt::format("a checkpoint object with a new name or description starts afresh, though step {} was saved under "
                    "another; if it is the same work, give it the same ones at every start and size",
                    passed->step));
  return std::nullopt;
}

Answer Store::answer_with_nothing(const Request& request) {
  const record::WorldCatalog& stored = context_.catalog().of(request.world);
  if (const record::Forgotten* last = stored.find_forgotten(request.asked.object))
    return Answer{.answer = {.found = Found::kForgotten, .count = last->stamp.count, .step = last->step}};
  if (std::optional<Answer> refused = refuse_or_warn_of_unclaimed(request)) return std::move(*refused);
  warn_of_other_build(context_, request.world, request.incarnation, request.asked);
  if (was_lost_while_waiting(*context_.record, request.world, request.asked))
    return report_loss(request, {},
                       fmt::format("task {} had saved, but the machines that held its files are no longer in this job; "
                                   "run the survey again, with those machines if you can",
                                   request.world),
                       true);
  const auto is_earlier_jobs = [&](const auto& each) {
    return each.second.saved && each.second.saved->checkpoint.id.stamp.run != stored.run;
  };
  // An unrelated program may start afresh on used disks. One that differs in nothing but its name may have been
  // renamed.
  for (const auto& each : stored.objects) {
    if (!is_earlier_jobs(each) || each.second.is_accepted()) continue;
    const Checkpoint& other = each.second.saved.value().checkpoint;
    const CommandIdentity& own = request.asked.command;
    if (other.name == request.asked.name && other.command.arguments == own.arguments &&
        other.command.program != own.program && own.has_contents_of(other.command.identity()))
      return Answer{
          .answer = refusal(
              HALYARD_MISMATCH,
              fmt::format(
                  "the checkpoint of step {} in --checkpoint-dir was saved by another program with the same arguments: "
                  "by '{}'. If this is that program, give it its former name; if not, give it a directory of its own",
                  other.step, other.command.text))};
  }
  // The outermost loop speaks for the work. It may have been in its first step while those inside it have saved.
  const auto is_inside = [&](const auto& each) {
    return each.second.saved && each.second.saved->checkpoint.outer == request.asked.object;
  };
  if (request.asked.member == 0 && request.incarnation == 0 && !has_restored_ && request.asked.outer_object == 0 &&
      std::ranges::any_of(stored.objects, is_earlier_jobs) && std::ranges::none_of(stored.objects, is_inside))
    context_.warn(
        "--checkpoint-dir holds checkpoints, but none of this program, name, description and group; so this work "
        "starts afresh, and those files stay");
  if (request.asked.member == 0 && !has_restored_ && context_.catalog().has_missed_disks)
    context_.warn(
        "a host was lost before it had said what its --checkpoint-dir holds, and this work starts afresh; if it was "
        "to resume, stop it, and start it again with that machine");
  return Answer{.answer = {.found = Found::kNothing}};
}

// It is any part that is already here, since fetching one would write to the disk.
Answer Store::sample(const record::Saved& saved) {
  Answer answer{.answer = answer_about(saved.checkpoint, Found::kSample, "")};
  for (Rank rank = 0; rank < saved.checkpoint.world_ranks && !answer.part; ++rank)
    answer.part = holdings_.find_verified({{saved.checkpoint.id, rank}});
  if (answer.part) answer.answer.bytes = answer.part->label().part_bytes;
  return answer;
}

record::Redundancy Store::redundancy_for(const Request& request) const {
  const StoreRequest& asked = request.asked;
  const record::Record& record = *context_.record;
  // Shards that nothing could ever restore would only make a group wait for the hosts of other groups.
  const bool needs_no_shards = !record.outlives_failures() && !holdings_.has_disk() &&
                               std::cmp_less(asked.members, record.worlds.at(request.world).ranks);
  const uint16_t losses = std::min<uint16_t>(asked.hosts_lost, record::kMostHostsLost);
  return {needs_no_shards ? record::Redundancy::kNone : losses, asked.redundancy == HALYARD_REDUNDANCY_COPIES};
}

// It is the mean of all hosts. The shards of one checkpoint stay until the next has all of its own.
uint64_t Store::shards_to_come(const Request& request, Found found) const {
  if (holdings_.has_disk() || !context_.record->worlds.contains(request.world)) return 0;
  const record::Ring ring = ring_for(*context_.record, context_.catalog().latest_ring());
  const auto hosts = static_cast<double>(std::ssize(ring) - std::ranges::count(ring, kNoToken));
  const int checkpoints = found == Found::kPart ? 1 : 2;
  if (hosts == 0) return 0;
  return std::llround(100 * checkpoints * size_of_shards(ring, redundancy_for(request)) * request.asked.members /
                      hosts);
}

// Every member's store gives the same.
Checkpoint Store::checkpoint_for(const Request& request, const CheckpointId& id) const {
  const StoreRequest& asked = request.asked;
  const record::Record& record = *context_.record;
  Checkpoint checkpoint{.id = id,
                        .step = asked.step,
                        .members = asked.members,
                        .world_ranks = record.worlds.at(request.world).ranks,
                        .redundancy = redundancy_for(request),
                        .label = asked.label.unpacked().value(),
                        .outer = asked.outer_object,
                        .outer_step = asked.outer_step,
                        .name = asked.name,
                        .command = record::SavedCommand::of(asked.command),
                        .words = context_.config.words,
                        .is_task = record.has_tasks()};
  const record::Ring& ring = record.catalog.latest_ring();
  if (const auto hosts = std::ssize(ring) - std::ranges::count(ring, kNoToken); hosts > 0 && hosts <= UINT16_MAX)
    checkpoint.disks_needed = static_cast<uint16_t>(hosts - disk_losses_survived(ring, checkpoint.redundancy));
  if (const record::Saved* parent = latest_for(request);
      parent && parent->checkpoint.label.work == checkpoint.label.work) {
    checkpoint.parent_count = parent->checkpoint.label.point.count;
    checkpoint.parent_step = parent->checkpoint.step;
  }
  return checkpoint;
}

// Only the record decides a save, so that every member hears the same.
std::optional<StoreAnswer> Store::advance_save(Waiting& waiting) {
  Request& request = waiting.request;
  const StoreRequest& asked = request.asked;
  const record::Record& record = *context_.record;
  const record::StoredObject& object = record.catalog.object(request.world, asked.object);
  const record::Stamp stamp{record.catalog.of(request.world).run, request.incarnation, asked.count};
  const CheckpointId id{request.world, asked.object, stamp};
  if (const record::Saved* saved = context_.saved(id); saved && waiting.has_begun) return describe(request, *saved);
  if (!is_running(record, request.world, request.incarnation)) return std::nullopt;
  if (const auto label = asked.label.unpacked(); !label || label->point.count != asked.count)
    return refusal(HALYARD_MISMATCH, "the save has no label; use the library that came with this `halyard run`");
  if (!may_commit(record, id) || (!waiting.has_begun && mover_.is_saving({id, request.rank}))) {
    const bool has_failed = object.failed && stamp <= object.failed->stamp;
    return refusal(HALYARD_NO_RESOURCES, has_failed ? object.failed->reason : "the object has a save that is as new");
  }
  // The acceptance frees the room that the save needs.
  const auto use = uses_.find(key_of(request));
  if (use != uses_.end() && awaits_acceptance(use->second)) return std::nullopt;
  // So does that of another group, which resumes at the same time.
  const auto is_only_copied = [](const auto& each) {
    return each.second.state == State::kCopying && each.second.saved && !each.second.saved->is_missing();
  };
  const bool is_first_save = object.saved && object.saved->checkpoint.id.stamp.run != stamp.run;
  if (is_first_save && object.is_accepted() && context_.now - waiting.since < patience_with_other_objects(context_) &&
      std::ranges::any_of(record.catalog.of(request.world).objects, is_only_copied))
    return std::nullopt;
  if (std::exchange(waiting.has_begun, true)) return std::nullopt;

  const Checkpoint checkpoint = checkpoint_for(request, id);
  if (!request.part) {
    mover_.fail_save(checkpoint, request.rank,
                     fmt::format("{} cannot take rank {}'s part: {}", context_.name_of(context_.config.self),
                                 request.rank, request.error));
    return std::nullopt;
  }
  mover_.save(Blob::of_part({checkpoint, request.rank, kWhole, asked.bytes}, std::move(request.part)),
              use != uses_.end() && use->second.first_step == asked.step);
  return std::nullopt;
}

// Until another object has been laid out anew, it has two sets of files, and this one's saves may find no room.
// Another group of the same job may be just about to ask for its own.
bool Store::awaits_other_objects(const Request& request, const Checkpoint& own) const {
  const auto is_of_another_group = [&](const Checkpoint& other) {
    return !has_restored_ && other.id.stamp.run == own.id.stamp.run && std::cmp_less(other.members, other.world_ranks);
  };
  return std::ranges::any_of(context_.catalog().of(request.world).objects, [&](const auto& each) {
    const std::optional<record::Saved>& its = each.second.saved;
    return its && its->layout == record::kNoSerial && !its->is_missing() && !each.second.failed &&
           (each.second.state != State::kFound || is_of_another_group(its->checkpoint));
  });
}

std::optional<Answer> Store::advance_restore(Waiting& waiting, const record::Saved& saved) {
  const Request& request = waiting.request;
  const auto rank = static_cast<Rank>(request.asked.other_rank < 0 ? request.rank : request.asked.other_rank);
  const PartId part{saved.checkpoint.id, rank % std::max(saved.checkpoint.world_ranks, 1)};
  const record::StoredObject& object = context_.catalog().object(request.world, part.checkpoint.object);
  const bool has_other_copy = request.asked.count != 0 && part.checkpoint.stamp.count <= request.asked.count;
  const auto has_waited = [&](Time since, Duration most) {
    return context_.now - since >=
           (has_other_copy ? std::max(kPatienceWithOtherCopy, Duration(request.asked.patience)) : most);
  };

  // An earlier job's checkpoint may yet prove damaged at another member, and be given up for the one before.
  if (saved.layout == record::kNoSerial) {
    if (object.failed && object.failed->stamp == part.checkpoint.stamp)
      return Answer{.answer = refusal(HALYARD_NO_RESOURCES, object.failed->reason)};
    if (!saved.is_missing()) {
      waiting.since = context_.now;
      return std::nullopt;
    }
    const bool may_come_back = context_.record->has_lost_host();
    const Duration most = std::min(may_come_back ? Duration::max() : record::kLateDiskTimeout, context_.config.timeout);
    if (!has_waited(std::max(waiting.since, members_changed_at_), most)) return std::nullopt;
    if (object.choice.is_unreadable && !has_other_copy)
      return Answer{.answer = refusal(HALYARD_NO_RESOURCES, saved.remark)};
    return report_loss(request, saved, saved.remark, !has_other_copy);
  }
  if (awaits_other_objects(request, saved.checkpoint) &&
      !has_waited(waiting.since, patience_with_other_objects(context_)))
    return std::nullopt;
  if (request.asked.other_rank < 0 && rank != part.rank &&
      part.checkpoint.stamp.run == context_.catalog().of(request.world).run) {
    Answer answer{.answer = describe(request, saved)};
    answer.answer.found = Found::kOfOtherRanks;
    return answer;
  }
  // A rank that cuts parts anew reads their files by windows, since each may be far larger than its own.
  const bool is_recut = request.asked.other_rank >= 0 || request.asked.members != saved.checkpoint.members;
  if (std::shared_ptr<Blob> whole = is_recut ? holdings_.find_verified({part}) : holdings_.load(part))
    return hand_out(request, saved, std::move(whole));
  const Fetch& fetch = mover_.fetch(part);
  if (!fetch.error().empty()) return Answer{.answer = refusal(HALYARD_NO_RESOURCES, fetch.error())};
  if (!has_waited(std::max(waiting.since, fetch.progress_at()), context_.config.timeout)) return std::nullopt;
  // Holders that have gone would have taken the checkpoint before with them too.
  const record::Ring& ring = context_.catalog().ring_of(request.world, saved.layout);
  const auto has_gone = [&](const record::Holder& each) { return !context_.record->member(each.host); };
  const bool lacks_holders =
      std::ranges::count_if(context_.catalog().holders(saved.checkpoint, saved.layout, part.rank), has_gone) >
      losses_survived(ring, saved.checkpoint.redundancy);
  if (!object.before || has_other_copy || request.asked.other_rank >= 0 || (saved.on_disk && lacks_holders))
    return report_loss(request, saved, name_missing_holders(saved, part.rank), lacks_holders && !has_other_copy);
  waiting.given_up = part.checkpoint;
  return std::nullopt;
}

// A restart would only wait as long again, unless the holders are merely silent, or the ranks have a fallback.
Answer Store::report_loss(const Request& request, const record::Saved& saved, std::string_view why, bool is_for_good) {
  if (is_for_good && !request.asked.has_fallback) losses_.insert({request.world, request.incarnation});
  Answer answer{.answer = answer_about(saved.checkpoint, Found::kLost, why)};
  answer.answer.step_time = notes_[{request.world, request.asked.object}][request.rank].step_time;
  return answer;
}

Answer Store::hand_out(const Request& request, const record::Saved& saved, std::shared_ptr<Blob> part) {
  const record::StoredObject& object = context_.catalog().object(request.world, saved.checkpoint.id.object);
  if (request.asked.member == 0 && object.choice.is_of_other_command)
    context_.warn(
        fmt::format("resuming from step {}, which a job with other arguments has saved; if the input has "
                    "changed, stop this job and give it an empty --checkpoint-dir",
                    saved.checkpoint.step));
  if (request.asked.member == 0 && object.choice.has_twin && request.incarnation == 0)
    context_.warn(archive::describe_two_of_a_step("--checkpoint-dir", saved.checkpoint.step));
  has_restored_ = true;
  Answer answer{.answer = describe(request, saved), .part = std::move(part)};
  answer.answer.is_finished = object.choice.is_finished;
  answer.answer.pace = paces_[{request.world, request.asked.object}];
  const RankNotes& notes = notes_[{request.world, request.asked.object}][request.rank];
  answer.answer.exchanges = notes.exchanges;
  answer.answer.own_program = notes.program;
  answer.answer.step_time = notes.step_time;
  answer.answer.bytes = answer.part->label().part_bytes;
  return answer;
}

StoreAnswer Store::describe(const Request& request, const record::Saved& saved) {
  if (request.asked.member == 0 && !saved.remark.empty()) context_.warn(saved.remark);
  StoreAnswer answer = answer_about(saved.checkpoint, Found::kPart, saved.remark);
  answer.hosts_lost = hosts_lost_survived(*context_.record, saved);
  answer.on_disk = saved.on_disk;
  return answer;
}

// A host is named by its place in the ring, which is the index that it had when it took its shard.
std::string Store::name_missing_holders(const record::Saved& saved, Rank rank) const {
  const record::Ring& ring = context_.catalog().ring_of(saved.checkpoint.id.world, saved.layout);
  std::vector<uint32_t> all;
  std::vector<uint32_t> gone;
  for (const record::Holder& holder : context_.catalog().holders(saved.checkpoint, saved.layout, rank)) {
    all.push_back(static_cast<uint32_t>(std::ranges::find(ring, holder.host) - ring.begin()));
    if (!context_.record->member(holder.host)) gone.push_back(all.back());
  }
  std::vector<uint32_t>& named = gone.empty() ? all : gone;
  std::ranges::sort(named);
  return fmt::format("too little of rank {}'s part is left {} {}", rank, gone.empty() ? "on" : "without",
                     name_some("host", named, named.size()));
}

record::StoreReport Store::report() const {
  record::StoreReport report{.forces_resumption = context_.config.forces_resumption,
                             .spread = mover_.report(),
                             .losses = {losses_.begin(), losses_.end()}};
  report.load = load_;
  if (report.load) report.load->own_bytes = roughly(holdings_.own_bytes());
  mover_.add_complaints(report);
  holdings_.add_to(report);
  handover_.add_to(report);
  std::set<std::pair<record::WorldId, record::ObjectId>> wished;
  for (const Waiting& waiting : waiting_) {
    const record::WorldId world = waiting.request.world;
    const StoreRequest& asked = waiting.request.asked;
    if (waiting.given_up && context_.saved(*waiting.given_up)) report.given_up.push_back(*waiting.given_up);
    if (context_.catalog().of(world).run == 0) {
      if (std::ranges::count(report.asked, world) == 0) report.asked.push_back(world);
      continue;
    }
    for (const record::ObjectId id : names_of(asked))
      if (awaits_choice(waiting.request, id) && wished.emplace(world, id).second)
        report.wishes.push_back(
            {world, id, {asked.command, asked.members, asked.takes_sample != 0, asked.is_same_work != 0, asked.wish}});
  }
  for (const auto& [key, use] : uses_) {
    const auto [world, incarnation, object] = key;
    if (use.accepted && awaits_acceptance(use)) report.accepted.push_back(*use.accepted);
    if (use.accepted && has_gone_on_from(*use.accepted, object)) report.renamed.push_back(*use.accepted);
    if (const auto here = static_cast<uint32_t>(use.destroyed_by.size()))
      report.destroyed.push_back({world, incarnation, object, use.members, here});
  }
  return report;
}

}  // namespace halyard::launcher::store
