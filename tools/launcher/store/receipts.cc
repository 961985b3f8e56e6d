#include "launcher/store/receipts.h"

#include <set>

namespace halyard::launcher::store {

using record::Receipt;

namespace {

record::Witness witness_for(const record::Record& record, Token host, bool votes) {
  record::Witness witness{.host = host, .votes = votes};
  if (const record::Member* member = record.member(host)) {
    witness.index = member->index;
    if (const AddressList& addresses = member->applicant.contact.addresses; addresses.size() > 0)
      witness.address = addresses[0];
  }
  return witness;
}

}  // namespace

void add_shard(std::vector<record::HeldShards>& held, Rank rank, Shard shard) {
  const auto run = std::ranges::find(held, std::pair(shard, rank),
                                     [](const auto& each) { return std::pair(each.shard, each.ranks.end()); });
  if (run == held.end())
    held.push_back({{rank, 1}, shard});
  else
    ++run->ranks.count;
}

void Receipts::inherit(const Checkpoint& checkpoint, const Receipt& receipt, Token writer,
                       std::unique_ptr<Space> file) {
  filed_.emplace(std::pair(checkpoint.id.world, checkpoint.id.object),
                 Filed{checkpoint, receipt, writer, std::move(file), true});
}

void Receipts::adopt(Disk& disk, const Checkpoint& checkpoint, const Receipt& receipt, Token writer) {
  const auto [first, last] = filed_.equal_range({checkpoint.id.world, checkpoint.id.object});
  const auto known = std::find_if(first, last, [&](const auto& each) {
    const Filed& filed = each.second;
    return filed.checkpoint.id == checkpoint.id && filed.writer == writer &&
           filed.is_intent() == (receipt.kind == Receipt::Kind::kIntent);
  });
  const auto age = [](const Receipt& each) { return std::pair(each.run, each.layout); };
  if (known != last && age(known->second.receipt) >= age(receipt)) return;
  inherit(checkpoint, receipt, writer,
          disk.write_receipt(checkpoint, receipt, known == last ? nullptr : known->second.file.get(), writer));
  if (known != last) filed_.erase(known);
}

std::vector<record::Finding> Receipts::findings() const {
  std::vector<record::Finding> found;
  std::vector<uint32_t> with_witnesses;
  for (const auto& [object, filed] : filed_) {
    if (!filed.inherited || !context_.is_news(filed.checkpoint)) continue;
    record::Finding finding{filed.checkpoint, context_.has_own_words(filed.checkpoint)};
    finding.receipt.emplace(filed.receipt).held.clear();  // the leader is told what is really there
    std::vector<record::Witness>& witnesses = finding.receipt->witnesses;
    const auto alike = std::ranges::find_if(
        with_witnesses, [&](uint32_t each) { return found[each].receipt.value().witnesses == witnesses; });
    if (alike == with_witnesses.end())
      with_witnesses.push_back(found.size());
    else
      finding.witnesses_as = *alike, witnesses.clear();
    found.push_back(std::move(finding));
  }
  choices_.add_to(found);
  return found;
}

Receipt Receipts::receipt_for(const record::Saved& saved, record::Serial serial) const {
  const record::WorldId world = saved.checkpoint.id.world;
  const record::StoreLayout& layout = context_.catalog().of(world).layouts.at(serial);
  const record::Ring& ring = context_.catalog().ring_of(world, serial);
  // A job that has heirs cannot go on without them.
  const std::vector<Token>& voters =
      layout.heirs.are_needed(ring, saved.checkpoint.redundancy) ? layout.heirs.hosts : context_.record->keepers;
  std::set<Token> holders;
  Receipt receipt{.layout = serial,
                  .voters = static_cast<uint32_t>(voters.size()),
                  .disks_lost = static_cast<uint32_t>(disk_losses_survived(ring, saved.checkpoint.redundancy))};
  for (const RankRange& ranks : saved.ranks) {
    for (Rank rank = ranks.first; rank < ranks.end(); ++rank) {
      for (const record::Holder& holder : holders_of(ring, layout, saved.checkpoint.redundancy, rank)) {
        holders.insert(holder.host);
        if (holder.host == context_.config.self) add_shard(receipt.held, rank, holder.shard);
      }
    }
  }
  receipt.holders = static_cast<uint32_t>(holders.size());
  for (const bool votes : {true, false}) {
    for (const Token host : ring) {
      if (!holders.contains(host) || (std::ranges::count(voters, host) > 0) != votes) continue;
      if (host == context_.config.self) receipt.role = votes ? Receipt::Role::kVoter : Receipt::Role::kSpare;
      if (receipt.witnesses.size() < Receipt::kMostWitnesses)
        receipt.witnesses.push_back(witness_for(*context_.record, host, votes));
    }
  }
  return receipt;
}

// A holder hears of a layout before it takes any piece under it, so every commit finds the intent on the disks.
void Receipts::write_new(Disk& disk) {
  using enum Receipt::Kind;
  retry_at_ = kNever;
  error_.clear();
  for (const auto& [world, stored] : context_.catalog().worlds) {
    const uint64_t run = stored.run == 0 ? context_.catalog().least_run : stored.run;
    for (const auto& [id, object] : stored.objects) {
      const record::Saved* latest = object.latest_on_disk();
      if (!latest || latest->is_missing() || !wants_copies(*context_.record, latest->checkpoint.id)) continue;
      if (latest->on_disk) write(disk, *latest, latest->layout, run, object.is_accepted() ? kCommit : kCopy);
      const bool awaits_commit = latest->layout < stored.current_layout() || !latest->on_disk;
      if (awaits_commit && !stored.layouts.empty() && !context_.record->ending)
        write(disk, *latest, stored.current_layout(), run, kIntent);
    }
  }
}

// A host that once held the object notes that it went on elsewhere, so that no job takes this disk for the latest.
void Receipts::write(Disk& disk, const record::Saved& saved, record::Serial layout, uint64_t run,
                     Receipt::Kind kind) try {
  const CheckpointId& id = saved.checkpoint.id;
  const auto [first, last] = filed_.equal_range({id.world, id.object});
  const auto is_current = [&](const auto& each) {
    const Filed& filed = each.second;
    return filed.receipt.run == run && filed.receipt.kind == kind && filed.checkpoint.id == id &&
           filed.receipt.layout == layout;
  };
  if (std::any_of(first, last, is_current)) return;
  // Working out the holders takes long in a large job, and they change only with the layout.
  const auto alike = std::find_if(first, last, [&](const auto& each) {
    const Filed& filed = each.second;
    return !filed.inherited && filed.receipt.layout == layout && filed.checkpoint.id.stamp.run == id.stamp.run &&
           filed.checkpoint.id.stamp.incarnation == id.stamp.incarnation && filed.keepers == context_.record->keepers;
  });
  Receipt receipt = alike == last ? receipt_for(saved, layout) : alike->second.receipt;
  const record::StoredObject& object = context_.catalog().object(id.world, id.object);
  receipt.abandoned = object.abandoned;
  receipt.settled = object.settled;
  receipt.settled.remove_run(run);  // which a launcher of this job may have left on the disks, and which goes on
  if (id.stamp.run == run) receipt.settled.add(id.stamp);
  receipt.run = run;
  receipt.kind = kind;
  if (receipt.role == Receipt::Role::kNone && (first == last || kind != Receipt::Kind::kCommit)) return;
  if (kind == Receipt::Kind::kCommit) choices_.write(disk, saved.checkpoint);
  replace(disk, {.checkpoint = saved.checkpoint,
                 .receipt = std::move(receipt),
                 .writer = context_.config.self,
                 .keepers = context_.record->keepers});
} catch (const std::runtime_error& error) {
  error_ = error.what();
  context_.warn("this host " + error_);
  retry_at_ = context_.now + kLongestRetry;
}

// A store that has taken over several folders has several receipts, and is now one holder.
void Receipts::replace(Disk& disk, Filed filed) {
  const CheckpointId id = filed.checkpoint.id;
  const auto [first, last] = filed_.equal_range({id.world, id.object});
  std::vector<All::iterator> replaced;
  for (auto each = first; each != last; ++each)
    if (const Filed& old = each->second; old.checkpoint.id == id && old.receipt.kind >= filed.receipt.kind &&
                                         (old.is_own_extra() || !filed.is_own_extra()))
      replaced.push_back(each);
  std::ranges::stable_sort(replaced, {}, [](const auto& each) { return each->second.receipt.kind; });
  const bool takes_its_name = !replaced.empty() && replaced[0]->second.is_intent() == filed.is_intent();
  filed.file = disk.write_receipt(filed.checkpoint, filed.receipt,
                                  takes_its_name ? replaced[0]->second.file.get() : nullptr, filed.writer);
  for (size_t each = 0; each < replaced.size(); ++each) {
    if (each > 0 || !takes_its_name)
      remove_file(context_, filed.checkpoint, *replaced[each]->second.file, Removal::kSurplus);
    filed_.erase(replaced[each]);
  }
  filed_.emplace(std::pair(id.world, id.object), std::move(filed));
}

bool Receipts::has_any_of_branch(const Checkpoint& checkpoint) const {
  const record::Saved* own = context_.catalog().object(checkpoint.id.world, checkpoint.id.object).latest_on_disk();
  const auto [first, last] = filed_.equal_range({checkpoint.id.world, checkpoint.id.object});
  return std::any_of(first, last, [&](const auto& each) {
    const archive::Label& label = each.second.checkpoint.label;
    return record::are_of_one_branch(label, checkpoint.label) &&
           !(own && (label.point == own->checkpoint.label.point || is_ancestor(label, own->checkpoint.label)));
  });
}

void Receipts::drop_old() {
  for (auto& [object, filed] : filed_) warn_if_passed_over(filed);
  std::erase_if(filed_, [&](const auto& each) {
    const Filed& filed = each.second;
    const bool is_surplus = filed.is_own_extra() && !wants_copies(*context_.record, filed.checkpoint.id);
    const std::optional<Removal> why = is_surplus ? Removal::kSurplus : reason_to_remove(context_, filed.checkpoint);
    if (why) remove_file(context_, filed.checkpoint, *filed.file, *why);
    return why.has_value();
  });
}

void Receipts::remove(const CheckpointId& id, Removal why) {
  for (auto [each, last] = filed_.equal_range({id.world, id.object}); each != last;) {
    const bool goes = each->second.checkpoint.id == id;
    if (goes) remove_file(context_, each->second.checkpoint, *each->second.file, why);
    each = goes ? filed_.erase(each) : std::next(each);
  }
}

void Receipts::warn_if_passed_over(Filed& filed) {
  const Checkpoint& own = filed.checkpoint;
  if (!filed.inherited || context_.catalog().may_resume(own.id.world, own.id.object)) return;
  if (std::exchange(filed.judged, true) || own.id.stamp.run == context_.catalog().of(own.id.world).run ||
      reason_to_remove(context_, own))
    return;
  const record::StoredObject& object = context_.catalog().object(own.id.world, own.id.object);
  const std::optional<record::Saved>& saved = object.saved;
  if (!object.choice.refusal.empty() || object.choice.wish().has_step) return;
  if (!saved || saved->checkpoint.label.work != own.label.work) {
    context_.warn(
        fmt::format("this host's --checkpoint-dir holds step {} of another job, from which this one has not resumed; "
                    "its files stay",
                    own.step));
  } else if (is_late_work(object, own.label) && saved->remark.empty()) {
    context_.warn(
        fmt::format("this host's --checkpoint-dir knows of step {}, but the job has resumed from an earlier one; start "
                    "this machine together with the others",
                    own.step));
  }
}

}  // namespace halyard::launcher::store
