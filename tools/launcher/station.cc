#include "launcher/station.h"

#include <bit>

#include "base/text.h"
#include "launcher/process/capacity.h"
#include "launcher/process/thresholds.h"
#include "path/sockets.h"

namespace halyard::launcher {
namespace {

bool is_asked_to_relay() try {
  const char* setting = std::getenv("HALYARD_RELAY");
  return !setting || *setting == 0 || parse_switch(setting);
} catch (const Error& error) {
  fail(HALYARD_BAD_SETTING, "HALYARD_RELAY: {}", error.what());
}

}  // namespace

Station::Station(const Host& host, Worlds& worlds) : host_(host), worlds_(worlds), may_relay_(is_asked_to_relay()) {
  if (may_relay_ && std::max(host.options.hosts, host.options.most_hosts) > 2) start_relay();
  if (host.options.hosts > 1 && host.options.tasks == 0) measure_room();
}

void Station::set_route(const IpAddress& route) {
  route_ = route;
  if (host_.options.hosts == 1 || host_.settings.interfaces.empty())
    spawner_.set_variable("HALYARD_INTERFACES", address_text(route));
  if (!host_.settings.ip_version && route.version() == IpVersion::k6) spawner_.set_variable("HALYARD_IP_VERSION", "6");
}

void Station::set_index(HostIndex index, const record::Shape& shape) {
  const RankRange before = std::exchange(block_, shape.block_of(index < shape.hosts() ? index : 0));
  const bool is_new = index != index_ || block_.first != before.first || block_.count != before.count;
  if (is_new && index != kNoHost) spawner_.bind_cores(host_.options.tasks > 0 ? shape.block_of(0) : block_);
  job_ranks_ = std::max(shape.ranks(), host_.options.ranks);
  const bool begins_to_relay = may_relay_ && !relays_ && shape.hosts() > 2;
  if (std::exchange(index_, index) == index && !begins_to_relay) return;
  status_server_.reset();
  if (begins_to_relay) start_relay();
  spawner_.set_variable("HALYARD_STATUS_PORT", "0");  // and not that of a job which this one was started from
  if (index == kNoHost) return;
  if (host_.options.hosts > 1) serve_status();
}

// It listens wherever the ranks do. The job can run without it.
void Station::serve_status() {
  const Settings& settings = host_.settings;
  try {
    const PortRange ports = settings.ports;
    if (ports.first != 0 && ports.last - ports.first <= block_.count)
      fail(HALYARD_NO_RESOURCES, "the ranks need all of HALYARD_PORTS");
    const IpAddress address =
        settings.interfaces.empty() ? route_ : address_to_bind(select_addresses(settings, route_.version()));
    const std::optional<HostIndex> number = host_.options.tasks > 0 ? std::nullopt : std::optional(index_);
    const auto on_abort = [this](const AbortNotice& notice) {
      std::ignore = write(abort_notices_.write.get(), &notice, sizeof notice);
    };
    // The relay needs the same port for UDP. Each server is made while the last still has its own.
    int tries_left = 3;
    do {
      status_server_ = std::make_unique<inspect::Server>(host_.secret, number, address, ports, on_abort,
                                                         std::bind_front(&relay::Relay::take_call, &host_.relay));
    } while (relays_ && !bind_relay(address) && ports.first == 0 && --tries_left > 0);
    spawner_.set_variable("HALYARD_STATUS_PORT", std::to_string(status_server_->port()));
  } catch (const Error& error) {
    host_.output.say(fmt::format("halyard top will not see this host from the others: {}", error.what()));
  }
}

void Station::start_relay() try {
  relays_ = true;
  host_.relay.start();
} catch (const std::exception& error) {
  host_.output.say(fmt::format("this host will not relay for the others: {}", error.what()));
}

bool Station::bind_relay(const IpAddress& address) try {
  const uint16_t port = status_server_->port();
  host_.relay.listen(bind_socket(SOCK_DGRAM, address, {port, port}).socket);
  return true;
} catch (const Error&) {
  return false;
}

void Station::read_abort_notice() {
  if (AbortNotice notice; read(abort_notices_.read.get(), &notice, sizeof notice) == sizeof notice)
    for (auto& [id, world] : worlds_) world.on_abort_notice(notice);
}

// For ranks, beside the processes that could not be killed. A range that was always too small is the user's mistake.
size_t Station::ports_left() const {
  const size_t held = host_.processes.children.count_abandoned();
  return held == 0 ? SIZE_MAX : std::max(ranks_for_ports(host_.settings.ports), held) - held;
}

uint32_t Station::most_guests() const {
  const auto beyond_own = [&](size_t ranks) { return std::max(ranks, own_ranks()) - own_ranks(); };
  const size_t watched = 2 * host_.options.ranks + record::kMostRanksByResizing;
  return std::min<size_t>(
      {most_guests_, static_cast<size_t>(job_ranks_), beyond_own(ports_left()), beyond_own(watched)});
}

bool Station::lacks_ports(const Record& record) const {
  const size_t left = ports_left();
  const auto needs_more = [&](const auto& each) {
    return !each.second.closed && each.second.ranks_on(host_.token).size() > left;
  };
  return left != SIZE_MAX && (left < own_ranks() || std::ranges::any_of(record.worlds, needs_more));
}

// Between incarnations the latest measurement stands. A large number is rounded, so that the report seldom changes.
void Station::measure_room() {
  constexpr size_t kMostCountedExactly = 32;
  room_check_.set(kRoomCheck, [this] { measure_room(); });
  std::vector<pid_t> running;
  for (auto& [id, world] : worlds_)
    for (const auto& [rank, process] : world.ranks().processes())
      if (process.stage() == RankProcess::Stage::kWorking) running.push_back(process.member_pid());
  if (running.empty() && !worlds_.empty()) return;
  const size_t own = own_ranks();
  size_t room = std::max(room_for_ranks(running, host_.settings.ports), own) - own;
  if (room > kMostCountedExactly) room -= room % (std::bit_floor(room) / 8);
  most_guests_ = std::min<size_t>(room, host_.options.most_guests);
}

}  // namespace halyard::launcher
