// Finds hosts that persistently hold the job back. While a spare is free, the coordinator, which is the longest-serving
// keeper that runs ranks, asks the other keepers for their loads once in each window, and tells the hosts that the
// policy names. They then report that they are slow, and the planner moves them. In a large job the other hosts are
// told what is typical, and report only if they are slower. With no spare, no load is measured.
//
// Under --balance every host reports in each window, and the coordinator asks the planner for any new shape.
#pragma once

#include <random>

#include "launcher/balance/load_meter.h"
#include "launcher/balance/policy.h"
#include "launcher/metrics/meter.h"
#include "launcher/world/world_part.h"

namespace halyard::launcher::balance {

class Service {
 public:
  Service(const Host& host, Transport& transport, Worlds& worlds, const metrics::StepCount& progress);

  void follow(const Record& record);
  void add_to(record::HostReport& report) const;

  struct WantLoad {
    HALYARD_FIELDS()
  };
  // A TypicalLoad asks a host to watch its own. The cuts are those that a host relays.
  using Message = std::variant<WantLoad, HostWork, TypicalLoad, std::vector<Cut>, Move>;

 private:
  void send(Token to, const Message& message) { transport_.send(to, Channel::kLoad, encoding::encode(message)); }
  void receive(Token from, const Message& message);
  HostIndex index_of(Token host) const;
  bool is_keeper(HostIndex host) const { return std::ranges::count(keepers_, host) > 0; }
  bool is_sampled(HostIndex host) const { return balances_ || is_keeper(host); }
  size_t count_sampled() const { return balances_ ? holders_.size() : keepers_.size(); }
  bool is_slow() const { return now() < slow_until_; }

  // On every host.
  // Begins the next window, and returns the load in the last if all of it was measured.
  std::optional<HostWork> end_window();
  void watch(Token coordinator, const TypicalLoad& typical, int windows_left);
  std::vector<pid_t> movable_ranks();
  void sample();
  void begin_window();
  bool must_draw_out_window() const;
  void note_pace();
  void follow_shape(const Record& record);

  // On the coordinator.
  bool coordinates() const { return !keepers_.empty() && holders_[keepers_.front()] == host_.token; }
  void review();
  void gather_work(HostIndex host, HostWork report);
  void explain(const Stay& stay);
  void announce(const Move& move);
  void renew_watch(const TypicalLoad& typical, size_t slow_reports);

  const Host& host_;
  Transport& transport_;
  Worlds& worlds_;
  const metrics::StepCount& progress_;

  // From the record.
  std::vector<Token> holders_;
  std::vector<HostIndex> keepers_;  // in the record's order
  record::World world_;
  Time opened_at_ = now();  // that world's incarnation
  size_t free_spares_ = 0;
  bool balances_ = false;
  std::optional<uint32_t> resizings_;

  std::optional<LoadMeter> meter_;
  Time asked_at_{};
  Time slow_until_{};
  std::minstd_rand random_;
  Timer sample_timer_{host_.loop};
  Timer watch_timer_{host_.loop};

  Policy policy_;
  metrics::StepCount window_began_;
  Time asked_all_at_;
  Duration span_{};  // of the window that is to be reviewed
  std::map<HostIndex, HostWork> reports_;
  struct DatedWork {
    HostWork work;
    int reviews_since = 0;
  };
  std::map<HostIndex, DatedWork> work_;  // the latest of each host, which may be late for one review
  JobId reviewed_job_ = 0;               // the first review of each only begins the measuring
  std::optional<Stay::Kind> explained_;
  Time next_explanation_ = now() + kFirstExplanation;
  Duration between_explanations_ = kFirstExplanation;
  std::optional<record::ResizeRequest> request_;
  Time requested_at_;
  bool has_warned_of_grid_ = false;
  std::map<Cut, Time> cuts_;          // with when each was last reported
  std::vector<HostIndex> announced_;  // the hosts of the move that is under way
  float announced_speed_ = 0;         // that the watching hosts compare themselves with
  Time watch_renewed_ = kLongAgo;
  int watches_skipped_ = 0;
  Timer window_timer_{host_.loop};
  Timer review_timer_{host_.loop};
};

}  // namespace halyard::launcher::balance
