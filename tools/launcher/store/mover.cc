#include "launcher/store/mover.h"

#include "base/digest.h"

namespace halyard::launcher::store {

void Mover::save(std::shared_ptr<Blob> part, bool is_first_step) {
  const Label label = part->label();
  if (!holdings_.has_disk()) holdings_.keep(part);
  duties_[label.id().part] = {.checkpoint = label.checkpoint,
                              .layout = context_.catalog().of(label.checkpoint.id.world).current_layout(),
                              .new_part = std::move(part),
                              .is_first_step = is_first_step};
}

void Mover::fail_save(const Checkpoint& checkpoint, Rank rank, std::string reason) {
  duties_[{checkpoint.id, rank}] = {.checkpoint = checkpoint,
                                    .layout = context_.catalog().of(checkpoint.id.world).current_layout(),
                                    .error = std::move(reason)};
}

const Fetch& Mover::fetch(const PartId& part) {
  wanted_.insert(part);
  return fetches_.try_emplace(part, context_, holdings_, links_, part).first->second;
}

void Mover::review() {
  const record::Catalog& catalog = context_.catalog();
  std::erase_if(duties_, [&](const auto& each) {
    const CheckpointId& id = each.first.checkpoint;
    if (!each.second.is_repair) return !may_commit(*context_.record, id);
    const record::Saved* saved = context_.saved(id);
    const record::Serial layout = catalog.of(id.world).current_layout();
    return !saved || saved->is_missing() || !needs_repair(*context_.record, *saved) || each.second.layout != layout ||
           context_.record->ending;
  });
  for (auto& [part, duty] : duties_) {
    const record::Serial layout = catalog.of(part.checkpoint.world).current_layout();
    if (std::exchange(duty.layout, layout) != layout) duty.spread.reset();
  }
  for (const auto& [world, stored] : catalog.worlds)
    for (const auto& [id, object] : stored.objects)
      if (object.saved && !context_.record->ending) take_on_repair(*object.saved, stored.current_layout());
  for (auto& [part, fetch] : fetches_) fetch.review();
  handing_over_.clear();
  exposed_.clear();
  for (const auto& [world, stored] : catalog.worlds)
    for (const auto& [id, object] : stored.objects)
      if (object.saved) note_hand_over(*object.saved);
}

// A notice may leave the time to move only one state, and then it must be the one that is saved.
void Mover::note_hand_over(const record::Saved& saved) {
  const record::WorldId world = saved.checkpoint.id.world;
  const record::Serial layout = context_.catalog().of(world).current_layout();
  if (saved.layout == record::kNoSerial || saved.layout == layout) return;
  const record::Ring& before = context_.catalog().ring_of(world, saved.layout);
  std::set<Token> leavers;
  int gone = 0;
  for (const Token host : before) {
    const record::Member* member = context_.record->member(host);
    gone += host != kNoToken && !member;
    if (host != kNoToken && (!member || member->silent)) exposed_.insert(world);
    if (member && member->leaving == record::Member::Leaving::kNotice &&
        std::ranges::count(context_.catalog().ring_of(world, layout), host) == 0)
      leavers.insert(host);
  }
  if (leavers.empty() || gone > losses_survived(before, saved.checkpoint.redundancy)) return;
  handing_over_.insert(world);
  if (leavers.contains(context_.config.self))
    for (const auto& [other, stored] : context_.catalog().worlds) handing_over_.insert(other);
}

void Mover::take_on_repair(const record::Saved& saved, record::Serial layout) {
  if (!needs_repair(*context_.record, saved) || saved.is_missing()) return;
  const CheckpointId& id = saved.checkpoint.id;
  const record::StoreLayout& seats = context_.catalog().of(id.world).layouts.at(layout);
  const record::Ring& ring = context_.catalog().ring_of(id.world, layout);
  for (const RankRange& ranks : saved.ranks)
    for (Rank rank = ranks.first; rank < ranks.end(); ++rank)
      if (owner_of(ring, seats, rank) == context_.config.self)
        duties_.try_emplace({id, rank}, Duty{.checkpoint = saved.checkpoint, .layout = layout, .is_repair = true});
}

void Mover::handle(Token from, const Acknowledgement& acknowledgement) {
  const auto found = duties_.find(acknowledgement.id.part);
  if (found != duties_.end() && found->second.spread) found->second.spread->handle(from, acknowledgement);
}

void Mover::handle(Token from, const Offer& offer) {
  if (const auto found = fetches_.find(offer.label.id().part); found != fetches_.end())
    found->second.handle(from, offer);
}

void Mover::handle(Token from, Blocks& blocks) {
  links_.note_answer(from, blocks.number);
  if (blocks.bytes) links_.note_blocks(from);
  if (const auto found = fetches_.find(blocks.id.part); found != fetches_.end()) found->second.handle(from, blocks);
}

Time Mover::poll() {
  Time next = kNever;
  for (auto& [part, duty] : duties_)
    next = std::min(next, duty.is_repair ? advance_repair(part, duty) : advance_save(part, duty));
  std::erase_if(fetches_, [&](const auto& each) { return !wanted_.contains(each.first); });
  wanted_.clear();
  for (auto& [part, fetch] : fetches_) next = std::min(next, fetch.poll());
  return std::min(next, links_.poll());
}

// A host's parts have the same holders, so they can share messages. Nothing is committed before the last comes anyway.
bool Mover::awaits_other_parts(const Checkpoint& checkpoint) const {
  if (std::cmp_not_equal(checkpoint.members, checkpoint.world_ranks)) return false;
  for (const record::Share& share : context_.record->worlds.at(checkpoint.id.world).placement)
    for (Rank rank = share.ranks.first; share.host == context_.config.self && rank < share.ranks.end(); ++rank)
      if (!is_saving({checkpoint.id, rank})) return true;
  return false;
}

// A rebuilding sends far less than a save, and the next loss may come at any time. One that stands still or has failed
// holds up nothing, since the save may be the only cure.
bool Mover::is_rebuilding(record::WorldId world) const {
  return exposed_.contains(world) && std::ranges::any_of(duties_, [&](const auto& each) {
           const auto& [part, duty] = each;
           if (!duty.is_repair || part.checkpoint.world != world || duty.retry_at != kLongAgo || !duty.error.empty())
             return false;
           if (!duty.spread) {
             const auto fetch = fetches_.find(part);
             return fetch == fetches_.end() || context_.now - fetch->second.progress_at() < kLongestRetry;
           }
           std::set<Token> silent;
           duty.spread->add_silent_holders(kLongestRetry, silent);
           return !duty.spread->is_done() && silent.empty();
         });
}

Time Mover::advance_save(const PartId& part, Duty& duty) {
  if (duty.layout == record::kNoSerial || !duty.new_part) return kNever;
  if (!duty.has_begun && awaits_other_parts(duty.checkpoint)) return kNever;
  if (!duty.spread) {
    if (handing_over_.contains(part.checkpoint.world)) return kNever;
    if (is_rebuilding(part.checkpoint.world)) return context_.now + kFirstRetry;
    const auto& before = context_.catalog().object(part.checkpoint.world, part.checkpoint.object).saved;
    const std::shared_ptr<Blob> base = before ? holdings_.find({{before->checkpoint.id, part.rank}}) : nullptr;
    const bool is_new = !std::exchange(duty.has_begun, true);
    duty.spread = std::make_unique<Spread>(context_, links_, duty.new_part, duty.layout, is_new, base.get());
  }
  const Time next = duty.spread->poll();
  duty.error = duty.spread->error();
  // If the disk has refused the part, the rank's file serves as well as a copy.
  if (holdings_.find({part})) holdings_.keep(duty.new_part);
  return next;
}

// After a loss or a notice, memory is better than nothing. A drain can wait.
bool Mover::must_stay_on_disk(const CheckpointId& id) const {
  const record::Saved& saved = *context_.saved(id);
  const bool is_whole_in_memory = saved.layout == context_.catalog().of(id.world).current_layout();
  return (saved.on_disk || is_whole_in_memory) && context_.record->has_drain();
}

Time Mover::advance_repair(const PartId& part, Duty& duty) {
  if (context_.now < duty.retry_at) return duty.retry_at;
  if (!duty.spread) {
    // A file is checked as it is sent. Reading all of it first as well would hold up the ranks' restore.
    std::shared_ptr<Blob> whole = holdings_.find({part});
    const bool is_in_doubt = context_.saved(part.checkpoint)->layout == record::kNoSerial || duty.retry_at != kLongAgo;
    if (whole && (is_in_doubt || !whole->space().on_disk())) whole = holdings_.find_verified({part});
    if (!whole) {
      const Fetch& fetching = fetch(part);
      duty.error = fetching.error();
      const bool is_in_vain = context_.now - fetching.progress_at() >= context_.config.timeout;
      duty.is_given_up = is_in_vain && duty.error.empty() &&
                         context_.catalog().object(part.checkpoint.world, part.checkpoint.object).is_last_resort();
      if (is_in_vain && !duty.is_given_up)
        duty.error = fmt::format("too few of the hosts that hold rank {}'s part answer", part.rank);
      duty.drain_error = duty.error;
      return kNever;
    }
    duty.spread = std::make_unique<Spread>(context_, links_, std::move(whole), duty.layout, false, nullptr);
  }
  duty.is_given_up = false;
  const Time next = duty.spread->poll();
  duty.error = duty.spread->error();
  if (duty.spread->is_done() && !duty.spread->on_disk() && must_stay_on_disk(part.checkpoint))
    duty.error = duty.spread->disk_error();
  if (duty.spread->is_done() || !duty.error.empty()) duty.drain_error = duty.error;
  if (duty.error.empty()) return next;
  context_.warn(fmt::format("the checkpoint of step {} cannot yet be repaired: {}", duty.checkpoint.step, duty.error));
  duty.spread.reset();
  return duty.retry_at = context_.now + kLongestRetry;
}

void Mover::add_complaints(record::StoreReport& report) const {
  const Duration patience = context_.config.timeout / 3;
  std::set<Token> silent;
  for (const auto& [part, duty] : duties_) {
    if (duty.spread) duty.spread->add_silent_holders(patience, silent);
    if (report.drain_error.empty()) report.drain_error = duty.drain_error;
    if (duty.is_given_up && std::ranges::count(report.given_up, part.checkpoint) == 0)
      report.given_up.push_back(part.checkpoint);
  }
  report.unresponsive.assign(silent.begin(), silent.end());
  const auto stands_still = [&](const auto& each) { return context_.now - each.second.progress_at() >= patience; };
  report.is_stuck = !silent.empty() || std::ranges::any_of(fetches_, stands_still);
  if (!report.is_stuck) report.moving = moving_worlds();
}

std::vector<record::WorldId> Mover::moving_worlds() const {
  std::set<record::WorldId> moving;
  for (const auto& [part, duty] : duties_) {
    const auto world = context_.record->worlds.find(part.checkpoint.world);
    const bool is_under_way = duty.spread ? !duty.spread->is_done() : duty.is_repair;
    if (world != context_.record->worlds.end() && world->second.move != 0 && is_under_way && duty.error.empty() &&
        duty.retry_at == kLongAgo)
      moving.insert(world->first);
  }
  return {moving.begin(), moving.end()};
}

// A checkpoint of which some part is still on its way from here cannot be committed, so the leader is spared the news.
std::vector<record::SpreadParts> Mover::report() const {
  std::vector<record::SpreadParts> all;
  std::set<CheckpointId> under_way;
  for (const auto& [part, duty] : duties_) {
    if (all.empty() || all.back().checkpoint.id != part.checkpoint)
      all.push_back({.checkpoint = duty.checkpoint, .layout = duty.layout, .is_repair = duty.is_repair});
    record::SpreadParts& parts = all.back();
    if (!duty.error.empty()) parts.error = duty.error;
    if (duty.checkpoint.step != parts.checkpoint.step) parts.error = record::kDifferentSteps;
    if (!duty.spread || !duty.spread->is_done()) {
      under_way.insert(part.checkpoint);
      continue;
    }
    parts.ranks.push_back(part.rank);
    parts.digest += mix(part.rank, duty.spread->label().part_bytes, duty.spread->label().checksum);
    parts.is_first_step |= duty.is_first_step;
    parts.on_disk &= duty.spread->on_disk();
    if (holdings_.has_disk() && parts.disk_error.empty()) parts.disk_error = duty.spread->disk_error();
  }
  std::erase_if(all, [&](const auto& parts) { return parts.error.empty() && under_way.contains(parts.checkpoint.id); });
  return all;
}

}  // namespace halyard::launcher::store
