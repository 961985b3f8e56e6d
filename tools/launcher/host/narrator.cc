#include "launcher/host/narrator.h"

namespace halyard::launcher {

std::string describe_restart(const Record& record, const record::World& world) {
  if (is_absent(world.cause.host)) return world.cause.text + "; starting without it";
  const bool counts = world.cause.kind != Cause::Kind::kMove && world.restarts_in_a_row > 0 &&
                      world.restarts_in_a_row <= record.restarts && record.restarts != JobOptions::kEndlessRestarts;
  return fmt::format("{}; restarting every rank{}{}", world.cause.text,
                     world.cause.at_checkpoint ? " at a checkpoint" : "",
                     counts ? fmt::format(" ({} of {})", world.restarts_in_a_row, record.restarts) : "");
}

void Narrator::follow(const Record& record) {
  if (!std::exchange(has_begun_, true)) {
    holders_ = holders_of(record);
    resizings_ = record.resizing.count;
    if (record.version > 1 && !record.has_tasks() && std::ranges::count(holders_, host_.token) == 0)
      host_.output.say(host_.options.spare
                           ? "this machine waits as a spare"
                           : fmt::format("the job is already running; until host {} fails or is drained, "
                                         "this machine waits as a spare",
                                         host_.options.host_index));
  }
  follow_self(record);
  follow_shards(record);
  if (record.has_tasks()) return;  // see TaskLedger
  tell_of_obstacle(record);
  for (const auto& [id, world] : record.worlds) {
    const auto [known, is_new] = incarnations_.try_emplace(id, world.incarnation);
    if (std::exchange(known->second, world.incarnation) == world.incarnation && !is_new) continue;
    host_.output.events().record("placement {}", record.version);
    if (world.incarnation > 0) follow_world(record, world);
  }
}

void Narrator::follow_self(const Record& record) {
  const record::Member* member = record.member(host_.token);
  const record::Member before = std::exchange(self_, member ? *member : record::Member{.leaving = self_.leaving});
  if (before.index != kNoHost && before.stays() && self_.leaving == record::Member::Leaving::kDrain)
    host_.output.say(fmt::format("draining host {}, as halyard drain asked", before.index));
  if (self_.index == before.index) return;
  const record::Departure* departure = record.departure_of(host_.token);
  if (self_.index != kNoHost) {
    const bool is_own_place = record.has_tasks() || record.resizing.count != resizings_;
    if (record.version > 1)
      host_.output.say(
          fmt::format("joining the running job {} host {}", is_own_place ? "as" : "in place of", self_.index));
    host_.output.events().record("holding {}", self_.index);
  } else if (departure ? departure->lost : self_.stays()) {
    host_.output.say(fmt::format("this machine is no longer host {}, and {}", before.index,
                                 record.has_tasks() ? "will join the pool again" : "stands by as a spare"));
  }
}

void Narrator::tell_of_obstacle(const Record& record) {
  const bool wants_resizing = record.resizing.range.most != 0 || host_.options.balance;
  if (wants_resizing && !record.recut.obstacle.empty() && !std::exchange(has_told_obstacle_, true) &&
      record.worlds.at(0).runs_on(0, host_.token))
    host_.output.say(
        fmt::format("warning: the job keeps its {}, since {}", record.shape.text(), record.recut.obstacle));
}

void Narrator::follow_shards(const Record& record) {
  bool is_rebuilding = false;
  for (const auto& [world, stored] : record.catalog.worlds)
    for (const auto& [id, object] : stored.objects)
      is_rebuilding |=
          object.saved && object.saved->layout != record::kNoSerial && object.saved->layout != stored.current_layout();
  if (std::exchange(is_rebuilding_, is_rebuilding) != is_rebuilding)
    host_.output.events().record("{} {}", is_rebuilding ? "rebuilding" : "rebuilt", record.version);
}

// Rank 0's output is the one that people watch, and a scheduler merges the output of all hosts. So a restart is
// explained only there, and on the host that is at fault.
void Narrator::follow_world(const Record& record, const record::World& world) {
  const bool is_watched = world.share_of(0).host == host_.token;
  if (is_watched || world.cause.host == host_.token) host_.output.say(describe_restart(record, world));
  const std::vector<Token> before = std::exchange(holders_, holders_of(record));
  const bool is_resized = std::exchange(resizings_, record.resizing.count) != record.resizing.count;
  if (is_resized) host_.output.events().record("resized {} {}", record.ranks, record.hosts);
  if (is_resized && is_watched)
    host_.output.say(
        (record.resizing.has_gone_back ? "its new shape has failed, so the job goes back to " : "the job now has ") +
        record.shape.text());
  for (HostIndex index = 0; is_watched && !is_resized && index < record.hosts; ++index)
    if (holders_[index] != before[index] && !is_absent(before[index]) && holders_[index] != host_.token)
      host_.output.say(fmt::format("host {} has left the job, and {} spare has taken its ranks", index,
                                   holders_[index] == kNoToken ? "no" : "a"));
  for (const Rank rank : world.ranks_on(host_.token))
    if (const HostIndex home = record.shape.home_of(rank); home != self_.index)
      host_.output.say(fmt::format("running rank {} here until a spare takes host {}", rank, home));
}

}  // namespace halyard::launcher
