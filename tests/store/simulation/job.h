// A simulated job: each host has a real record::Node and a real Store, on a network that loses, repeats and reorders.
// The ranks are whoever calls `ask`.
#pragma once

#include <functional>

#include "base/split_mix.h"
#include "launcher/paxos/node.h"
#include "launcher/store/store.h"
#include "store/simulation/judge.h"
#include "store/simulation/media.h"

namespace halyard::launcher::store {

struct Chance {
  uint64_t state;

  uint64_t below(uint64_t bound) { return split_mix(state) % bound; }
  bool percent(uint64_t chance) { return below(100) < chance; }
  Duration up_to(Duration most) { return Duration(below(most.count() + 1)); }
  void shuffle(auto& items) {
    for (size_t left = items.size(); left > 1; --left) std::swap(items[left - 1], items[below(left)]);
  }
};

// It stops at the first failure. STORE_SEEDS=FIRST,COUNT chooses other seeds.
void for_each_seed(const std::function<void(uint64_t)>& trial);

struct Reply : StoreAnswer {
  Bytes part;
  bool is_file = false;  // the part was handed over as it lies on the disk
};
// It stays empty until the store answers.
using Ticket = std::shared_ptr<std::optional<Reply>>;
using Disks = std::vector<std::shared_ptr<FakeDisk>>;

Disks empty_disks(size_t count);

struct Host {
  Token token = kNoToken;
  FakeMemory memory;
  std::shared_ptr<FakeDisk> disk;
  std::unique_ptr<record::Node> node;  // these two are null once the launcher has ended
  std::unique_ptr<Store> store;
  record::HostReport report;
  record::Version seen = 0;
  Time wake_at{};
  Time has_files_again_at{};  // after its disk could not be read
  std::map<uint64_t, Ticket> tickets;
  size_t bytes_sent = 0;  // by its node
  size_t bytes_received = 0;
  size_t shards_sent = 0;  // in bytes
  bool is_cut_off = false;
  bool store_is_deaf = false;
  bool store_lags = false;  // it is given no new version of the record

  bool is_on() const { return node != nullptr; }
  void crash() { node.reset(), store.reset(); }
};

class Job {
 public:
  struct Shape {
    HostIndex hosts = 1;
    Rank ranks = 1;
    Disks disks;  // none, or one for each host
    std::string command = "solver";
    size_t window = 4 * kMiB;
    uint32_t tasks = 0;  // of one rank each
    bool is_described = false;
    bool forces_resumption = false;
  };

  Job(uint64_t seed, const Shape& shape);

  Host& add_spare(std::shared_ptr<FakeDisk> disk = nullptr);
  void drain(const Host& host);
  void allow_going_back() { judge_.may_go_back = true; }
  // One rank exits badly.
  void fail_rank(Rank rank);
  // Waits for it to begin, and to be recorded as done or given up.
  void end_task(record::WorldId task, bool succeeds);

  // Null unless the rank's host is on, and knows that the incarnation is open.
  Ticket ask(Incarnation incarnation, Rank rank, StoreRequest request, Bytes part = {}, record::WorldId world = 0);
  // Returns whether it came to that in time.
  bool run_until(const std::function<bool()>& condition, Duration most = 120s);
  void run_for(Duration time) {
    run_until([] { return false; }, time);
  }

  Time now() const { return now_; }
  // The newest version that any host has.
  const record::Record& record() const { return *record_; }
  const record::World& world(record::WorldId id = 0) const { return record_->worlds.at(id); }
  bool runs(record::WorldId id) const {
    return record_->worlds.contains(id) && !world(id).closed && !world(id).waits();
  }
  Host& host(Token token) { return *std::ranges::find(hosts, token, &Host::token); }
  Host& host_of(Rank rank) { return host(world().share_of(rank).host); }
  // Every member is on, stays, and has the newest record, in which the ranks run and nothing is left to repair.
  bool is_settled();
  std::string describe();

  std::deque<Host> hosts;
  Chance chance;
  uint64_t percent_lost = 0;
  uint64_t percent_damaged = 0;  // of the packets of 1,500 bytes in which the stores' messages go
  std::vector<std::string> warnings;
  size_t shard_traffic = 0;
  size_t longest_message = 0;

 private:
  Host& add_host(std::shared_ptr<FakeDisk> disk);
  void run_launcher(Host& host);
  void follow_record(Host& host);
  void send(Host& from, Token to, Channel channel, const Bytes& message);

  struct Packet {
    Token from;
    Token to;
    Channel channel;
    Bytes message;
  };
  bool is_damaged(const Packet& packet);
  void deliver(const Packet& packet);

  Shape shape_;
  Judge judge_;
  Time now_{1h};
  std::shared_ptr<const record::Record> record_;
  std::multimap<Time, Packet> network_;
  uint64_t requests_ = 0;
};

}  // namespace halyard::launcher::store
