// A real hub founds a job of 10,000 hosts, on a modelled network and clock.
#include <gtest/gtest.h>

#include <deque>
#include <functional>

#include "base/split_mix.h"
#include "launcher/mesh/hub.h"
#include "launcher/mesh/hub_server.h"
#include "launcher/mesh/roster_tree.h"
#include "path/socket_address.h"

namespace halyard::launcher::mesh {
namespace {

// Connection N is host N. Every link carries 1 Gbit/s, and the first packet on a route takes up to 3 s.
class FirstStart {
 public:
  static constexpr HostIndex kHosts = 10'000;

  // Of the heads, one in so many is lost as it gets the roster.
  explicit FirstStart(HostIndex lost_heads_in) : lost_heads_in_(lost_heads_in) {}

  // Until every host has the roster.
  Duration run() {
    for (HostIndex host = 0; host < kHosts; ++host)
      after(new_route(), [=, this] { tell_hub(host, Join{kFit, applicant(host)}); });
    tick();
    while (founded_ < kHosts && now_ < 120s) {
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    return now_;
  }

 private:
  static constexpr Fit kFit{.ranks = 4 * kHosts, .hosts = kHosts, .failure_timeout = 2s};
  static constexpr Duration kOneWay = 1ms;
  static constexpr Duration kPerByte = 8ns;

  struct Packet {
    std::shared_ptr<const Message> message;
    size_t bytes = 0;
  };

  static Applicant applicant(HostIndex host) {
    const IpAddress address = parse_address(fmt::format("10.0.{}.{}", host / 250, host % 250 + 1)).value();
    return {{100 + host, {address}, 7000}, host, 1};
  }
  void after(Duration delay, std::function<void()> action) { events_.emplace(now_ + delay, std::move(action)); }
  Duration new_route() { return Duration(split_mix(random_) % Duration(3s).count()) + 6 * kOneWay; }

  void tick() {
    hub_.tick();
    poll_soon();
    after(Hub::kTick, [this] { tick(); });
    if (++ticks_ % 4 != 0) return;
    for (HostIndex host = 0; host < kHosts; ++host) hub_.handle(host, Ping{});
  }
  void tell_hub(HostIndex host, const Message& message) { hub_.handle(host, message), poll_soon(); }
  void poll_soon() {
    if (std::exchange(will_poll_, true)) return;
    after(HubServer::kPollDelayPerCaller * kHosts, [this] {
      will_poll_ = false;
      for (Delivery& delivery : hub_.poll()) {
        const size_t bytes = encoding::encode(delivery.message).size();
        const Packet packet{std::make_shared<Message>(std::move(delivery.message)), bytes};
        for (const ConnectionId to : delivery.to) unsent_.emplace_back(to, packet);
      }
      if (!is_pacing_) send_burst();
    });
  }
  void send_burst() {
    size_t sent = 0;
    for (; !unsent_.empty() && sent < HubServer::kBurstBytes; unsent_.pop_front()) {
      const auto& [to, packet] = unsent_.front();
      if (has_hung_up_[to]) continue;
      sent += packet.bytes;
      after(kOneWay + kPerByte * static_cast<int64_t>(sent), [host = to, copy = packet, this] { receive(host, copy); });
    }
    is_pacing_ = !unsent_.empty();
    if (is_pacing_)
      after(std::max(HubServer::kBurstGap, kPerByte * static_cast<int64_t>(sent)), [this] { send_burst(); });
  }
  void receive(HostIndex host, const Packet& packet) {
    if (has_roster_[host]) return;
    if (const auto* proposal = std::get_if<Proposal>(packet.message.get()))
      after(kOneWay, [host, number = proposal->number, this] { tell_hub(host, Pledge{number}); });
    if (!std::holds_alternative<Roster>(*packet.message)) return;
    has_roster_[host] = true, ++founded_;
    after(kOneWay, [=, this] { has_hung_up_[host] = true; });
    if (host % lost_heads_in_ == 0) return;
    const std::vector<HostIndex> served = RosterTree(kHosts).served_by(host);
    for (const HostIndex other : served)  // at worst they all share the link to the end
      after(new_route() + kPerByte * static_cast<int64_t>(packet.bytes * served.size()),
            [=, this] { receive(other, packet); });
  }

  HostIndex lost_heads_in_;
  Hub hub_{kFit, applicant(0)};
  Duration now_{};
  uint64_t random_ = 1;
  std::multimap<Duration, std::function<void()>> events_;
  std::deque<std::pair<HostIndex, Packet>> unsent_;
  std::vector<bool> has_roster_ = std::vector<bool>(kHosts);
  std::vector<bool> has_hung_up_ = std::vector<bool>(kHosts);
  HostIndex founded_ = 0;
  int ticks_ = 0;
  bool will_poll_ = false;
  bool is_pacing_ = false;
};

TEST(FirstStarts, OfTenThousandHostsTakeUnderTenSecondsThoughSomeHeadsAreLost) {
  for (const HostIndex lost_heads_in : {FirstStart::kHosts, HostIndex{25}}) {
    const Duration took = FirstStart(lost_heads_in).run();
    fmt::print("with one head in {} lost: {:.2f} s\n", lost_heads_in, in_seconds(took));
    EXPECT_LT(took, 10s);
  }
}

}  // namespace
}  // namespace halyard::launcher::mesh
