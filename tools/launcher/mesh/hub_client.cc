#include "launcher/mesh/hub_client.h"

#include <fmt/format.h>

#include <cerrno>
#include <system_error>

#include "path/interfaces.h"

namespace halyard::launcher::mesh {
namespace {

constexpr Duration kClientTick = 1s;
// How many ticks of silence end a connection.
constexpr int kTicksToConnect = 8;  // on a large virtual network the first packet can take seconds
constexpr int kTicksToConnectEagerly = 1;
constexpr int kTicksOfSilence = 20;
constexpr int kTicksOfSilenceForMember = 4;  // the hub's machine may be starting again

// Between attempts to connect.
constexpr Duration kShortestBackoff = 20ms;
constexpr Duration kLongestBackoff = 1s;
constexpr Duration kLongestEagerBackoff = 100ms;
constexpr Duration kWrongSecretTimeout = 5s;  // an earlier job may still be leaving the port
constexpr Duration kHeadStart = 1s;           // for host 0 to serve the address, where launchers share a machine

}  // namespace

HubClient::HubClient(const HubContext& context, HubAddress address, Owner& owner, Fd listener)
    : context_(context),
      address_(std::move(address)),
      owner_(owner),
      serves_from_(now() + (context.own.applicant.asked_index == 0 ? 0s : kHeadStart)),
      trouble_(fmt::format("nothing answers at {}", address_.text())) {
  if (listener) server_.emplace(context_, std::move(listener), address_);
  timer_.set(0s, [this] { connect(); });
}

// The name is looked up afresh each time, since a replacement machine may have a new address.
void HubClient::connect() {
  if (effort_ == Effort::kNone) return;
  resolved_ = address_.resolve();
  await_address();
}

void HubClient::await_address() {
  if (resolved_.wait_for(0s) != std::future_status::ready) return timer_.set(5ms, [this] { await_address(); });
  const std::optional<IpAddress> address = resolved_.get();
  if (!address) return give_up(fmt::format("the name {} does not resolve", address_.name));
  // A call to this host's advertised address need not come back in, and its ports may be another container's.
  const bool is_advertised = address == context_.advertised;
  try {
    if (!server_ && now() >= serves_from_)
      if (Fd listener = address_.try_listen(is_advertised ? any_address(address->version()) : *address))
        server_.emplace(context_, std::move(listener), address_);
  } catch (const Error& error) {
    give_up(error.what());
    return owner_.on_error(error);
  }
  connect_to(is_advertised && server_ ? loopback_address() : *address);
}

void HubClient::connect_to(const IpAddress& address) {
  const SocketAddress hub(address, address_.port);
  connection_ =
      Connection::dial(context_.loop, hub, context_.secret, hello_to_hub(hub, address_, context_.own.fit.sealing));
  if (!connection_) {
    const std::string reason = std::generic_category().message(errno);
    return give_up(fmt::format("cannot call {}: {}", address_.text(), reason));
  }
  connection_->on_ready([this] { pump(); });
  silent_ticks_ = 0;
  timer_.set(kClientTick, [this] { tick(); });
}

void HubClient::pump() {
  const bool was_connected = connected();
  const std::vector<Bytes> messages = connection_->pump();
  silent_ticks_ = 0;
  if (connected() && !was_connected) {
    wrong_secret_since_ = kNever;
    owner_.on_connected(*this);
  }
  for (const Bytes& bytes : messages)
    if (connected() && !take(bytes)) return;
  if (connection_->closed()) explain_closing();
}

// Returns false if it has given the connection up.
bool HubClient::take(ByteView bytes) {
  Message message;
  try {
    message = encoding::decode<Message>(bytes);
  } catch (const Error& error) {
    message = Refusal{false, error.what()};
  }
  if (const HubStatus* status = std::get_if<HubStatus>(&message)) {
    news_.status = *status;
    backoff_ = 0s;
  } else if (const Proposal* proposal = std::get_if<Proposal>(&message)) {
    news_.proposal = *proposal;
    news_.has_pledged = false;
  } else if (const Running* running = std::get_if<Running>(&message)) {
    news_.running = *running;
  }
  owner_.on_message(*this, message);
  const Refusal* refusal = std::get_if<Refusal>(&message);
  if (refusal) give_up(fmt::format("the rendezvous at {} refuses this host: {}", address_.text(), refusal->reason));
  return !refusal;
}

void HubClient::explain_closing() {
  if (connection_->state() == Handshake::State::kRefused) {
    wrong_secret_since_ = std::min(wrong_secret_since_, now());
    return give_up(fmt::format("whatever answers at {} does not have this host's HALYARD_SECRET", address_.text()));
  }
  wrong_secret_since_ = kNever;
  if (connection_->damaged()) {
    context_.on_damage();
    return give_up(fmt::format("the network to {} damages what it carries", address_.text()));
  }
  const int error = connection_->error();
  // A hub hangs up on the hello of another version.
  const bool hung_up = connection_->state() == Handshake::State::kWantsChallenge && (error == 0 || error == ECONNRESET);
  give_up(fmt::format("no launcher answers at {} ({}); it must be an address of one of the hosts{}", address_.text(),
                      error ? std::generic_category().message(error) : "Connection closed",
                      hung_up ? ", and that must run this version of Halyard" : ""));
}

// Silence is counted in ticks and not by the clock, so that a launcher that was stopped does not blame the hub.
void HubClient::tick() {
  const int to_connect = effort_ == Effort::kEager ? kTicksToConnectEagerly : kTicksToConnect;
  const int of_silence = context_.own.membership ? kTicksOfSilenceForMember : kTicksOfSilence;
  if (++silent_ticks_ >= (connection_->proven() ? of_silence : to_connect))
    return give_up(fmt::format("nothing answers at {}; a firewall may be in the way", address_.text()));
  send(Ping{});
  timer_.set(kClientTick, [this] { tick(); });
}

void HubClient::give_up(std::string trouble) {
  // A spare must be at a new hub before that founds a job. Two hosts cannot lose one until they have its vote.
  const bool is_eager = effort_ == Effort::kEager || (context_.own.applicant.asked_index == kNoHost &&
                                                      !context_.own.membership && context_.own.fit.hosts == 2);
  const Duration longest_backoff = is_eager && !connected() ? kLongestEagerBackoff : kLongestBackoff;
  connection_.reset();
  news_ = {};
  trouble_ = std::move(trouble);
  backoff_ = std::clamp(backoff_ * 3 / 2, kShortestBackoff, longest_backoff);
  timer_.set(backoff_ / 2 + Duration(random_word() % (backoff_.count() / 2)), [this] { connect(); });
  owner_.on_disconnected();
}

void HubClient::send(const Message& message) {
  if (connected()) connection_->send(std::make_shared<Bytes>(encoding::encode(message)));
}

void HubClient::pledge() {
  if (!std::exchange(news_.has_pledged, true)) send(Pledge{news_.proposal.number});
}

void HubClient::set_effort(Effort effort) {
  if (std::exchange(effort_, effort) == effort) return;
  if (effort != Effort::kNone) {
    if (!connection_) timer_.set(0s, [this] { connect(); });
  } else if (connection_ && connection_->proven()) {
    connection_->finish();
  } else {
    connection_.reset();
    timer_.cancel();
  }
}

void HubClient::finish(const std::optional<Ended>& ended) {
  if (ended) send(*ended);
  if (server_) server_->finish(ended);
  set_effort(Effort::kNone);
}

bool HubClient::wrong_secret() const { return now() - kWrongSecretTimeout > wrong_secret_since_; }

}  // namespace halyard::launcher::mesh
