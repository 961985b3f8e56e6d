#include "archive/claim.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <optional>

#include "archive/gated_folder.h"
#include "archive/patience.h"
#include "base/digest.h"
#include "base/threads.h"

namespace halyard::archive {
namespace {

constexpr std::string_view kClaim = "claim";

// The processes of one holder share a lock on a byte of its own, so that a paused one does not shut out its successor.
off_t byte_of(const Ticket& claim) { return static_cast<off_t>(1 + (claim.holder >> 2)); }

// Two mounts of one store on one machine may each keep their own locks, and then have different devices.
uint64_t keeper_of_locks(const Fd& lock) {
  struct stat status {};
  require_success(fstat(lock.get(), &status));
  std::string id;
  std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), id);
  return id.empty() ? 0 : mix(digest(std::as_bytes(std::span(id))), status.st_dev);
}

// Nothing if the claim has gone. Opening it makes NFS ask the server.
std::optional<Duration> touched_at(const Folder& folder, const Ticket& claim) try {
  struct stat status {};
  require_success(fstat(folder.open(claim.name(kClaim), O_RDONLY).get(), &status));
  return std::chrono::seconds(status.st_mtim.tv_sec) + Duration(status.st_mtim.tv_nsec);
} catch (const std::system_error& error) {
  if (shows_absence(error) || error.code().value() == ESTALE) return std::nullopt;
  throw;
}

}  // namespace

Claim::Claim(const std::filesystem::path& object, uint64_t holder, Incarnation incarnation, uint64_t run)
    : folder_(Folder::reach_own(object)),
      lock_(folder_.open("lock", O_RDONLY | O_CREAT | O_NOFOLLOW)),
      ticket_{run, incarnation, holder} {
  const std::vector<Ticket> claims = Ticket::among(folder_.own_names(), kClaim);
  if (!claims.empty()) ticket_.number = std::max(run, claims.back().number + 1);
  const auto first = std::ranges::find(claims, holder, &Ticket::holder);
  first_number_ = first == claims.end() ? ticket_.number : first->number;

  if (lock_byte(lock_, byte_of(ticket_))) ticket_.kernel = keeper_of_locks(lock_);
  file_ = make_empty_file(folder_, name());
  try {
    toucher_->thread = start_thread("halyard-claim", [this, ended = toucher_->living.get_future().share()] {
      while (ended.wait_for(kTouchPeriod) == std::future_status::timeout) futimens(file_.get(), nullptr);
    });
    require_right_of_way();
    remove_old_claims();
  } catch (const std::exception&) {
    withdraw();
    throw;
  }
}

std::string Claim::name() const { return ticket_.name(kClaim); }

// Of two jobs that come at once, at least one sees the other, since each looks after it has made its own claim.
void Claim::require_right_of_way() {
  const std::vector<Ticket> claims = Ticket::among(folder_.own_names(), kClaim);
  std::multimap<uint64_t, Ticket> rivals;  // the copies of the latest claim of each that did not come later
  for (const Ticket& claim : claims) {
    if (claim.is_later_incarnation_of(ticket_)) throw_superseded();
    const bool came_later = follows_an_incarnation() && claim.number > first_number_ && !rivals.contains(claim.holder);
    if (claim.holder == ticket_.holder || came_later) continue;
    // A launcher that its job has lost may still keep an earlier one.
    std::erase_if(rivals,
                  [&](const auto& each) { return each.first == claim.holder && each.second.number < claim.number; });
    rivals.emplace(claim.holder, claim);
  }
  const off_t own = byte_of(ticket_);
  if (!follows_an_incarnation() && (is_locked(lock_, 0, own) || is_locked(lock_, own + 1, 0))) throw InUse();
  std::vector<Ticket> doubtful;
  for (const auto& [holder, claim] : rivals) {
    if (has_lasting_lock(claim) || is_locked(lock_, byte_of(claim), 1)) throw InUse();
    const bool would_see_its_lock = claim.kernel != 0 && claim.kernel == ticket_.kernel;
    if (!would_see_its_lock) doubtful.push_back(claim);
  }
  if (is_touched(doubtful)) throw InUse();
}

LastingClaim LastingClaim::of(const std::filesystem::path& object, const std::string& name) {
  const Folder folder = Folder::reach_own(object);
  Ticket copy = Ticket::among({&name, 1}, kClaim).at(0);
  const Fd original = folder.open(name, O_RDONLY);
  copy.kernel = lock_byte(original, 0) ? keeper_of_locks(original) : 0;
  LastingClaim claim{object / copy.name(kClaim), folder.open(copy.name(kClaim), O_RDONLY | O_CREAT | O_NOFOLLOW)};
  lock_byte(claim.lock, 0);
  return claim;
}

bool Claim::has_lasting_lock(const Ticket& claim) const {
  bool has = false;
  if_possible([&] { has = is_locked(folder_.open(claim.name(kClaim), O_RDONLY), 0, 1); });
  return has;
}

bool Claim::is_touched(std::span<const Ticket> claims) const {
  const Duration present = touched_at(folder_, ticket_).value_or(Duration());
  std::map<Ticket, Duration> recent;
  for (const Ticket& claim : claims)
    if (const auto time = touched_at(folder_, claim); time && present - *time < kMostClockSkew) recent[claim] = *time;
  const auto has_changed = [&](const auto& seen) {
    return touched_at(folder_, seen.first).value_or(seen.second) != seen.second;
  };
  return !recent.empty() && comes_true(kClaimWatch, [&] { return std::ranges::any_of(recent, has_changed); });
}

// Each job keeps its first claim, for its right of way, and its latest.
void Claim::remove_old_claims() const {
  const Duration present = touched_at(folder_, ticket_).value_or(Duration());
  const std::vector<Ticket> claims = Ticket::among(folder_.own_names(), kClaim);
  std::map<uint64_t, Duration> last_seen;  // by holder
  for (const Ticket& claim : claims) last_seen[claim.holder] = touched_at(folder_, claim).value_or(present);
  for (const Ticket& claim : claims) {
    const bool is_between =
        claim.holder == ticket_.holder && claim.number > first_number_ && claim.number < ticket_.number;
    if (is_between || present - last_seen[claim.holder] > kClaimLifetime) remove_file(folder_, claim.name(kClaim));
  }
}

void Claim::withdraw() {
  toucher_.reset();
  file_ = {};
  if_possible([&] { remove_file(folder_, name()); });
  lock_ = {};
}

void Claim::release() {
  if_possible([&] {
    for (const Ticket& claim : Ticket::among(folder_.own_names(), kClaim))
      if (claim.holder == ticket_.holder && claim.number <= ticket_.number && claim != ticket_)
        remove_file(folder_, claim.name(kClaim));
  });
  withdraw();
}

}  // namespace halyard::archive
