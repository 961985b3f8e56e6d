#include "launcher/record/catalog_lineage.h"

#include <fmt/format.h>

#include <set>

#include "path/socket_address.h"

namespace halyard::launcher::record {
namespace {

// Which of the disks that held a committed checkpoint are here.
struct Attendance {
  const Receipt* latest = nullptr;
  uint32_t holders = 0;
  uint32_t voters = 0;
  std::vector<Witness> absent;

  // What was promised is kept. Beyond that, the absent machines must be too few to have gone on by themselves.
  bool is_quorum() const { return holders + latest->disks_lost >= latest->holders || 2 * voters >= latest->voters; }
  bool is_full() const { return holders >= latest->holders; }
};

struct Candidate {
  Checkpoint checkpoint;
  std::optional<Attendance> disks;             // if it is known to have been committed
  std::map<Rank, std::vector<Token>> sources;  // empty unless every part can be had
  bool has_unreadable_files = false;
};

// `replicas` are of one checkpoint. A disk that has nothing of it, or of the next, is an old or an empty one, whoever
// has had it.
std::set<Token> tenants_of(const Replicas& replicas, const Replicas& lineage) {
  std::set<Token> tenants;
  const auto add = [&](const Replica& each) { tenants.insert(each.store->tenants.begin(), each.store->tenants.end()); };
  std::ranges::for_each(replicas, add);
  for (const Replica& each : lineage)
    if (each.finding->checkpoint.parent == replicas[0].finding->checkpoint.id.stamp) add(each);
  return tenants;
}

const std::vector<Witness>& witnesses_of(const Replica& replica) {
  const std::vector<Finding>& all = replica.store->findings;
  const size_t other = replica.finding->witnesses_as.value_or(all.size());
  return (other < all.size() && all[other].receipt ? all[other] : *replica.finding).receipt.value().witnesses;
}

std::optional<Attendance> attendance_of(const Replicas& replicas, const std::set<Token>& tenants, bool counts_copies) {
  Attendance disks;
  std::span<const Witness> witnesses;
  for (const Replica& each : replicas) {
    if (each.finding->flaw != Finding::Flaw::kNone) continue;
    const std::optional<Receipt>& receipt = each.finding->receipt;
    if (receipt && (counts_copies || !receipt->is_of_copy) &&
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

// The furthest comes first.
std::vector<Candidate> candidates_in(const Replicas& lineage, const Replicas& unreadable) {
  std::map<std::pair<uint64_t, Stamp>, Replicas> by_count;
  for (const Replica& each : lineage) {
    const Stamp& stamp = each.finding->checkpoint.id.stamp;
    by_count[{stamp.count, stamp}].push_back(each);
  }
  std::vector<Candidate> candidates;
  uint64_t distance = 0;
  bool has_quorum = false;  // by the latest receipts so far that are not of copies
  for (auto& [order, replicas] : by_count) {
    Candidate candidate{.checkpoint = replicas[0].finding->checkpoint, .sources = sources_of(replicas)};
    // In format 3 the step stands for the distance, though steps may have counted down.
    if (Checkpoint& old = candidate.checkpoint; !old.command.is_known())
      old.distance = distance = std::max(distance, old.distance);
    for (const Replica& each : unreadable) {
      if (each.finding->checkpoint.id != candidate.checkpoint.id) continue;
      candidate.has_unreadable_files = true;
      replicas.push_back(each);
    }
    const std::set<Token> tenants = tenants_of(replicas, lineage);
    candidate.disks = attendance_of(replicas, tenants, false);
    if (candidate.disks) has_quorum = candidate.disks->is_quorum();
    if (const auto copy = attendance_of(replicas, tenants, true);
        copy && (candidate.disks ? copy->is_quorum() && !candidate.disks->is_full() : copy->is_quorum() || !has_quorum))
      candidate.disks = copy;
    candidates.push_back(std::move(candidate));
  }
  // At the same distance the counts decide.
  for (Candidate& old : candidates)
    for (const Candidate& later : candidates)
      if (later.checkpoint.has_counted_down_from(old.checkpoint))
        old.checkpoint.distance = std::min(old.checkpoint.distance, later.checkpoint.distance);
  std::ranges::sort(candidates, std::greater(), [](const Candidate& each) { return each.checkpoint.progress(); });
  return candidates;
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

Saved as_missing(const Checkpoint& checkpoint, const Attendance& disks) {
  const std::string cure =
      disks.is_full() ? "put them back" : "add the other machines, as hosts or spares" + name_absent(disks.absent);
  return {.checkpoint = checkpoint,
          .remark = fmt::format("{}; {}, or empty --checkpoint-dir to start afresh",
                                describe_lack(disks, checkpoint.step), cure)};
}

Saved as_saved(const Candidate& whole) {
  std::vector<Rank> ranks;
  for (const auto& [rank, hosts] : whole.sources) ranks.push_back(rank);
  return {.checkpoint = whole.checkpoint, .ranks = as_rank_ranges(std::move(ranks)), .sources = whole.sources};
}

// A checkpoint that is whole needs no receipt, since every member has given its part. With a quorum of the disks here,
// one that has neither all its parts nor a receipt was never committed.
StoredObject resume_from(const std::vector<Candidate>& candidates, const Candidate& whole) {
  StoredObject object{.saved = as_saved(whole), .on_disk = {whole.checkpoint.id.stamp}};
  object.reached = whole.checkpoint.progress();
  const bool has_quorum = std::ranges::any_of(candidates, [](const Candidate& each) { return each.disks.has_value(); });
  for (const Candidate& each : candidates) {
    const Stamp& stamp = each.checkpoint.id.stamp;
    if (&each > &whole && each.disks && object.on_disk.size() == 1) {
      object.on_disk.push_back(stamp);
      if (!each.sources.empty()) object.before = as_saved(each);
    } else if (has_quorum && !each.disks && each.sources.empty() && !each.has_unreadable_files) {
      object.leftovers.push_back(stamp);
    }
  }
  return object;
}

}  // namespace

StoredObject choose_checkpoint(const Replicas& lineage, const Replicas& unreadable, bool has_waited) {
  const std::vector<Candidate> candidates = candidates_in(lineage, unreadable);
  const auto whole = std::ranges::find_if(candidates, [](const Candidate& each) { return !each.sources.empty(); });
  StoredObject object = whole == candidates.end() ? StoredObject() : resume_from(candidates, *whole);
  for (const Candidate& each : candidates) {
    if (!each.disks) continue;
    const Attendance& disks = *each.disks;
    const Progress progress = each.checkpoint.progress();
    const bool goes_back = object.reached < progress;
    if (goes_back) object.passed_over = std::max(object.passed_over, progress);
    // The job that gave it up has gone on from an older one, and its receipts say where.
    const auto has_given_it_up = [&](const Candidate& other) {
      return other.disks && other.disks->latest->passed_over == progress && &other > &each;
    };
    if (goes_back && std::ranges::any_of(candidates, has_given_it_up)) continue;

    if (!object.saved || !disks.is_quorum() || (goes_back && !disks.is_full() && !has_waited))
      return {.saved = as_missing(each.checkpoint, disks)};
    const std::string lack = describe_lack(disks, each.checkpoint.step);
    if (goes_back)
      object.saved->remark = fmt::format("{}, so the job goes back to step {}", lack, object.reached.step);
    else if (!disks.is_full())
      object.saved->remark = lack + ", and a later checkpoint may be on the others" + name_absent(disks.absent);
    break;
  }
  return object;
}

}  // namespace halyard::launcher::record
