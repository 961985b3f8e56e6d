#include "launcher/planner/catalog_lineage.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "archive/rejection.h"
#include "path/socket_address.h"

namespace halyard::launcher::record {
namespace {

// Which of the disks that held a committed checkpoint are here.
struct Attendance {
  const Receipt* latest = nullptr;
  uint32_t holders = 0;
  uint32_t voters = 0;
  std::span<const Witness> witnesses;
  std::vector<Witness> absent;

  // What was promised is kept. Beyond that, the absent machines must be fewer than these.
  bool is_quorum() const { return is_within_promise() || has_most_voters(); }
  bool is_within_promise() const { return holders + latest->disks_lost >= latest->holders; }
  bool has_most_voters() const { return 2 * voters > latest->voters; }
  bool is_full() const { return holders >= latest->holders; }
};

struct Candidate {
  Checkpoint checkpoint;
  std::optional<Attendance> disks;             // if it is known to have been committed
  std::map<Rank, std::vector<Token>> sources;  // empty unless every part can be had
  bool may_be_committed = false;               // though it has no `disks`
  std::optional<Attendance> intent;
  std::vector<Attendance> by_each_kind;

  const Stamp& stamp() const { return checkpoint.id.stamp; }
  bool has_quorum_by_intent() const { return intent && intent->is_quorum(); }
  bool has_no_receipt() const { return !disks && !may_be_committed; }
  bool is_unproven() const { return has_no_receipt() && sources.empty(); }
};

// `replicas` are of one checkpoint. A disk that has nothing of it, or of the next, is an old or an empty one, whoever
// has had it.
std::set<Token> tenants_of(const Replicas& replicas, const Replicas& work, bool counts_intents) {
  const archive::Label& own = replicas[0].finding->checkpoint.label;
  std::set<Token> tenants;
  const auto add = [&](const Replica& each) {
    if (counts_intents || !each.finding->is_intent())
      tenants.insert(each.store->tenants.begin(), each.store->tenants.end());
  };
  std::ranges::for_each(replicas, add);
  for (const Replica& each : work)
    if (const Checkpoint& next = each.finding->checkpoint;
        next.parent_count == own.point.count && is_ancestor(own, next.label))
      add(each);
  return tenants;
}

const std::vector<Witness>& witnesses_of(const Replica& replica) {
  const std::vector<Finding>& all = replica.store->findings;
  const size_t other = replica.finding->witnesses_as.value_or(all.size());
  return (other < all.size() && all[other].receipt ? all[other] : *replica.finding).receipt.value().witnesses;
}

// By the latest receipt of that kind. One of a commit serves for one of a copy too.
std::optional<Attendance> attendance_of(const Replicas& replicas, const std::set<Token>& tenants, Receipt::Kind kind) {
  Attendance disks;
  std::span<const Witness>& witnesses = disks.witnesses;
  for (const Replica& each : replicas) {
    if (each.finding->flaw != Finding::Flaw::kNone || each.finding->is_intent() != (kind == Receipt::Kind::kIntent))
      continue;
    const std::optional<Receipt>& receipt = each.finding->receipt;
    if (receipt && receipt->kind <= kind &&
        (!disks.latest || std::tie(receipt->run, receipt->layout) > std::tie(disks.latest->run, disks.latest->layout)))
      disks.latest = &*receipt, witnesses = witnesses_of(each);
    // A host with files and no receipt was stopped before it heard of the commit.
    disks.holders += !receipt || receipt->role != Receipt::Role::kNone;
    disks.voters += !receipt || receipt->role == Receipt::Role::kVoter;
  }
  if (!disks.latest) return std::nullopt;
  if (witnesses.empty()) return disks;

  disks.voters = 0;
  for (const Witness& witness : witnesses) {
    if (tenants.contains(witness.host))
      disks.voters += witness.votes;
    else
      disks.absent.push_back(witness);
  }
  const auto most = static_cast<uint32_t>(disks.latest->holders - disks.absent.size());
  disks.holders = witnesses.size() == disks.latest->holders ? most : std::min(most, disks.holders);
  return disks;
}

std::map<Rank, std::vector<Token>> sources_of(const Replicas& replicas) {
  std::map<Rank, std::vector<Token>> sources;
  const size_t members = replicas[0].finding->checkpoint.members;
  for (const Replica& each : replicas)
    for (const auto& [ranks, shard] : each.finding->held)
      for (Rank rank = ranks.first; shard == kWhole && rank < ranks.end(); ++rank)
        sources[rank].push_back(each.member->token());
  if (sources.size() == members) return sources;

  std::map<std::pair<Rank, size_t>, std::map<Shard, Token>> by_code;
  for (const Replica& each : replicas)
    for (const auto& [ranks, shard] : each.finding->held)
      for (Rank rank = ranks.first; rank < ranks.end(); ++rank)
        if (!sources.contains(rank)) by_code[{rank, shard.data}][shard] = each.member->token();
  for (const auto& [code, shards] : by_code)
    if (shards.size() >= code.second)
      for (const auto& [shard, host] : shards) sources[code.first].push_back(host);
  if (sources.size() != members) sources.clear();
  return sources;
}

// An upgrade labels each disk's files alone, and some disks show more than others.
const Checkpoint& best_labelled(const Replicas& replicas) {
  const auto knowledge = [](const Replica& each) {
    const archive::Label& label = each.finding->checkpoint.label;
    return std::pair(label.distance, label.ancestry.size());
  };
  return std::ranges::max_element(replicas, {}, knowledge)->finding->checkpoint;
}

// Whether the job that began `save` did without it, as `other` shows.
bool was_discarded(const Candidate& save, const Candidate& other) {
  if (!save.has_no_receipt() || are_of_one_branch(save.checkpoint.label, other.checkpoint.label)) return false;
  if (!other.disks)
    return !other.sources.empty() && save.stamp().run == other.stamp().run && save.stamp() < other.stamp();
  const Receipt& receipt = *other.disks->latest;
  return receipt.settled.contains(save.stamp()) && std::ranges::count(receipt.abandoned, save.stamp()) == 0;
}

// A lost host's disk can make such a save whole. It would then compete with the one that was committed in its place.
void rule_out_discarded(std::vector<Candidate>& candidates) {
  for (Candidate& save : candidates)
    if (std::ranges::any_of(candidates, [&](const Candidate& other) { return was_discarded(save, other); }))
      save.sources.clear();
}

std::vector<Candidate> candidates_in(const Replicas& work, const Replicas& unreadable) {
  using enum Receipt::Kind;
  std::map<std::pair<uint64_t, Stamp>, Replicas> by_count;
  for (const Replica& each : work) {
    const Stamp& stamp = each.finding->checkpoint.id.stamp;
    by_count[{stamp.count, stamp}].push_back(each);
  }
  std::vector<Candidate> candidates;
  bool has_quorum = false;  // by the latest receipts so far that are not of copies
  for (auto& [order, replicas] : by_count) {
    Candidate candidate{.checkpoint = best_labelled(replicas), .sources = sources_of(replicas)};
    for (const Replica& each : unreadable) {
      if (each.finding->checkpoint.id != candidate.checkpoint.id) continue;
      candidate.may_be_committed = true;
      replicas.push_back(each);
    }
    const std::set<Token> tenants = tenants_of(replicas, work, false);
    candidate.disks = attendance_of(replicas, tenants, kCommit);
    if (candidate.disks) has_quorum = candidate.disks->is_quorum();
    if (candidate.disks) candidate.by_each_kind.push_back(*candidate.disks);
    const std::optional<Attendance> copy = attendance_of(replicas, tenants, kCopy);
    if (copy && (candidate.disks ? copy->is_quorum() && !candidate.disks->is_full() : copy->is_quorum() || !has_quorum))
      candidate.disks = copy;
    candidate.intent = attendance_of(replicas, tenants_of(replicas, work, true), kIntent);
    candidate.may_be_committed |= candidate.intent.has_value();
    for (const std::optional<Attendance>& each : {copy, candidate.intent})
      if (each) candidate.by_each_kind.push_back(*each);
    candidates.push_back(std::move(candidate));
  }
  rule_out_discarded(candidates);
  return candidates;
}

// Those that fit the wish, the best first.
std::vector<const Candidate*> by_the_rule(const std::vector<Candidate>& candidates, const archive::Wish& wish) {
  std::vector<archive::Label> labels;
  labels.reserve(candidates.size());
  for (const Candidate& each : candidates) labels.push_back(each.checkpoint.label);
  std::vector<archive::Label> committed;
  for (const Candidate& each : candidates)
    if (each.disks) committed.push_back(each.checkpoint.label);
  std::vector<const Candidate*> order;
  for (const size_t each : choose(labels, wish))
    if (!is_rejected(labels[each], committed, wish)) order.push_back(&candidates[each]);
  return order;
}

std::string name_absent(const std::vector<Witness>& absent) {
  constexpr size_t kMostNamed = 6;
  std::vector<std::string> names;
  for (const Witness& each : std::span(absent).first(std::min(absent.size(), kMostNamed)))
    names.push_back((each.index == kNoHost ? "a spare" : fmt::format("host {}", each.index)) +
                    (each.address.empty() ? "" : " at " + address_text(each.address)));
  if (absent.size() > kMostNamed) names.emplace_back("and more");
  return names.empty() ? "" : fmt::format(" (they were {})", fmt::join(names, ", "));
}

std::string describe_lack(const Attendance& disks, uint64_t step) {
  return disks.is_full() ? fmt::format("files of step {} are damaged or missing", step)
                         : fmt::format("only {} of the {} disks that held step {} are in this job", disks.holders,
                                       disks.latest->holders, step);
}

// `whole` is what these disks could give, or null.
Saved as_missing(const Checkpoint& checkpoint, const Attendance& disks, const Candidate* whole) {
  const std::string cure =
      disks.is_full() ? "put them back" : "add the other machines, as hosts or spares" + name_absent(disks.absent);
  std::string remark =
      fmt::format("{}; {}, or empty --checkpoint-dir to start afresh", describe_lack(disks, checkpoint.step), cure);
  if (whole && !disks.is_quorum())
    remark += fmt::format("; if they are gone for good, HALYARD_FORCE_RESUME=on goes on from step {}",
                          whole->checkpoint.step);
  return {.checkpoint = checkpoint, .remark = remark};
}

Saved as_saved(const Candidate& whole) {
  std::vector<Rank> ranks;
  for (const auto& [rank, hosts] : whole.sources) ranks.push_back(rank);
  return {.checkpoint = whole.checkpoint, .ranks = as_rank_ranges(std::move(ranks)), .sources = whole.sources};
}

// A checkpoint that is whole needs no receipt, since every member has given its part.
StoredObject resume_from(const std::vector<Candidate>& candidates, const Candidate& whole) {
  StoredObject object{.saved = as_saved(whole), .on_disk = {whole.checkpoint.id.stamp}};
  std::vector<const Candidate*> committed;
  std::vector<archive::Label> labels;
  for (const Candidate& each : candidates)
    if (!each.is_unproven()) committed.push_back(&each), labels.push_back(each.checkpoint.label);
  const std::vector<archive::Fate> fates = retain(labels, whole.checkpoint.label);
  for (size_t each = 0; each < fates.size(); ++each) {
    const Candidate& other = *committed[each];
    if (fates[each] == archive::Fate::kOtherBranch) object.abandoned.push_back(other.checkpoint.id.stamp);
    if (fates[each] != archive::Fate::kFallback || object.on_disk.size() > 1) continue;
    object.on_disk.push_back(other.checkpoint.id.stamp);
    if (!other.sources.empty()) object.before = as_saved(other);
  }
  return object;
}

// All that a job has committed beyond these receipts is whole here, if it cannot have gone on without these disks, and
// no more of its last holders are absent than it has promised to survive.
void settle_last_saves(StoredObject& object, uint64_t run, std::vector<Attendance> disks) {
  std::erase_if(disks, [&](const Attendance& each) { return each.latest->run != run; });
  const auto layout_of = [](const Attendance& each) { return each.latest->layout; };
  const auto was_needed = [](const Attendance& each) { return each.is_full() || each.has_most_voters(); };
  if (std::ranges::none_of(disks, was_needed)) return;
  const Attendance& last = *std::ranges::max_element(disks, {}, layout_of);
  if (last.is_within_promise()) return object.settled.add_run(run);
  if (object.open_run && object.open_run->run > run) return;
  OpenRun& open =
      object.open_run.emplace(OpenRun{.run = run, .needed = last.latest->holders - last.latest->disks_lost});
  std::ranges::transform(last.witnesses, std::back_inserter(open.holders), &Witness::host);
  if (open.holders.size() < open.needed) object.open_run.reset();
}

// `committed` is the object's checkpoint, or an ancestor of it. The job takes over what that one's receipts have
// settled. If it `is_last` of those with receipts, enough disks settle the rest of their writers' saves too.
void settle(StoredObject& object, const Candidate& committed, bool is_last) {
  for (const Attendance& disks : committed.by_each_kind) {
    const Receipt& receipt = *disks.latest;
    for (const Stamp& last : receipt.settled.last) object.settled.add(last);
    if (is_last) settle_last_saves(object, receipt.run, committed.by_each_kind);
  }
  for (const Attendance& disks : committed.by_each_kind)
    for (const Stamp& stamp : disks.latest->abandoned)
      if (object.settled.contains(stamp) && !object.has_on_disk(stamp) &&
          std::ranges::count(object.abandoned, stamp) == 0)
        object.abandoned.push_back(stamp);
}

// A work that has no receipt at all can still show that a save was never committed: enough of the disks that its
// incarnation wrote to are here, and it is not whole.
void settle_first_saves(StoredObject& object, const std::vector<Candidate>& candidates, const Replicas& work) {
  if (!std::ranges::all_of(candidates, &Candidate::has_no_receipt)) return;
  for (const Candidate& each : candidates) {
    std::set<const StoreReport*> disks;
    for (const Replica& replica : work)
      if (const Stamp& its = replica.finding->checkpoint.id.stamp;
          its.run == each.stamp().run && its.incarnation == each.stamp().incarnation)
        disks.insert(replica.store);
    if (each.is_unproven() && each.checkpoint.disks_needed > 0 && disks.size() >= each.checkpoint.disks_needed)
      object.settled.add(each.stamp());
  }
}

// The settled saves that have neither all their parts nor a receipt, unless they are of an abandoned branch.
std::vector<Stamp> unfinished_among(const std::vector<Candidate>& candidates, const StoredObject& object) {
  std::vector<Stamp> unfinished;
  for (const Candidate& each : candidates) {
    const auto is_its_branch = [&](const Candidate& other) {
      return std::ranges::count(object.abandoned, other.stamp()) > 0 &&
             are_of_one_branch(other.checkpoint.label, each.checkpoint.label);
    };
    if (each.is_unproven() && object.settled.contains(each.stamp()) && std::ranges::none_of(candidates, is_its_branch))
      unfinished.push_back(each.checkpoint.id.stamp);
  }
  return unfinished;
}

// The job that gave it up has gone on from another, and that one's receipts say so.
bool was_given_up(const Candidate& lacking, std::span<const Candidate* const> lesser) {
  return std::ranges::any_of(lesser, [&](const Candidate* other) {
    return other->disks && std::ranges::count(other->disks->latest->abandoned, lacking.checkpoint.id.stamp) > 0;
  });
}

}  // namespace

bool is_run_settled(WorldId world, ObjectId id, const StoredObject& object, const StoreReports& reports) {
  const OpenRun& open = object.open_run.value();
  std::set<Token> here;
  std::map<Stamp, Replicas> saves;
  for (const StoreOf& report : reports) {
    if (std::ranges::count(report.store->open_runs, CheckpointId{world, id}) == 0) continue;
    for (const Token tenant : report.store->tenants)
      if (std::ranges::count(open.holders, tenant) > 0) here.insert(tenant);
    for (const Finding& finding : report.store->findings) {
      const Checkpoint& found = finding.checkpoint;
      if (found.id.world != world || found.id.object != id || !object.is_in_doubt(found)) continue;
      if (finding.receipt || finding.flaw != Finding::Flaw::kNone) return false;
      saves[found.id.stamp].push_back({report, &finding});
    }
  }
  return here.size() >= open.needed &&
         std::ranges::all_of(saves, [](const auto& each) { return sources_of(each.second).empty(); });
}

// The best committed checkpoint says how many disks it takes to know that none is better.
StoredObject choose_checkpoint(const Replicas& work, const Replicas& unreadable, const Terms& terms) {
  const std::vector<Candidate> candidates = candidates_in(work, unreadable);
  const std::vector<const Candidate*> order = by_the_rule(candidates, terms.wish);
  const auto best = std::ranges::find_if(order, [](const Candidate* each) { return !each->sources.empty(); });
  const Candidate* whole = best == order.end() ? nullptr : *best;
  StoredObject object = whole ? resume_from(candidates, *whole) : StoredObject();
  if (whole && terms.wish.has_step && whole->checkpoint.step == terms.wish.step) {
    // A save that was cut short is of no branch, so it goes whichever step is chosen.
    Terms usual = terms;
    usual.wish = {.job = terms.wish.job};
    object.choice.leftovers = choose_checkpoint(work, unreadable, usual).choice.leftovers;
    std::erase(object.choice.leftovers, whole->checkpoint.id.stamp);
    return object;
  }

  for (auto each = order.begin(); each != order.end(); ++each) {
    const Candidate& committed = **each;
    const bool goes_back = each < best;
    if (!committed.disks || (goes_back && was_given_up(committed, {each + 1, order.end()}))) continue;
    const Attendance& disks = *committed.disks;
    const bool are_enough =
        disks.is_quorum() || (!goes_back && std::ranges::any_of(best, each + 1, &Candidate::has_quorum_by_intent));
    if (!whole || !(are_enough || terms.is_forced) || (goes_back && !disks.is_full() && !terms.has_waited))
      return {.saved = as_missing(committed.checkpoint, disks, whole)};
    const std::string lack = describe_lack(disks, committed.checkpoint.step);
    if (goes_back)
      object.saved.value().remark = fmt::format("{}, so the job goes back to step {}", lack, whole->checkpoint.step);
    else if (!disks.is_full())
      object.saved.value().remark = lack + ", and a later checkpoint may be on the others" + name_absent(disks.absent);
    break;
  }
  const auto has_receipts = [](const Candidate* each) { return each->disks.has_value(); };
  const auto is_own = [&](const Candidate* each) {
    return has_receipts(each) && are_of_one_branch(each->checkpoint.label, whole->checkpoint.label);
  };
  if (const auto own = std::find_if(best, order.end(), is_own); own != order.end())
    settle(object, **own, std::none_of(order.begin(), own, has_receipts));
  settle_first_saves(object, candidates, work);
  object.choice.leftovers = unfinished_among(candidates, object);
  return object;
}

}  // namespace halyard::launcher::record
