// What `halyard top` shows: the difference between two surveys.
#pragma once

#include <string>

#include "common/json.h"
#include "inspect/diagnosis.h"
#include "inspect/step_times.h"

namespace halyard::inspect {

// A job in lock-step goes at the pace of the rank that waits least, so that one is the slowest.
enum class Order { kSlowest, kResends, kRank };

class Top {
 public:
  // `after` must outlive this object.
  Top(const Survey& before, const Survey& after);

  void sort(Order order);
  size_t rows() const { return rows_.size(); }

  // The lines above the table.
  std::vector<std::string> summary() const;
  static std::string heading();
  std::string row(size_t index) const;
  Json in_json() const;

 private:
  // Each is an amount per second.
  struct Rates {
    double waiting = 0;  // seconds, and so a share of the time
    double cpu = 0;
    double writes = 0;
    double bytes_out = 0;
    double bytes_in = 0;  // as frames: nobody counts what is stored straight into its heap
    double resends = 0;
    double compressible_bytes = 0;  // in the strips that went through the codec
    double compressed_bytes = 0;    // what was sent for them
    double codec = 0;               // seconds of encoding and decoding, and so a share of a core
    StepTimes times;
  };
  struct Row {
    Rank rank;
    const Snapshot* snapshot;    // null if it has gone or cannot be seen
    std::optional<Rates> rates;  // none if it was not there before

    bool running() const { return snapshot && !snapshot->halted(); }
  };

  static Rates rates_between(const Snapshot& before, const Snapshot& after);
  std::string_view state(const Row& row) const;
  std::string present_activity(const Row& row) const;
  Json row_in_json(const Row& row) const;
  std::optional<std::string> compression() const;
  std::string spread_of_waiting() const;
  StepTimes times_of_job() const;

  const Survey& survey_;
  Diagnosis diagnosis_;
  std::vector<Row> rows_;
  Rates total_;
};

}  // namespace halyard::inspect
