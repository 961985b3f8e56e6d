#include "launcher/store/receipts.h"

#include <set>

#include "launcher/store/retention.h"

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

void Receipts::inherit(const Checkpoint& checkpoint, bool same_command, const Receipt& receipt,
                       std::unique_ptr<Space> file) {
  Filed filed{checkpoint, receipt, std::move(file), true, same_command};
  filed.receipt.held.clear();  // the leader is told what is really there
  filed_.emplace(std::pair(checkpoint.id.world, checkpoint.id.object), std::move(filed));
}

std::vector<record::Finding> Receipts::findings() const {
  std::vector<record::Finding> found;
  std::vector<uint32_t> with_witnesses;
  for (const auto& [object, filed] : filed_) {
    if (!filed.inherited || !context_.is_news(filed.checkpoint)) continue;
    record::Finding finding{filed.checkpoint, filed.same_command};
    std::vector<record::Witness>& witnesses = finding.receipt.emplace(filed.receipt).witnesses;
    const auto alike = std::ranges::find_if(
        with_witnesses, [&](uint32_t each) { return found[each].receipt.value().witnesses == witnesses; });
    if (alike == with_witnesses.end())
      with_witnesses.push_back(found.size());
    else
      finding.witnesses_as = *alike, witnesses.clear();
    found.push_back(std::move(finding));
  }
  return found;
}

Receipt Receipts::receipt_for(const record::Saved& saved) const {
  const record::WorldId world = saved.checkpoint.id.world;
  const record::StoreLayout& layout = context_.catalog().of(world).layouts.at(saved.layout);
  const record::Ring& ring = context_.catalog().ring_of(world, saved.layout);
  // A job that has heirs cannot go on without them.
  const std::vector<Token>& voters =
      layout.heirs.are_needed(ring, saved.checkpoint.redundancy) ? layout.heirs.hosts : context_.record->keepers;
  std::set<Token> holders;
  Receipt receipt{.layout = saved.layout,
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

void Receipts::write_new(Disk& disk) {
  retry_at_ = kNever;
  error_.clear();
  for (const auto& [world, stored] : context_.catalog().worlds)
    for (const auto& [id, object] : stored.objects)
      if (object.saved && object.saved->on_disk && wants_copies(*context_.record, object.saved->checkpoint.id))
        write(disk, *object.saved, stored.run == 0 ? context_.catalog().least_run : stored.run, !object.is_accepted());
}

// A host that once held the object notes that it went on elsewhere, so that no job takes this disk for the latest.
void Receipts::write(Disk& disk, const record::Saved& saved, uint64_t run, bool is_of_copy) try {
  const CheckpointId& id = saved.checkpoint.id;
  const auto [first, last] = filed_.equal_range({id.world, id.object});
  const auto is_current = [&](const auto& each) {
    const Filed& filed = each.second;
    return (!filed.inherited || filed.receipt.run == run) && filed.receipt.is_of_copy == is_of_copy &&
           filed.checkpoint.id == id && filed.receipt.layout == saved.layout;
  };
  if (std::any_of(first, last, is_current)) return;
  // Working out the holders takes long in a large job, and they change only with the layout.
  const auto alike = std::find_if(first, last, [&](const auto& each) {
    const Filed& filed = each.second;
    return !filed.inherited && filed.receipt.layout == saved.layout && filed.checkpoint.id.stamp.run == id.stamp.run &&
           filed.checkpoint.id.stamp.incarnation == id.stamp.incarnation && filed.keepers == context_.record->keepers;
  });
  Receipt receipt = alike == last ? receipt_for(saved) : alike->second.receipt;
  receipt.passed_over = context_.catalog().object(id.world, id.object).passed_over;
  receipt.run = run;
  receipt.is_of_copy = is_of_copy;
  if (receipt.role == Receipt::Role::kNone && (first == last || is_of_copy)) return;

  // A store that has taken over several folders has several receipts, and is now one holder.
  std::vector<decltype(filed_)::iterator> replaced;
  for (auto each = first; each != last; ++each)
    if (each->second.checkpoint.id == id && (!is_of_copy || each->second.is_of_own_copy())) replaced.push_back(each);
  std::stable_partition(replaced.begin(), replaced.end(),
                        [](const auto& each) { return !each->second.receipt.is_of_copy; });
  Filed filed{
      saved.checkpoint, receipt,
      disk.write_receipt(saved.checkpoint, receipt, replaced.empty() ? nullptr : replaced[0]->second.file.get())};
  filed.keepers = context_.record->keepers;
  for (size_t each = 0; each < replaced.size(); ++each) {
    if (each > 0) replaced[each]->second.file->remove();
    filed_.erase(replaced[each]);
  }
  filed_.emplace(std::pair(id.world, id.object), std::move(filed));
} catch (const std::runtime_error& error) {
  error_ = error.what();
  context_.warn("this host " + error_);
  retry_at_ = context_.now + kLongestRetry;
}

bool Receipts::has_any_of_lineage(const Checkpoint& checkpoint) const {
  const auto [first, last] = filed_.equal_range({checkpoint.id.world, checkpoint.id.object});
  return std::any_of(first, last,
                     [&](const auto& each) { return each.second.checkpoint.lineage == checkpoint.lineage; });
}

void Receipts::drop_old() {
  for (auto& [object, filed] : filed_) warn_if_passed_over(filed);
  for (auto each = filed_.begin(); each != filed_.end();) {
    const bool stays = (!each->second.is_of_own_copy() || wants_copies(*context_.record, each->second.checkpoint.id)) &&
                       !is_obsolete(*context_.record, each->second.checkpoint, {each->second.same_command});
    if (!stays) each->second.file->remove();
    each = stays ? std::next(each) : filed_.erase(each);
  }
}

void Receipts::remove(const CheckpointId& id) {
  std::erase_if(filed_, [&](const auto& each) {
    if (each.second.checkpoint.id == id) each.second.file->remove();
    return each.second.checkpoint.id == id;
  });
}

void Receipts::warn_if_passed_over(Filed& filed) {
  const Checkpoint& own = filed.checkpoint;
  if (!filed.inherited || context_.catalog().may_resume(own.id.world, own.id.object)) return;
  if (std::exchange(filed.judged, true) || own.id.stamp.run == context_.catalog().of(own.id.world).run ||
      is_obsolete(*context_.record, own, {filed.same_command}))
    return;
  const record::StoredObject& object = context_.catalog().object(own.id.world, own.id.object);
  const std::optional<record::Saved>& saved = object.saved;
  if (!object.refusal.empty()) return;
  if (!saved || saved->checkpoint.lineage != own.lineage) {
    context_.warn(
        fmt::format("this host's --checkpoint-dir holds step {} of another job, from which this one has not resumed; "
                    "its files stay",
                    own.step));
  } else if (own.distance > saved->checkpoint.distance && saved->remark.empty() &&
             !saved->checkpoint.has_counted_down_from(own)) {
    context_.warn(
        fmt::format("this host's --checkpoint-dir knows of step {}, but the job has resumed from an earlier one; start "
                    "this machine together with the others",
                    own.step));
  }
}

}  // namespace halyard::launcher::store
