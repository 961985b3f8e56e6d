// Decides when a job should get other blocks. It chooses them for what has lasted, and then asks what they would have
// gained in the windows as those really were.
#pragma once

#include "launcher/balance/history.h"
#include "launcher/balance/thresholds.h"

namespace halyard::launcher::balance {

// Why a job that was asked to balance stays as it is.
struct Stay {
  // Of several reasons, the user is told the last in this order.
  enum class Kind { kMeasuring, kUnmeasured, kEven, kBarRaised, kMayPass, kNotPaid, kOnTrial, kSpareWillDo, kMoving };
  Kind kind = Kind::kMeasuring;
  std::string text = "they have only just been measured";  // completes "the job keeps its blocks, since ..."
};

class Imbalance {
 public:
  struct Cure {
    record::Shape shape;
    double gain = 0;
    std::string reason;
  };

  // For each window. `restart` is what a move costs. Returns a cure once one is due.
  std::optional<Cure> review(const Workload& workload, Duration span, Duration restart);
  // Why the latest review has returned none.
  Stay stay() const;

  // If it is the latest cure's, what was measured before helps to refine it.
  void note_new_shape(bool is_cure);
  void note_new_machine() { start_afresh(); }
  // The latest cure has not brought the `expected` gain, or could not be made.
  void note_vain_cure(double expected);
  // To undo it has lost too, so the machines were to blame.
  void forgive_vain_cure() { raised_bar_ = 0; }
  double least_gain() const { return std::max(raised_bar_, kLeastArisenGain); }

 private:
  // One way of looking for a cure. That takes long in a large job, so it rests in between. Times are ages of the
  // history.
  struct Look {
    Duration latest{};
    Duration next{};
    Duration lost{};  // for want of the blocks that it finds
    Stay stay;

    std::nullopt_t stays(Stay::Kind kind, std::string text) { return stay = {kind, std::move(text)}, std::nullopt; }
  };
  struct Offer {
    enum class Kind { kForCells, kForMachines, kReturn };
    Workload lasting;
    Kind kind{};
    History::Spell cause;
  };

  std::optional<Cure> return_to_first_blocks(Duration span, Duration restart);
  std::optional<Cure> cut_for_dear_cells(Duration restart);
  std::optional<Cure> cure_what_has_lasted(Duration horizon, Look& look, Duration restart);
  std::optional<Cure> cure_what_recurs(Duration restart);
  static std::nullopt_t stay_unpaid(double gain, Duration restart, Look& look);
  std::nullopt_t stay_for_want_of_gain(double gain, Look& look) const;
  Cure offer(const Blocks& blocks, Offer offer);
  bool begin(Look& look) const;
  void start_afresh();

  History history_;
  Look for_cells_;
  Look for_recurring_;
  std::array<Look, kHorizons.size()> for_horizons_;
  Duration lost_by_staying_{};     // for want of `first_`
  std::optional<Offer> offer_;     // behind the latest cure that was returned
  std::vector<Workload> earlier_;  // the shapes that a run of cures has left
  std::optional<Blocks> first_;    // those before all the cures
  History::Spell first_cause_;
  bool has_returned_ = false;     // to those, by the latest cure
  bool is_for_machines_ = false;  // the present blocks; what then seems dear is more of the machines' noise
  double raised_bar_ = 0;         // the least gain after a cure that was in vain
  int vain_cures_ = 0;
};

}  // namespace halyard::launcher::balance
