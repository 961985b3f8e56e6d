#include "store/simulation/job.h"

#include <gtest/gtest.h>

#include "base/digest.h"
#include "base/text.h"

namespace halyard::launcher::store {

using record::Cause;
using record::WorldReport;

void for_each_seed(const std::function<void(uint64_t)>& trial) {
  const char* chosen = getenv("STORE_SEEDS");
  const std::vector<std::string_view> words = split(chosen ? chosen : "1,100", ',');
  const uint64_t first = parse_integer(words.at(0), 0, UINT32_MAX);
  for (uint64_t seed = first; seed < first + parse_integer(words.at(1), 1, UINT32_MAX); ++seed) {
    trial(seed);
    ASSERT_FALSE(testing::Test::HasFailure()) << "STORE_SEEDS=" << seed << ",1";
  }
}

Disks empty_disks(size_t count) {
  Disks disks(count);
  std::ranges::generate(disks, std::make_shared<FakeDisk>);
  return disks;
}

Job::Job(uint64_t seed, const Shape& shape) : chance{seed}, shape_(shape) {
  std::vector<Applicant> founders;
  for (HostIndex index = 0; index < shape.hosts; ++index)
    founders.push_back({{add_host(shape.disks.empty() ? nullptr : shape.disks[index]).token}, index, UINT32_MAX});
  record_ = std::make_shared<record::Record>(record::found_job(split_mix(chance.state), shape.ranks, founders,
                                                               {.count = shape.tasks, .ranks = shape.tasks > 0}));
  for (HostIndex index = 0; index < shape.hosts; ++index)
    hosts[index].node = std::make_unique<record::Node>(founders[index], record::Timing(), *record_, now_);
  for (Host& host : hosts) run_launcher(host);
}

Host& Job::add_host(std::shared_ptr<FakeDisk> disk) {
  Host& host = hosts.emplace_back();
  host.token = split_mix(chance.state);
  host.disk = std::move(disk);
  if (host.disk) host.disk->writes_left = UINT64_MAX;
  if (host.disk) host.disk->tenant = host.token;
  host.store = std::make_unique<Store>(Config{.self = host.token,
                                              .window = shape_.window,
                                              .words = digest(std::as_bytes(std::span(shape_.command))),
                                              .forces_resumption = shape_.forces_resumption},
                                       host.memory, host.disk.get());
  if (shape_.hosts >= record::kLeastRingForRelief) host.store->note_load(false, 1024 * kMiB);
  host.report.most_guests = shape_.ranks;
  return host;
}

Host& Job::add_spare(std::shared_ptr<FakeDisk> disk) {
  std::vector<Token> members;
  for (const auto& [token, member] : record_->members) members.push_back(token);
  Host& host = add_host(std::move(disk));
  host.node = std::make_unique<record::Node>(Applicant{{host.token}}, record::Timing(), members, now_);
  run_launcher(host);
  return host;
}

void Job::drain(const Host& leaver) { host(leaver.token).report.drains = {{split_mix(chance.state), leaver.token}}; }

void Job::fail_rank(Rank rank) {
  for (WorldReport& report : host_of(rank).report.worlds)
    report.failure = Cause{.kind = Cause::Kind::kExit, .rank = rank};
}

void Job::end_task(record::WorldId task, bool succeeds) {
  const auto has_ended = [&] {
    for (Host& host : hosts) {
      for (WorldReport& report : host.report.worlds) {
        if (report.world == task && succeeds) report.phase = WorldReport::Phase::kFinished;
        if (report.world == task && !succeeds) report.failure = Cause{.kind = Cause::Kind::kAbort, .rank = 0};
      }
    }
    return record_->tasks.done.contains(task) || record_->tasks.failed.contains(task);
  };
  EXPECT_TRUE(run_until(has_ended));
}

Ticket Job::ask(Incarnation incarnation, Rank rank, StoreRequest request, Bytes part, record::WorldId world) {
  for (Host& host : hosts) {
    if (!host.is_on() || host.seen == 0 || !host.node->record()->worlds.contains(world)) continue;
    const record::World& known = host.node->record()->worlds.at(world);
    if (!known.is_open(incarnation) || known.waits() || known.share_of(rank).host != host.token) continue;
    request.bytes = part.size();
    request.command = {.program = 1,
                       .arguments = digest(std::as_bytes(std::span(shape_.command))),
                       .is_described = shape_.is_described};
    host.store->serve({++requests_, world, incarnation, rank, request, host.memory.holding(std::move(part))}, now_);
    host.wake_at = now_;
    return host.tickets[requests_] = std::make_shared<std::optional<Reply>>();
  }
  return nullptr;
}

bool Job::run_until(const std::function<bool()>& condition, Duration most) {
  const Time end = now_ + most;
  while (!condition()) {
    Time next = network_.empty() ? end : std::min(end, network_.begin()->first);
    for (const Host& host : hosts)
      if (host.is_on()) next = std::min(next, host.wake_at);
    now_ = std::max(now_ + 1ns, next);
    if (now_ >= end) return false;
    if (!network_.empty() && network_.begin()->first <= now_) deliver(network_.extract(network_.begin()).mapped());
    for (Host& host : hosts)
      if (host.is_on() && host.wake_at <= now_) run_launcher(host);
  }
  return true;
}

void Job::send(Host& from, Token to, Channel channel, const Bytes& message) {
  ASSERT_LE(message.size(), Transport::kLongestMessage);
  longest_message = std::max(longest_message, message.size());
  if (channel == Channel::kRecord) from.bytes_sent += message.size();
  if (channel == Channel::kShards) shard_traffic += message.size(), from.shards_sent += message.size();
  for (int copies = 1 - chance.percent(percent_lost) + chance.percent(percent_lost); copies > 0; --copies) {
    const Duration delay = 200us + (chance.percent(percent_lost) ? chance.up_to(50ms) : 0s);
    network_.emplace(now_ + delay, Packet{from.token, to, channel, message});
  }
}

bool Job::is_damaged(const Packet& packet) {
  for (size_t at = 0; percent_damaged > 0 && at < packet.message.size(); at += 1500)
    if (chance.percent(percent_damaged)) return true;
  return false;
}

void Job::deliver(const Packet& packet) {
  Host& to = host(packet.to);
  if (!to.is_on() || to.is_cut_off != host(packet.from).is_cut_off) return;
  if (packet.channel != Channel::kRecord && is_damaged(packet)) {
    Host& from = host(packet.from);
    to.store->note_damage(from.token, now_);
    if (from.is_on()) from.store->note_damage(to.token, now_);
    to.wake_at = from.wake_at = now_;
    return;
  }
  if (packet.channel == Channel::kRecord) to.bytes_received += packet.message.size();
  if (packet.channel == Channel::kRecord) {
    to.node->handle(packet.from, packet.message, now_);
  } else if (!to.store_is_deaf) {
    std::vector<Body> bodies = unbundle(packet.message);
    ASSERT_EQ(bodies.size(), 1U);
    to.store->handle(packet.from, std::move(bodies[0]), now_);
  }
  run_launcher(to);
}

// The ranks start and end at once, and are always ready to move.
void Job::follow_record(Host& host) {
  const record::Record* known = host.node->record();
  if (!known || known->version == host.seen || (host.seen == 0 && !known->member(host.token))) return;
  if (host.store_lags) return;
  host.seen = known->version;
  if (known->version > record_->version) {
    judge_.note_version(*record_, *known);
    for (const Host& each : hosts)
      if (each.disk) Judge::note_commits(*record_, *known, *each.disk);
    record_ = std::make_shared<record::Record>(*known);
  }
  host.store->set_record(known->version == record_->version ? record_ : std::make_shared<record::Record>(*known), now_);
  std::vector<WorldReport> reports;
  for (const auto& [id, world] : known->worlds) {
    if (!world.uses(host.token)) continue;
    const WorldReport* before = host.report.of(id);
    reports.push_back(
        before && before->incarnation == world.incarnation
            ? *before
            : WorldReport{.world = id, .incarnation = world.incarnation, .phase = WorldReport::Phase::kMet});
    reports.back().move = world.move;
  }
  host.report.worlds = std::move(reports);
}

void Job::run_launcher(Host& host) {
  record::Version version = 0;
  do {
    version = host.node->record() ? host.node->record()->version : 0;
    follow_record(host);
    host.wake_at = host.store->poll(now_);
    if (host.disk) Judge::check_removals(*record_, *host.disk);
    if (host.disk && !host.disk->has_power()) return host.crash();
    host.report.store = host.store->report();
    host.node->set_report(host.report, version);
    host.wake_at = std::min(host.wake_at, host.node->poll(now_));
  } while (host.node->record() && host.node->record()->version != version);

  for (const record::Outgoing& each : host.node->take_outbox()) send(host, each.to, Channel::kRecord, each.message);
  for (const Outgoing& each : host.store->take_outbox()) send(host, each.to, each.channel, each.message);
  std::ranges::move(host.store->take_warnings(), std::back_inserter(warnings));
  for (const Answer& answer : host.store->take_answers()) {
    const Ticket ticket = host.tickets.extract(answer.id).mapped();
    Reply& reply = ticket->emplace(Reply{answer.answer});
    if (Bytes buffer; answer.part) {
      const ByteView bytes = answer.part->space().read(0, answer.answer.bytes, buffer);
      reply.part.assign(bytes.begin(), bytes.end());
      reply.is_file = answer.part->space().on_disk();
    }
  }
  if (host.disk && host.disk->is_unreadable) host.has_files_again_at = now_ + kLongestRetry;
  if (now_ >= host.has_files_again_at) judge_.check_holder(host.token, *host.store);
  if (!host.node->may_exit(now_)) return;
  judge_.check_leaver(host.token, *record_);
  host.crash();
}

std::string Job::describe() {
  const record::WorldCatalog& stored = record_->catalog.of(0);
  std::string text = fmt::format("version {}, incarnation {}, closed {}, move {}, layout {}; {}\n", record_->version,
                                 world().incarnation, world().closed, world().move, stored.current_layout(),
                                 record_->ending.value_or(world().cause).text);
  for (const auto& [id, object] : stored.objects)
    if (const auto& saved = object.saved)
      text +=
          fmt::format("object {}: step {}, layout {}; {}\n", id, saved->checkpoint.step, saved->layout, saved->remark);
  for (const Host& host : hosts) {
    const record::Member* member = record_->member(host.token);
    text += fmt::format("host {:04x}: on {}, version {}, keeper {}", host.token >> 48, host.is_on(), host.seen,
                        record_->is_keeper(host.token));
    text += member ? fmt::format(", index {}, stays {}\n", static_cast<int>(member->index), member->stays()) : "\n";
  }
  for (const std::string& warning : warnings) text += warning + "\n";
  return text;
}

bool Job::is_settled() {
  if (world().closed || world().move != 0) return false;
  for (const auto& [token, member] : record_->members)
    if (!host(token).is_on() || !member.stays() || host(token).seen != record_->version) return false;
  const record::WorldCatalog& stored = record_->catalog.of(0);
  for (const auto& [id, object] : stored.objects)
    if (object.saved && !object.saved->is_missing() && object.saved->layout != stored.current_layout()) return false;
  return stored.layouts.empty() || !needs_layout(*record_, 0, ring_for(*record_, record_->catalog.latest_ring()));
}

}  // namespace halyard::launcher::store
