#include "checkpoint/storage/directory.h"

#include <algorithm>

#include "archive/durable_files.h"
#include "archive/patience.h"
#include "base/threads.h"
#include "checkpoint/session/thresholds.h"
#include "collective/gossip.h"
#include "path/secret.h"

namespace halyard::checkpoint {
namespace {

// Whether a file can be written there within that time. One that takes longer may only have outwaited an outage.
std::future<bool> probe_directory(const std::filesystem::path& directory, Duration limit) {
  const auto answer = std::make_shared<std::promise<bool>>();
  std::future<bool> result = answer->get_future();
  start_thread("halyard-disk", [=, deadline = now() + limit] {
    const bool is_written = archive::if_possible([&] {
      const Folder folder = Folder::reach(directory);
      const std::string name = fmt::format("probe-{:x}", random_word());
      archive::write_new_file(folder, name, {bytes_of(uint8_t{0})});
      archive::remove_file(folder, name);
    });
    answer->set_value(is_written && now() < deadline);
  }).detach();
  return result;
}

}  // namespace

bool is_claim_keeper(const Session& session) {
  const Members& members = session.group().members();
  std::set<HostIndex> hosts;
  std::vector<Rank> firsts;
  for (const Rank rank : members.ranks())
    if (hosts.insert(session.agent().host_of(rank)).second) firsts.push_back(rank);
  for (size_t keeper = 0; keeper < kClaimKeepers; ++keeper)
    if (firsts[keeper * firsts.size() / kClaimKeepers] == session.agent().self().rank) return true;
  return false;
}

archive::SharedDirectory::Options options_for_files(const Session& session, const Options& options,
                                                    const archive::Layout& layout, bool was_used) {
  const Members& members = session.group().members();
  std::set<HostIndex> hosts;
  for (const Rank rank : members.ranks()) hosts.insert(session.agent().host_of(rank));
  // GCC 12 destroys the members of a nested aggregate twice, if a later initializer throws.
  archive::Owner owner{options.program, options.description, {members.ranks().begin(), members.ranks().end()}};
  return {.directory = options.directory,
          .name = options.full_name(),
          .owner = std::move(owner),
          .member = members.self(),
          .layout = layout,
          .job = session.launch().job,
          .incarnation = world_incarnation,
          .host = session.agent().host_of(session.agent().self().rank),
          .group_hosts = static_cast<int>(hosts.size()),
          .job_hosts = static_cast<int>(session.launch().hosts),
          .was_used = was_used,
          .may_resize = options.is_named || session.is_whole_job(),
          .is_whole_job = session.is_whole_job(),
          .command = session.stored().command,
          .is_same_work = session.stored().is_same_work,
          .outer = session.stored().outer,
          .is_in_described_loop = options.place.descriptions != 0,
          .has_name_of_outer = options.place.outermost == options.name,
          .launch = session.launch().page ? session.launch().page->launch.load() : 0};
}

constexpr auto kAppend = [](Bytes& own, ByteView more) { own.insert(own.end(), more.begin(), more.end()); };

// The top of the tree is member 0, and the shares reach it in the tree's order.
void MessengerTeam::gather(ByteView own, ByteSpan all) {
  communicate([&] {
    Bytes shares(own.begin(), own.end());
    messenger_.collect(shares, kAppend);
    const Tree& tree = messenger_.session().group().members().tree();
    for (size_t index = 0; !tree.parent() && index < tree.order().size(); ++index)
      std::ranges::copy(ByteView(shares).subspan(index * own.size(), own.size()),
                        all.subspan(tree.order()[index] * own.size()).begin());
  });
}

void MessengerTeam::broadcast(ByteSpan bytes, int root) {
  communicate([&] {
    Bytes body;
    if (messenger_.session().group().members().self() == root) kAppend(body, bytes);
    if (root != 0) messenger_.collect(body, kAppend);
    messenger_.spread(body);
    HALYARD_ASSERT(body.size() == bytes.size());
    std::ranges::copy(body, bytes.begin());
  });
}

// An error here is not one that every member has, so the session must break.
void MessengerTeam::communicate(FunctionRef<void()> body) {
  const Phase before = phase_;
  if (before != Phase::kIdle) phase_ = Phase::kInMessage, ++messages_;
  const std::optional<Error> error = error_of([&] { messenger_.session().check(), body(); });
  phase_ = before;
  if (!error) return;
  messenger_.session().fail(*error);
  throw Error(*error);
}

void MessengerTeam::use(FunctionRef<void()> call) try {
  phase_ = Phase::kOnDisk;
  call();
  phase_ = Phase::kIdle;
} catch (...) {
  phase_ = Phase::kIdle;
  throw;
}

// A file system that answers nobody is waited for, since no other host would do better.
void MessengerTeam::watch(const std::filesystem::path& directory) {
  const Session& session = messenger_.session();
  if (!session.launch().restarts || session.launch().hosts == 1) return;
  const Phase phase = phase_;
  const uint64_t messages = messages_;
  const std::tuple present(phase, messages, phase == Phase::kOnDisk ? archive::progress_with_files() : 0);
  if (present != seen_) probe_ = {};
  const Duration passed = std::min(now() - seen_at_, kFailureCheckPeriod);  // this process may have been paused
  seen_at_ = now();
  unchanged_for_ = std::exchange(seen_, present) == present ? unchanged_for_ + passed : Duration();
  const Duration timeout = session.agent().settings().startup_timeout;
  if (phase == Phase::kIdle || unchanged_for_ < timeout / 2) return;
  const GossipTopic awaited(session.agent(), Gossip::kDirectoryIsAwaited, session.identity());
  if (phase == Phase::kInMessage) {
    if (awaited.number() >= messages) return;
    if (!probe_.valid()) error_of([&] { probe_ = probe_directory(directory, timeout / 2); });
    if (!probe_.valid() || probe_.wait_for(0s) != std::future_status::ready) return;
    if (probe_.get()) awaited.raise_to(messages);
    unchanged_for_ = {};
    return;
  }
  if (unchanged_for_ < timeout || awaited.number() <= messages) return;
  unchanged_for_ = {};
  session.agent().bootstrap().report({.kind = Report::Kind::kDirectoryStalled}, {});
}

}  // namespace halyard::checkpoint
