// The record of the failures that a run lived through. Every rank keeps all of it, since any rank may be the next.
#pragma once

#include <vector>

#include "bench/report.h"
#include "bench/worker.h"

namespace halyard::bench {

class Outages {
 public:
  // Notes that a call has just failed here, and announces it at once, in case the job never recovers.
  void note(const Failure& failure);
  // Collective, after a restart: makes one outage of what every rank has noted, and of who is `new_here`.
  void close(bool new_here);

  size_t count() const { return outages_.size(); }
  // For saying at once, in case the job does not live to make its report.
  std::string describe_latest() const;
  void print() const;
  Json to_json() const;

 private:
  // Unix times. A rank's answer is the first failure that a call gave it.
  struct Outage {
    double first_answer;
    double last_answer;
    double resumed;
  };
  // A rank's part in an outage.
  enum Part : uint8_t { kNamed = 1, kReplaced = 2 };
  struct Mention {
    int outage;
    int rank;
    int parts;
  };
  struct Answer {
    double time;
    int named;  // -1 if the error names no rank
  };

  void catch_up();
  std::vector<int> mentioned(int outage, Part part) const;

  std::vector<Outage> outages_;
  std::vector<Mention> mentions_;
  std::vector<Answer> answers_;  // this rank's, since the last outage
  size_t offered_ = 0;           // how many of them went into an entry that other ranks may have finished
};

}  // namespace halyard::bench
