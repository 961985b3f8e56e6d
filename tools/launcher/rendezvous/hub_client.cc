#include "launcher/rendezvous/hub_client.h"

#include <sys/socket.h>

#include <cerrno>
#include <system_error>

#include "base/error.h"
#include "launcher/thresholds.h"
#include "path/interfaces.h"
#include "path/sockets.h"

namespace halyard::launcher::rendezvous {
namespace {

constexpr Duration kTick = 1s;
// How many ticks of silence end a connection.
constexpr int kTicksToConnect = 8;   // on a large virtual network the first packet can take seconds
constexpr int kTicksOfSilence = 20;  // longer than the longest gap between pings
constexpr int kTicksInDoubt = 3;
constexpr int kTicksWhenUrgent = 1;

// Between attempts to connect.
constexpr Duration kShortestBackoff = 20ms;
constexpr Duration kLongestBackoff = 1s;
constexpr Duration kLongestEagerBackoff = 100ms;
constexpr Duration kTimeToReconnect = 1500ms;  // before a hub whose connection broke counts as gone
constexpr Duration kWrongSecretTimeout = 5s;   // an earlier job may still be leaving the port
constexpr Duration kHeadStart = 1s;            // for host 0 to serve the address, where launchers share a machine

}  // namespace

bool is_time_to_ping(unsigned tick, HostIndex host, HostIndex hosts) {
  return (tick + host) % std::clamp<unsigned>(hosts / 64, 5, 12) == 0;
}

HubClient::HubClient(Loop& loop, HubAddress hub_address, Kind kind, const Secret& secret, const Self& self,
                     Owner& owner)
    : loop_(loop),
      hub_address_(std::move(hub_address)),
      secret_(secret),
      self_(self),
      owner_(owner),
      kind_(kind),
      serves_from_(kind == Kind::kBackup ? kNever : now() + (self.host == 0 ? 0s : kHeadStart)),
      trouble_(fmt::format("nothing answers at {}", hub_address_.text())) {
  call_first_after(0s);
}

void HubClient::call_first_after(Duration delay) {
  if (!has_called_) timer_.set(delay, [this] { connect(); });
}

// The name is looked up afresh each time, since a replacement machine may have a new address.
void HubClient::connect() {
  has_called_ = true;
  if (!reconnecting_) return;
  address_ = hub_address_.resolve();
  await_address();
}

void HubClient::await_address() {
  if (address_.wait_for(0s) != std::future_status::ready) return timer_.set(5ms, [this] { await_address(); });
  const std::optional<IpAddress> address = address_.get();
  if (!address) return give_up(fmt::format("the name {} does not resolve", hub_address_.name));
  if (!server_ && now() >= serves_from_)
    if (Fd listener = hub_address_.try_listen(*address))
      server_.emplace(loop_, std::move(listener), secret_, self_, &hub_address_);
  connect_to(*address);
}

void HubClient::connect_to(IpAddress address) {
  const SocketAddress hub(address, hub_address_.port);
  Fd socket(::socket(hub.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // In case the kernel gives this socket the very port that a hub is about to want.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  const int error = ::connect(socket.get(), hub.get(), hub.size()) == 0 ? 0 : errno;
  if (error != 0 && error != EINPROGRESS)
    return give_up(fmt::format("cannot call {}: {}", hub_address_.text(), std::generic_category().message(error)),
                   error == ECONNREFUSED);
  const Hello hello = hello_to(hub, kind_ == Kind::kListed ? &hub_address_ : nullptr);
  connection_.emplace(loop_, std::move(socket), Handshake(secret_, hello), [this] { pump(); });
  timer_.set(kTick, [this] { tick(); });
}

void HubClient::pump() {
  const bool was_connected = connected();
  std::vector<Message> messages = connection_->pump();
  if (connected() && !was_connected) {
    local_address_ = connection_->local_address();
    wrong_secret_since_.reset();
    refused_ = false;
    lost_ = {};
    owner_.on_connected(*this);
  }
  for (Message& message : messages) {
    note(message);
    owner_.on_message(*this, message);
    if (const Refusal* refusal = std::get_if<Refusal>(&message))
      return give_up(fmt::format("the rendezvous at {} refuses this host: {}", hub_address_.text(), refusal->reason),
                     true);
  }
  if (!connection_->closed()) return;
  if (connection_->state() == Handshake::State::kRefused) {
    wrong_secret_since_ = wrong_secret_since_.value_or(now());
    return give_up(fmt::format("whatever answers at {} does not have this host's HALYARD_SECRET", hub_address_.text()),
                   true);
  }
  wrong_secret_since_.reset();
  const int error = connection_->error();
  // A hub hangs up on the hello of another version.
  const bool hung_up = connection_->state() == Handshake::State::kWantsChallenge && (error == 0 || error == ECONNRESET);
  give_up(fmt::format("no launcher answers at {} ({}); it must be an address of one of the hosts{}",
                      hub_address_.text(), error ? std::generic_category().message(error) : "Connection closed",
                      hung_up ? ", and that must run this version of Halyard" : ""),
          error == ECONNREFUSED);
}

void HubClient::note(Message& message) {
  doubted_for_.reset();
  urgent_ = false;
  if (const HubStatus* hub_status = std::get_if<HubStatus>(&message)) {
    if (hub_status_ && hub_status_->hub != hub_status->hub) detach();
    if (hub_status_ && hub_status_->hub == hub_status->hub && !attached_) lost_hub_.reset();
    hub_status_ = *hub_status;
    attached_ = true;
    detachment_.cancel();
    silent_socket_ = {};
    backoff_ = 0s;
  } else if (Lost* lost = std::get_if<Lost>(&message)) {
    lost_ = std::move(*lost);
    lost_hub_.reset();
    owner_.on_changed();
  } else if (std::holds_alternative<Done>(message)) {
    finished_ = true;
    all_done_ = lost_.hosts.empty();
  }
}

// Silence is counted in ticks and not by the clock, so that a launcher that was stopped does not blame the hub.
void HubClient::tick() {
  const int silence = connection_->count_silence();
  const int to_connect = urgent_ ? kTicksWhenUrgent : kTicksToConnect;
  if (silence > (connected() ? kTicksOfSilence : to_connect) ||
      (doubted_for_ && ++*doubted_for_ > (urgent_ ? kTicksWhenUrgent : kTicksInDoubt)))
    return give_up_in_silence();
  const bool awaiting_hosts = hub_status_ && hub_status_->session == 0;
  // However much the hub says, it must hear something in return.
  if (awaiting_hosts || is_time_to_ping(++ticks_, self_.host, self_.options.hosts)) send(Ping{});
  timer_.set(kTick, [this] { tick(); });
}

// The hub would take the closing of a connection for this launcher's exit, if it came before the next call.
void HubClient::give_up_in_silence() {
  if (connected()) {
    silent_socket_ = connection_.value().release();
    if (attached_ && !detachment_.pending())
      detachment_.set(kTimeToReconnect + extra_patience(self_.settings), [this] { detach(); });
  }
  give_up(fmt::format("nothing answers at {}; a firewall may be in the way", hub_address_.text()));
}

void HubClient::give_up(std::string trouble, bool refused) {
  const Duration longest_backoff = eager_ && !connected() ? kLongestEagerBackoff : kLongestBackoff;
  refused_ = refused;
  connection_.reset();
  doubted_for_.reset();
  urgent_ = false;
  trouble_ = std::move(trouble);
  if (refused && std::exchange(silent_socket_, {}) && detachment_.due() > now() + kTimeToReconnect)
    detachment_.cancel();
  if (attached_ && !detachment_.pending()) detachment_.set(kTimeToReconnect, [this] { detach(); });
  backoff_ = std::clamp(backoff_ * 3 / 2, kShortestBackoff, longest_backoff);
  const Duration jitter(random_word() % (backoff_.count() / 2));
  timer_.set(backoff_ / 2 + jitter, [this] { connect(); });
  owner_.on_changed();
}

void HubClient::detach() {
  attached_ = false;
  lost_ = {};
  if (hub_status_ && hub_status_->session != 0 && !finished_) lost_hub_ = hub_status_->hub_host;
  owner_.on_changed();
}

void HubClient::send(const Message& message) {
  if (connected()) connection_->send(message);
}

void HubClient::send(const Encoded& bytes) {
  if (connected()) connection_->send(bytes);
}

void HubClient::shorten_timeouts() {
  urgent_ = self_.options.hosts <= kMostHostsOnSmallNetwork;
  doubt();
}

void HubClient::doubt() {
  if (!connected() || doubted_for_) return;
  doubted_for_ = 0;
  send(Ping{});
}

void HubClient::hang_up() {
  stop_reconnecting();
  timer_.cancel();
  silent_socket_ = {};
  if (connected())
    connection_->finish();
  else
    connection_.reset();
}

std::vector<HostIndex> HubClient::hosts_lost() const {
  std::vector<HostIndex> hosts = lost_.hosts;
  if (lost_hub_) hosts.push_back(*lost_hub_);
  return hosts;
}

bool HubClient::wrong_secret() const {
  return wrong_secret_since_ && now() - *wrong_secret_since_ > kWrongSecretTimeout;
}

}  // namespace halyard::launcher::rendezvous
