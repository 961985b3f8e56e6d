// Meshes whose connections pass through a faulty switch. DAMAGES=50000 makes the first test a long one.
#include <gmock/gmock.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cmath>
#include <list>
#include <random>

#include "launcher/mesh/mesh.h"
#include "mesh/loops.h"
#include "path/interfaces.h"
#include "path/sockets.h"

namespace halyard::launcher::mesh {
namespace {

constexpr std::string_view kPattern = "a plain pattern";

// Harms each connection once, in one direction, at an offset that `where` draws. That direction may be idle, or the
// harm change nothing. So a connection that lasts is harmed again, or in the end all would be of that kind.
class FaultySwitch {
 public:
  enum class Harm { kFlip, kRepeat, kSwap, kLeaveOut };

  FaultySwitch(Loop& loop, const Contact& to, std::mt19937_64& random)
      : loop_(loop), to_(to), random_(random), listening_(loop, listener_.socket.get(), [this] { accept(); }) {}
  Contact contact() const { return {to_.token, to_.addresses, listener_.port}; }

  std::function<size_t()> where = [] { return SIZE_MAX; };
  bool harms_answers = true;
  std::map<Harm, uint64_t> harms;
  bool has_seen_pattern = false;

 private:
  static constexpr size_t kLongRun = 1 * kMiB;

  struct End {
    Fd socket;
    std::optional<FdWatch> watch;
    std::string unsent;             // to it
    size_t before_harm = SIZE_MAX;  // of what it sends
  };
  using Calls = std::list<std::array<End, 2>>;

  void accept() {
    Fd caller(accept4(listener_.socket.get(), nullptr, nullptr, SOCK_NONBLOCK));
    if (!caller) return;
    const auto call = calls_.emplace(calls_.end());
    (*call)[0].socket = std::move(caller);
    (*call)[1].socket = connect_tcp(to_.addresses[0], to_.port);
    if (harms_answers) (*call)[0].before_harm = (*call)[1].before_harm = kLongRun;
    (*call)[harms_answers ? random_() % 2 : 0].before_harm = where();
    for (const size_t side : {0, 1}) {
      End& end = (*call)[side];
      abort_on_close(end.socket);  // or the ports would run out
      set_option(end.socket, IPPROTO_TCP, TCP_NODELAY, 1);
      end.watch.emplace(loop_, end.socket.get(), [this, call, side] { serve(call, side); });
    }
  }

  void serve(Calls::iterator call, size_t side) {
    End &from = (*call)[side], &to = (*call)[1 - side];
    std::array<char, 64 * kKiB> buffer;
    const ssize_t count = recv(from.socket.get(), buffer.data(), buffer.size(), 0);
    if (count == 0 || (count < 0 && !would_block())) return void(calls_.erase(call));
    std::string bytes(buffer.data(), std::max<ssize_t>(count, 0));
    has_seen_pattern |= bytes.find(kPattern) != std::string::npos;
    const size_t at = std::exchange(from.before_harm, from.before_harm - bytes.size());
    if (at < bytes.size()) harm(bytes, at), from.before_harm = kLongRun;
    to.unsent += bytes;
    for (End* end : {&from, &to}) {
      const ssize_t sent = send(end->socket.get(), end->unsent.data(), end->unsent.size(), MSG_NOSIGNAL);
      end->unsent.erase(0, std::max<ssize_t>(sent, 0));
      end->watch->await(end->unsent.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT);
    }
  }

  void harm(std::string& bytes, size_t at) {
    const Harm harm = random_() % 8 == 0 ? static_cast<Harm>(1 + random_() % 3) : Harm::kFlip;
    ++harms[harm];
    if (harm == Harm::kFlip) bytes[at] = static_cast<char>(bytes[at] ^ 1 << random_() % 8);
    if (harm == Harm::kRepeat) bytes += std::string(bytes);  // often whole records
    if (harm == Harm::kSwap) std::rotate(bytes.begin(), bytes.begin() + std::ssize(bytes) / 2, bytes.end());
    if (harm == Harm::kLeaveOut) bytes.erase(at, 1 + random_() % 100);
  }

  Loop& loop_;
  Contact to_;
  std::mt19937_64& random_;
  BoundSocket listener_ = bind_socket(SOCK_STREAM, loopback_address(), {});
  FdWatch listening_;
  Calls calls_;
};

// It sends each message again until the other has answered it, as every user of a Transport does.
class Talker {
 public:
  Talker(Loop& loop, const Settings& settings, Token token) : mesh(loop, settings, token), timer_(loop) {
    contact = mesh.listen(loopback_address());
    mesh.join(7);
    mesh.watch_bad_links([this](Token peer) { bad_links.push_back(peer); });
    for (const Channel channel : {Channel::kRecord, Channel::kShards})
      mesh.subscribe(channel, [this, channel](Token from, ByteView bytes) { hear(from, channel, bytes); });
  }

  void talk_to(Token peer) {
    peer_ = peer;
    mesh.send(peer, answered % 2 ? Channel::kShards : Channel::kRecord, message(2 * answered));
    timer_.set(20ms, [this] { talk_to(peer_); });
  }

  Mesh mesh;
  Contact contact;
  uint64_t answered = 0;
  std::vector<Token> bad_links;

 private:
  static Bytes message(uint64_t number) {
    constexpr std::array<size_t, 7> kSizes{8, 100, 3000, 40, 100 * kKiB, 700, 20 * kKiB};
    std::string text(reinterpret_cast<const char*>(&number), sizeof number);
    const std::string piece = std::string(kPattern) + std::to_string(number);
    for (text += piece; text.size() < kSizes[number % kSizes.size()];) text += std::string(text);
    text.resize(kSizes[number % kSizes.size()]);
    const ByteView bytes = std::as_bytes(std::span(text));
    return {bytes.begin(), bytes.end()};
  }

  void hear(Token from, Channel channel, ByteView bytes) {
    ASSERT_GE(bytes.size(), 8);
    const auto number = encoding::decode<uint64_t>(bytes.first(8));
    const Bytes expected = message(number);
    ASSERT_TRUE(bytes.size() == expected.size() && std::memcmp(bytes.data(), expected.data(), bytes.size()) == 0);
    if (number % 2 == 0) return mesh.send(from, channel, message(number + 1));
    if (number / 2 != answered) return;
    ++answered;
    talk_to(peer_);
  }

  Token peer_ = kNoToken;
  Timer timer_;
};

class Damaged : public testing::TestWithParam<Sealing> {
 protected:
  Talker& add() { return talkers_.emplace_back(loop_, settings_, talkers_.size() + 1); }
  FaultySwitch& connect(Talker& from, const Talker& to) {
    FaultySwitch& between = switches_.emplace_back(loop_, to.contact, random_);
    from.mesh.learn(between.contact());
    return between;
  }
  bool until(const std::function<bool()>& done) { return run_loops({&loop_}, done, kHang); }

  Settings settings_ = [] {
    Settings settings{.secret = "a secret that is long enough"};
    settings.sealing = GetParam();
    return settings;
  }();
  std::mt19937_64 random_{1};
  Loop loop_;
  std::list<Talker> talkers_;
  std::list<FaultySwitch> switches_;
};

INSTANTIATE_TEST_SUITE_P(, Damaged, testing::Values(Sealing::kEncrypted, Sealing::kChecksum),
                         [](const auto& each) { return each.param == Sealing::kEncrypted ? "encrypted" : "checksum"; });

TEST_P(Damaged, HandshakesLengthsAndContentsCostOnlyResendsAndAreCounted) {
  const uint64_t wanted = std::getenv("DAMAGES") ? std::stoull(std::getenv("DAMAGES")) : 200;
  for (int pair = 0; pair < (wanted > 1000 ? 64 : 4); ++pair) {
    Talker &a = add(), &b = add();
    for (FaultySwitch* each : {&connect(a, b), &connect(b, a)})
      each->where = [&] {
        return static_cast<size_t>(std::exp2(std::uniform_real_distribution<>(3, 18)(random_))) - 8;
      };
    a.talk_to(b.contact.token);
  }
  const auto total = [&](FaultySwitch::Harm harm) {
    uint64_t sum = 0;
    for (FaultySwitch& each : switches_) sum += each.harms[harm];
    return sum;
  };
  for (uint64_t flips = 0; flips < wanted; flips = total(FaultySwitch::Harm::kFlip))
    ASSERT_TRUE(until([&] { return total(FaultySwitch::Harm::kFlip) > flips; }));
  uint64_t counted = 0, answered = 0;
  for (Talker& each : talkers_) {
    const uint64_t before = each.answered;
    ASSERT_TRUE(each.contact.token % 2 == 0 || until([&] { return each.answered > before; })) << "it hangs";
    counted += each.mesh.damaged_records();
    answered += each.answered;
  }
  fmt::print("{} flips, {} repeats, {} swaps, {} gaps; {} counted; {} messages answered\n", total({}),
             total(FaultySwitch::Harm::kRepeat), total(FaultySwitch::Harm::kSwap), total(FaultySwitch::Harm::kLeaveOut),
             counted, answered);
  EXPECT_GT(counted, wanted / 2);  // on loopback, a damaged hello passes for a stranger's
  EXPECT_EQ(std::ranges::any_of(switches_, &FaultySwitch::has_seen_pattern), GetParam() == Sealing::kChecksum);
}

TEST_P(Damaged, ALinkThatLetsNoLongMessageThroughIsNamedAtBothEndsAndGoneRound) {
  Talker &a = add(), &b = add(), &relay = add();
  FaultySwitch& bad = connect(a, b);
  bad.where = [] { return 10 * kKiB; };
  bad.harms_answers = false;
  for (Talker* each : {&a, &b}) each->mesh.learn(relay.contact), relay.mesh.learn(each->contact);
  for (Talker* each : {&a, &b}) each->mesh.set_relays({relay.contact.token});
  a.talk_to(b.contact.token);
  ASSERT_TRUE(until([&] { return a.answered >= 20; }));
  EXPECT_THAT(a.bad_links, testing::Contains(b.contact.token));
  EXPECT_THAT(b.bad_links, testing::Contains(a.contact.token));
  EXPECT_THAT(relay.bad_links, testing::IsEmpty());
}

}  // namespace
}  // namespace halyard::launcher::mesh
