#include "checkpoint/directory.h"

#include <algorithm>

#include "archive/durable_files.h"
#include "checkpoint/thresholds.h"
#include "collective/gossip.h"

namespace halyard::checkpoint {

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
          .command = session.stored().command,
          .is_same_work = session.stored().is_same_work,
          .outer = session.stored().outer};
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
void MessengerTeam::watch() {
  const Session& session = messenger_.session();
  if (!session.launch().restarts || session.launch().hosts == 1) return;
  const std::tuple present(phase_.load(), messages_.load(), archive::progress_with_files());
  const Duration passed = std::min(now() - seen_at_, kFailureCheckPeriod);  // this process may have been paused
  seen_at_ = now();
  unchanged_for_ = std::exchange(seen_, present) == present ? unchanged_for_ + passed : Duration();
  const auto [phase, messages, progress] = present;
  const Duration timeout = session.agent().settings().startup_timeout;
  if (phase == Phase::kIdle || unchanged_for_ < timeout / 2) return;
  const GossipTopic awaited(session.agent(), Gossip::kDirectoryIsAwaited, session.identity());
  if (phase == Phase::kInMessage) return awaited.raise_to(messages);
  if (unchanged_for_ < timeout || awaited.number() <= messages) return;
  unchanged_for_ = {};
  session.agent().bootstrap().report({.kind = Report::Kind::kDirectoryStalled}, {});
}

}  // namespace halyard::checkpoint
