// The gathers of one world's incarnations, with no sockets, and a meter on each host.
#pragma once

#include <random>

#include "launcher/mesh/gather.h"
#include "mesh/loops.h"

namespace halyard::launcher::mesh {

class RestartingWorld {
 public:
  struct Host final : Transport {
    Host(RestartingWorld& its_world, Token its_token) : world(its_world), token(its_token) {}
    void send(Token to, Channel /*channel*/, Bytes message) override {
      sent += message.size();
      world.letters_.push_back({token, to, world.job_, std::move(message)});
    }
    void subscribe(Channel /*channel*/, Handler its_handler) override { handler = std::move(its_handler); }

    RestartingWorld& world;
    Token token;
    Handler handler;
    Loop loop;
    Gathers gathers{loop, *this, token};
    std::optional<Gather> gather;
    SharedBaseline baseline;
    // In the latest incarnation.
    size_t sent = 0;
    size_t received = 0;
  };

  // Runs an incarnation until `wanted` hosts have a table. Returns how many have exactly the parts that were given in
  // it, and the greatest number. Letters that are still on their way arrive in the next.
  size_t start(const std::vector<Token>& tokens, const std::vector<Bytes>& parts, size_t wanted) {
    for (auto& [token, host] : hosts) host.gather.reset(), host.sent = host.received = 0;
    ++job_;
    size_t gathered = 0;
    size_t right = 0;
    for (size_t place = 0; place < tokens.size(); ++place) {
      Host& host = hosts.try_emplace(tokens[place], *this, tokens[place]).first->second;
      const auto on_gathered = [&, &host = host](Topic topic, const std::vector<Bytes>& whole) {
        ++gathered;
        right += whole == parts && host.gather->greatest(topic) == job_;
        host.baseline = shared(host.gather->baseline());
        if (trouble.p() == 0) host.gather.reset();  // nobody will ask again
      };
      host.gather.emplace(host.gathers, job_, tokens, Gather::Handlers{on_gathered, {}}, host.baseline);
      host.gather->contribute(Topic::kEndpoints, parts[place], place == job_ % tokens.size() ? job_ : 0);
    }
    for (const Time end = now() + patience; gathered < wanted && now() < end;) step();
    return right;
  }

  std::map<Token, Host> hosts;
  std::bernoulli_distribution trouble{0};  // that a letter is lost; and, apart from that, repeated; and overtaken
  Duration patience = kHang;

 private:
  struct Letter {
    Token from, to;
    JobId sent_in;
    Bytes bytes;
  };

  // While letters flow, a host's timers run only when it gets one. So a slow run is not filled with repeats.
  void step() {
    if (letters_.empty()) {
      poll(nullptr, 0, 1);
      for (auto& [token, host] : hosts) host.loop.run_once({});
      return;
    }
    // The latest pair goes first, so that few tables are held at once. But only trouble reorders one pair's letters,
    // since a question that overtook its parts would have them sent twice.
    auto next = std::ranges::find_if(letters_, [&last = letters_.back()](const Letter& each) {
      return each.from == last.from && each.to == last.to;
    });
    if (trouble(random_)) next = letters_.begin() + random_() % letters_.size();
    const Letter letter = *next;
    if (!trouble(random_)) letters_.erase(next);
    if (trouble(random_)) return;
    Host& host = hosts.at(letter.to);
    if (letter.sent_in == job_) host.received += letter.bytes.size();
    host.handler(letter.from, letter.bytes);
    host.loop.run_once({});
  }

  // Ten thousand equal copies would not fit in memory.
  SharedBaseline shared(SharedBaseline baseline) {
    if (!latest_ || latest_->digest != baseline->digest || latest_->parts != baseline->parts)
      latest_ = std::move(baseline);
    return latest_;
  }

  std::vector<Letter> letters_;
  std::mt19937 random_{1};
  JobId job_ = 0;
  SharedBaseline latest_;
};

}  // namespace halyard::launcher::mesh
