#include "launcher/left_shards.h"

#include <fcntl.h>

#include "base/digest.h"
#include "launcher/descriptors.h"

namespace halyard::launcher {
namespace {

LeftPart files_of_earlier_job(Rank rank, std::string_view name, Incarnation incarnation) {
  const uint64_t object = digest(std::as_bytes(std::span(name))) | 1;  // never kUnknownObject
  return {.object = object, .rank = rank, .incarnation = incarnation, .twin = LeftPart::kOfEarlierJob};
}

}  // namespace

LeftShards::LeftShards(Loop& loop, const Self& self, rendezvous::Rendezvous& rendezvous,
                       std::function<void(const LeftPart&)> on_superseded)
    : self_(self), rendezvous_(rendezvous), timer_(loop) {
  rendezvous.subscribe<rendezvous::OfferParts>([this](Token from, auto& offer) { on_offer(from, offer); });
  rendezvous.subscribe<rendezvous::SavedNothing>(
      [this](Token /*from*/, auto& news) { saved_nothing_.insert(news.processes.begin(), news.processes.end()); });
  rendezvous.subscribe<rendezvous::ReleaseParts>(
      [this, on_superseded = std::move(on_superseded)](Token /*from*/, auto& release) {
        for (const LeftPart& successor : release.successors) on_superseded(successor);
        for (const LeftPart& part : release.parts) kept_.erase(part);
      });
}

// A restore chooses between an object's two newest generations, so no more are kept. A replacement that leaves the one
// that it was given adds nothing but its name: the earlier file has that, and shards too.
void LeftShards::keep(const LeftPart& part, const Fd& file) {
  Kept kept{file ? Fd(fcntl(file.get(), F_DUPFD_CLOEXEC, kFirstKeptDescriptor)) : Fd()};
  if (!kept.file && part.generation != LeftPart::kOnDisk) return;
  std::map<uint64_t, LeftPart> by_generation;
  for (const auto& [each, its] : kept_)
    if (each.is_of_same_object(part)) by_generation[each.generation] = each;
  if (const auto same = by_generation.find(part.generation); same != by_generation.end())
    kept.file = std::move(kept_.extract(same->second).mapped().file);
  kept_[part] = std::move(kept);
  by_generation[part.generation] = part;
  if (by_generation.size() > 2) kept_.erase(by_generation.begin()->second);
  timer_.set(0s, [this] { offer(); });
}

void LeftShards::note_taken_over(const LeftPart& part) {
  taken_over_by_[{part.rank, part.object, part.twin}] = part;
  std::erase_if(kept_, [&](const auto& kept) { return successor_of(kept.first) != nullptr; });
  std::erase_if(offers_, [&](const auto& offer) {
    const LeftPart* successor = successor_of(offer.first);
    if (!successor) return false;
    rendezvous_.send_to(offer.second.launcher, rendezvous::ReleaseParts{{offer.first}, {*successor}});
    return true;
  });
}

// Only other launchers' parts are released, since those may be staying for them.
void LeftShards::note_finalizing(Identity process) {
  finalizing_[process.rank] = {.rank = process.rank};
  std::vector<LeftPart> successors;
  for (const auto& [part, offer] : offers_)
    if (part.rank == process.rank && part.incarnation < process.incarnation)
      successors.push_back(
          {.object = part.object, .rank = part.rank, .incarnation = process.incarnation, .twin = part.twin});
  for (const LeftPart& successor : successors) note_taken_over(successor);
}

void LeftShards::note_settled(Rank rank, std::string_view name) {
  note_taken_over(files_of_earlier_job(rank, name, 1));
  note_taken_over(files_of_earlier_job(rank, {}, 1));
}

std::optional<LeftPart> LeftShards::part_of_earlier_job(Rank rank, std::string_view name) const {
  const LeftPart part = files_of_earlier_job(rank, name, 0);
  return successor_of(part) ? std::nullopt : std::optional(part);
}

void LeftShards::note_saved_nothing(const rendezvous::SavedNothing::Process& process) {
  saved_nothing_.insert(process);
  const auto is_its = [&](const auto& each) {
    return each.first.rank == process.rank && each.first.generation != LeftPart::kOnDisk;
  };
  if (self_.placement && (std::ranges::any_of(kept_, is_its) || std::ranges::any_of(offers_, is_its)))
    rendezvous_.send_to(placement::kEveryone, rendezvous::SavedNothing{{process}});
}

const LeftPart* LeftShards::successor_of(const LeftPart& part) const {
  if (const auto last = finalizing_.find(part.rank); last != finalizing_.end() && part.twin == LeftPart::kOfEarlierJob)
    return &last->second;
  const auto found = taken_over_by_.find({part.rank, part.object, part.twin});
  return found != taken_over_by_.end() && found->second.incarnation > part.incarnation ? &found->second : nullptr;
}

void LeftShards::add_to(rendezvous::OfferParts& offer, const LeftPart& part) const {
  offer.parts.push_back(part);
  if (vital_.contains(part.rank)) offer.vital.push_back(part.rank);
}

void LeftShards::offer_to_everyone() {
  rendezvous::OfferParts all;
  for (const auto& [part, kept] : kept_) add_to(all, part);
  if (!empty()) rendezvous_.send_to(placement::kEveryone, std::move(all));
}

void LeftShards::withdraw_offers() {
  if (!empty()) rendezvous_.send_to(placement::kEveryone, rendezvous::OfferParts{});
  kept_.clear();
}

// A host that is cut off, or that has lost its majority, may have its ranks' only parts for as long as it can return.
// Files cost no memory, and are served for as long as a replacement takes over its set-up.
void LeftShards::offer() {
  const Duration lifetime = std::max(self_.settings.rejoin_timeout, 2 * self_.settings.startup_timeout);
  if (awaits_first_restore())
    for (auto& [part, kept] : kept_)
      if (part.generation == LeftPart::kOnDisk) kept.since = now();
  std::erase_if(kept_, [&](const auto& kept) { return now() - kept.second.since > lifetime; });
  std::map<Token, rendezvous::OfferParts> by_launcher;
  for (const auto& [part, kept] : kept_)
    if (self_.placement) add_to(by_launcher[self_.placement->holder(self_.host_of(part.rank)).token], part);
  for (auto& [launcher, offer] : by_launcher) {
    if (launcher == 0 || launcher == self_.token) continue;
    rendezvous::SavedNothing news;  // that launcher may have joined since
    for (const auto& process : saved_nothing_)
      if (std::ranges::count(offer.parts, process.rank, &LeftPart::rank) > 0) news.processes.push_back(process);
    if (!news.processes.empty()) rendezvous_.send_to(launcher, std::move(news));
    rendezvous_.send_to(launcher, std::move(offer));
  }
  if (!empty()) timer_.set(kFileQueryPeriod, [this] { offer(); });
}

void LeftShards::on_offer(Token from, const rendezvous::OfferParts& offer) {
  std::erase_if(offers_, [&](const auto& each) {
    const bool has_lapsed = !each.second.stands() && !is_awaited(each.first, each.second);
    return has_lapsed || (offer.parts.empty() && each.second.launcher == from);
  });
  rendezvous::ReleaseParts release;
  for (const LeftPart& part : offer.parts) {
    if (const LeftPart* successor = successor_of(part)) {
      release.parts.push_back(part);
      release.successors.push_back(*successor);
    } else {
      offers_[part] = {from, std::ranges::count(offer.vital, part.rank) > 0};
    }
  }
  if (!release.parts.empty()) rendezvous_.send_to(from, std::move(release));
}

bool LeftShards::has_checkpoints() const {
  return std::ranges::any_of(kept_, [](const auto& kept) { return kept.first.object != LeftPart::kUnknownObject; });
}

bool LeftShards::awaits_first_restore() const {
  return std::ranges::any_of(kept_, [](const auto& kept) {
    return kept.first.object == LeftPart::kUnknownObject || kept.first.twin == LeftPart::kOfEarlierJob;
  });
}

bool LeftShards::has_only_files() const {
  return !empty() &&
         std::ranges::all_of(kept_, [](const auto& kept) { return kept.first.generation == LeftPart::kOnDisk; });
}

bool LeftShards::has_part_of(Rank rank) const {
  return std::ranges::any_of(kept_, [&](const auto& kept) { return kept.first.rank == rank; });
}

bool LeftShards::is_vital_part_offered(Rank rank) const {
  return std::ranges::any_of(offers_, [&](const auto& each) {
    return each.first.rank == rank && each.second.is_vital && each.second.stands();
  });
}

const Fd* LeftShards::find(std::string_view name) const {
  const auto found = std::ranges::find(kept_, name, [](const auto& kept) { return kept.first.name(); });
  return found == kept_.end() || !found->second.file ? nullptr : &found->second.file;
}

std::vector<OfferedPart> LeftShards::list(const LeftPart& like, JobId job) const {
  std::vector<OfferedPart> parts;
  for (const auto& [part, kept] : kept_)
    if (part.is_like(like)) parts.push_back({part, self_.token});
  for (const auto& [part, offer] : offers_)
    if (part.is_like(like) && offer.stands()) parts.push_back({part, offer.launcher});
  for (auto& [part, launcher] : parts)
    while (part.generation != LeftPart::kOnDisk && saved_nothing_.contains({job, part.rank, part.incarnation + 1}))
      ++part.incarnation;
  return parts;
}

bool LeftShards::are_offers_fresh(const LeftPart& like, Time since) const {
  return std::ranges::none_of(offers_, [&](const auto& each) {
    return each.first.is_like(like) && each.second.stands() && each.second.heard_at < since;
  });
}

std::set<Token> LeftShards::keepers_of_files() const {
  std::set<Token> keepers;
  for (const auto& [part, offer] : offers_)
    if (part.generation == LeftPart::kOnDisk && offer.stands()) keepers.insert(offer.launcher);
  return keepers;
}

// Only the launcher that runs a rank is offered its parts again and again. The wait ends well before a restore would
// fail for the silence, since a machine that has had notice may be gone for good.
bool LeftShards::is_awaited(const LeftPart& part, const Offer& offer) const {
  if (part.generation != LeftPart::kOnDisk || part.object == LeftPart::kUnknownObject ||
      part.twin == LeftPart::kOfEarlierJob)
    return false;
  return self_.placement && self_.host_of(part.rank) == self_.host &&
         now() - offer.heard_at < std::min<Duration>(kSilenceOfNeededLeaver, self_.settings.startup_timeout / 2);
}

std::set<Token> LeftShards::awaited_keepers() const {
  std::set<Token> keepers;
  for (const auto& [part, offer] : offers_)
    if (is_awaited(part, offer)) keepers.insert(offer.launcher);
  return keepers;
}

}  // namespace halyard::launcher
