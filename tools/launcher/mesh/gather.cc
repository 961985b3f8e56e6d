#include "launcher/mesh/gather.h"

#include "base/digest.h"

namespace halyard::launcher::mesh {
namespace {

constexpr size_t kFanOut = 4;
constexpr Duration kRepeatGap = 250ms;
constexpr int kAsksBeforeBlame = 4;
constexpr unsigned kAsksPerWhole = 3;
constexpr size_t kMostMissing = 8;
// What is dropped from these is asked for again.
constexpr size_t kMostEarlyMessages = 256;
constexpr size_t kMostEarlyBytes = 16 * kMiB;
constexpr Round kNoRound = std::numeric_limits<Round>::max();

void add_missing(std::vector<Token>& hosts, std::span<const Token> more) {
  for (const Token host : more)
    if (hosts.size() < kMostMissing && std::ranges::count(hosts, host) == 0) hosts.push_back(host);
}

SharedBaseline make_baseline(std::span<const Token> hosts, const std::vector<Bytes>& parts) {
  auto baseline = std::make_shared<Baseline>();
  for (size_t index = 0; index < hosts.size(); ++index) baseline->parts[hosts[index]] = parts[index];
  baseline->digest = digest(encoding::encode(baseline->parts)) | 1;
  return baseline;
}

}  // namespace

namespace gathering {

// From a child, those of its subtree. From the parent, everyone's. Each was given in this round, even if left out.
struct Parts {
  uint64_t baseline = 0;              // the digest of the one that has those that are left out, or zero
  std::map<uint32_t, Bytes> changed;  // by their places among those hosts
  uint32_t greatest = 0;
  HALYARD_FIELDS(baseline, changed, greatest)
};

// Repeated to the parent by a host that waits. It is answered by the whole, or else by a NotYet.
struct Ask {
  std::vector<Token> missing;  // in the sender's subtree
  HALYARD_FIELDS(missing)
};

struct NotYet {
  bool lacks_yours = false;  // though the Ask said that they were sent
  std::vector<Token> missing;
  uint64_t baseline = 0;  // the sender's
  HALYARD_FIELDS(lacks_yours, missing, baseline)
};

// Repeated to each neighbour until it has said the same: no round from this one on can complete.
struct Absent {
  Rank rank = kNoRank;
  bool is_answer = false;
  HALYARD_FIELDS(rank, is_answer)
};

struct Letter {
  JobId job = 0;
  uint8_t topic = 0;
  Round round = 0;
  std::variant<Parts, Ask, NotYet, Absent> body;
  HALYARD_FIELDS(job, topic, round, body)
};

// One host's place in the tree, and its rounds of one topic.
class Series {
 public:
  Series(Transport& transport, JobId job, uint8_t topic, std::span<const Token> hosts, Token self)
      : transport_(transport), job_(job), topic_(topic), self_(self), hosts_(hosts) {
    // A subtree is consecutive hosts, of which the first is its root. So parts are always in the order of the hosts.
    const auto own = std::ranges::find(hosts, self);
    HALYARD_ASSERT(own != hosts.end());
    const auto stride = [&] { return (hosts.size() - 1 + kFanOut - 1) / kFanOut; };
    const auto subtree_at = [&](size_t first) {
      return hosts.subspan(first, std::min(stride(), hosts.size() - first));
    };
    while (hosts.front() != self) {
      parent_ = Neighbour{hosts.front(), hosts_};
      hosts = subtree_at(1 + (&*own - hosts.data() - 1) / stride() * stride());
    }
    subtree_ = hosts;
    for (size_t first = 1; first < hosts.size(); first += stride())
      children_.push_back({hosts[first], subtree_at(first)});
  }

  void contribute(Bytes part, uint32_t number) {
    HALYARD_ASSERT(!part_);
    greatest = std::max(greatest, number);
    part_ = std::move(part);
    send_up();
  }

  void excuse(Rank rank) { note_absence(round_ + (part_ ? 1 : 0), rank); }

  void handle(Token from, Letter& letter) {
    const auto child = std::ranges::find(children_, from, &Neighbour::token);
    if (child == children_.end() && from != parent_.token) return;
    Neighbour& sender = child == children_.end() ? parent_ : *child;
    std::visit([&](auto& body) { on(sender, letter.round, body); }, letter.body);
  }

  // Passes the whole on, if it is here, and begins the next round.
  std::optional<std::vector<Bytes>> take_whole() {
    if (!has_whole()) return std::nullopt;
    std::vector<Bytes> whole = is_root() ? subtree_parts() : std::move(parent_.parts);
    for (Neighbour& child : children_) {
      child.last_whole = encoding::encode(Letter{job_, topic_, round_, abridge(whole, hosts_, child)});
      transport_.send(child.token, Channel::kGather, child.last_whole);
    }
    if (Topic{topic_} == Topic::kEndpoints) baseline = make_baseline(hosts_, whole);
    for_each_neighbour([](Neighbour& each) {
      each.parts.clear(), each.missing.clear(), each.late_asks = 0, each.shares_baseline = true;
    });
    ++round_;
    part_.reset();
    unanswered_asks_ = 0;
    return whole;
  }

  // Returns whether there was anything to repeat.
  bool repeat() {
    const bool waits = part_ && !is_root() && !absent();
    if (waits) send(parent_, round_, Ask{missing_below()}), ++unanswered_asks_;
    return spread_absence() || waits;
  }

  bool has_whole() const { return is_root() ? missing_below().empty() : !parent_.parts.empty(); }
  bool take_absence_news() { return std::exchange(has_absence_news_, false); }
  std::optional<Rank> absent() const { return absent_from_ <= round_ ? std::optional(absent_) : std::nullopt; }

  std::vector<Token> missing() const {
    std::vector<Token> hosts = missing_below();
    add_missing(hosts, unanswered_asks_ > kAsksBeforeBlame ? std::vector{parent_.token} : parent_.missing);
    return hosts;
  }

  SharedBaseline baseline;
  uint32_t greatest = 0;

 private:
  struct Neighbour {
    Token token = kNoToken;
    std::span<const Token> hosts{};  // whose parts it sends
    // What it has sent in this round.
    std::vector<Bytes> parts{};
    std::vector<Token> missing{};
    bool shares_baseline = true;  // until it says otherwise
    unsigned late_asks = 0;       // for the round before
    Bytes last_whole{};           // of that round, as it was sent
    Round knows_absence_from = kNoRound;
  };

  void on(Neighbour& sender, Round round, Parts& message) {
    if (round != round_ || !sender.parts.empty()) return;
    const bool is_whole = &sender == &parent_;
    if (message.baseline != 0 && message.baseline != baseline_digest()) {
      if (!is_whole) send(sender, round, NotYet{true, missing(), baseline_digest()});
      return;
    }
    sender.parts = complete(message, sender.hosts);
    sender.shares_baseline = message.baseline != 0;
    greatest = std::max(greatest, message.greatest);
    if (!is_whole) send_up();
  }

  void on(Neighbour& sender, Round round, Ask& ask) {
    // The first such Ask has most likely crossed the whole, and a child that is slow is not helped by many copies.
    if (round + 1 == round_ && ++sender.late_asks % kAsksPerWhole == 2)
      transport_.send(sender.token, Channel::kGather, sender.last_whole);
    if (round != round_) return;
    sender.missing = std::move(ask.missing);
    send(sender, round, NotYet{sender.missing.empty() && sender.parts.empty(), missing(), baseline_digest()});
  }

  void on(Neighbour& sender, Round round, NotYet& answer) {
    if (round != round_) return;
    unanswered_asks_ = 0;
    sender.missing = std::move(answer.missing);
    sender.shares_baseline = answer.baseline == baseline_digest();
    if (answer.lacks_yours) send_up();
  }

  void on(Neighbour& sender, Round round, Absent& news) {
    sender.knows_absence_from = std::min(sender.knows_absence_from, round);
    if (!news.is_answer) send(sender, round, Absent{news.rank, true});
    note_absence(round, news.rank);
  }

  void note_absence(Round round, Rank rank) {
    if (round >= absent_from_) return;
    absent_from_ = round;
    absent_ = rank;
    has_absence_news_ = true;
    spread_absence();
  }

  bool spread_absence() {
    bool has_sent = false;
    for_each_neighbour([&](const Neighbour& each) {
      if (each.knows_absence_from <= absent_from_) return;
      send(each, absent_from_, Absent{absent_});
      has_sent = true;
    });
    return has_sent;
  }

  std::vector<Token> missing_below() const {
    std::vector<Token> hosts;
    if (!part_) hosts.push_back(self_);
    for (const Neighbour& child : children_)
      if (child.parts.empty()) add_missing(hosts, child.missing.empty() ? std::vector{child.token} : child.missing);
    return hosts;
  }

  std::vector<Bytes> subtree_parts() const {
    std::vector<Bytes> parts{part_.value()};
    for (const Neighbour& child : children_) parts.insert(parts.end(), child.parts.begin(), child.parts.end());
    return parts;
  }

  uint64_t baseline_digest() const { return baseline ? baseline->digest : 0; }

  const Bytes* part_in_baseline(const Parts& message, Token host) const {
    if (message.baseline == 0) return nullptr;
    const auto found = baseline->parts.find(host);
    return found == baseline->parts.end() ? nullptr : &found->second;
  }

  Parts abridge(const std::vector<Bytes>& parts, std::span<const Token> hosts, const Neighbour& to) const {
    Parts message{.baseline = to.shares_baseline ? baseline_digest() : 0, .greatest = greatest};
    for (uint32_t place = 0; place < hosts.size(); ++place)
      if (const Bytes* earlier = part_in_baseline(message, hosts[place]); !earlier || *earlier != parts[place])
        message.changed.emplace_hint(message.changed.end(), place, parts[place]);
    return message;
  }

  // Returns none if one is lacking.
  std::vector<Bytes> complete(const Parts& message, std::span<const Token> hosts) const {
    std::vector<Bytes> parts;
    for (uint32_t place = 0; place < hosts.size(); ++place) {
      const auto changed = message.changed.find(place);
      const Bytes* part = changed == message.changed.end() ? part_in_baseline(message, hosts[place]) : &changed->second;
      if (!part) return {};
      parts.push_back(*part);
    }
    return parts;
  }

  void send_up() {
    if (!is_root() && missing_below().empty()) send(parent_, round_, abridge(subtree_parts(), subtree_, parent_));
  }

  void send(const Neighbour& to, Round round, decltype(Letter::body) body) {
    transport_.send(to.token, Channel::kGather, encoding::encode(Letter{job_, topic_, round, std::move(body)}));
  }

  void for_each_neighbour(FunctionRef<void(Neighbour&)> visit) {
    if (!is_root()) visit(parent_);
    for (Neighbour& child : children_) visit(child);
  }

  bool is_root() const { return parent_.token == kNoToken; }

  Transport& transport_;
  JobId job_;
  uint8_t topic_;
  Token self_;
  std::span<const Token> hosts_;
  std::span<const Token> subtree_;
  Neighbour parent_;
  std::vector<Neighbour> children_;

  Round round_ = 0;  // a child's is this or the one before, since it has its wholes from here
  std::optional<Bytes> part_;
  int unanswered_asks_ = 0;
  Round absent_from_ = kNoRound;
  Rank absent_ = kNoRank;
  bool has_absence_news_ = false;
};

}  // namespace gathering

class Gather::State {
 public:
  State(Gathers& its_gathers, JobId its_job, std::span<const Token> hosts, Handlers handlers)
      : gathers(its_gathers), job(its_job), hosts_(hosts.begin(), hosts.end()), handlers_(std::move(handlers)) {
    for (size_t topic = 0; topic < kTopics; ++topic)
      series.emplace_back(gathers.transport_, job, topic, hosts_, gathers.self_);
  }

  gathering::Series& of(Topic topic) { return series.at(static_cast<size_t>(topic)); }

  void note_change() {
    if (!teller_.pending()) teller_.set(0s, [this] { tell(); });
    if (!repeater_.pending()) repeater_.set(kRepeatGap, [this] { repeat(); });
  }

  Gathers& gathers;
  JobId job;
  std::vector<gathering::Series> series;

 private:
  // It calls one handler at a time, last, and through a copy, since that may destroy this object.
  void tell() {
    for (size_t topic = 0; topic < kTopics; ++topic) {
      if (std::optional<std::vector<Bytes>> whole = series[topic].take_whole()) {
        note_change();
        return std::function(handlers_.on_gathered)(static_cast<Topic>(topic), std::move(*whole));
      }
      if (series[topic].absent() && series[topic].take_absence_news() && handlers_.on_absence) {
        note_change();
        return std::function(handlers_.on_absence)();
      }
    }
  }

  void repeat() {
    for (gathering::Series& each : series)
      if (each.repeat()) repeater_.set(kRepeatGap, [this] { repeat(); });
  }

  const std::vector<Token> hosts_;
  Handlers handlers_;
  Timer teller_{gathers.loop_};
  Timer repeater_{gathers.loop_};
};

Gathers::Gathers(Loop& loop, Transport& transport, Token self) : loop_(loop), transport_(transport), self_(self) {
  transport.subscribe(Channel::kGather, std::bind_front(&Gathers::receive, this));
}

void Gathers::receive(Token from, ByteView message) {
  auto letter = encoding::decode<gathering::Letter>(message);
  if (letter.topic >= kTopics) encoding::fail_malformed();
  if (const auto found = begun_.find(letter.job); found != begun_.end()) {
    Gather::State& state = *found->second->state_;
    state.series[letter.topic].handle(from, letter);
    return state.note_change();
  }
  if (std::holds_alternative<gathering::Ask>(letter.body)) return;
  early_.push_back({letter.job, from, Bytes(message.begin(), message.end())});
  early_bytes_ += message.size();
  for (; early_.size() > kMostEarlyMessages || early_bytes_ > kMostEarlyBytes; early_.pop_front())
    early_bytes_ -= early_.front().message.size();
}

Gather::Gather(Gathers& gathers, JobId job, const std::vector<Token>& hosts, Handlers handlers, SharedBaseline baseline)
    : state_(std::make_unique<State>(gathers, job, hosts, std::move(handlers))) {
  state_->of(Topic::kEndpoints).baseline = std::move(baseline);
  const bool is_new = gathers.begun_.emplace(job, this).second;
  HALYARD_ASSERT(is_new);
  std::erase_if(gathers.early_, [&](const Gathers::Early& early) {
    if (early.job != job) return false;
    gathers.early_bytes_ -= early.message.size();
    gathers.receive(early.from, early.message);
    return true;
  });
}

Gather::~Gather() { state_->gathers.begun_.erase(state_->job); }

void Gather::contribute(Topic topic, Bytes part, uint32_t number) {
  state_->of(topic).contribute(std::move(part), number);
  state_->note_change();
}

uint32_t Gather::greatest(Topic topic) const { return state_->of(topic).greatest; }

SharedBaseline Gather::baseline() const { return state_->of(Topic::kEndpoints).baseline; }

void Gather::excuse(Rank rank) {
  for (gathering::Series& each : state_->series) each.excuse(rank);
  state_->note_change();
}

std::optional<Rank> Gather::absent(Topic topic) const { return state_->of(topic).absent(); }

std::vector<Token> Gather::missing(Topic topic) const { return state_->of(topic).missing(); }

}  // namespace halyard::launcher::mesh
