// Tells a joiner that every living process has fenced its predecessor.
//
// While any process is joining, heartbeats carry a bitmap of the ranks that have acted on every update in the sender's
// view. Bitmaps for the same view are merged, and a change of view starts a new one. One bitmap serves all joiners. The
// bits travel by any route, so a broken link between two observers does not hold them up.
//
// Every view that a joiner holds after its admission has its predecessor's verdict. So it remembers each process that
// has arrived in any of them, and a process that goes silent after that does not hold it up.
#pragma once

#include <vector>

#include "membership/job_clock.h"
#include "membership/view.h"

namespace halyard {

class FenceBarrier {
 public:
  FenceBarrier(const View& view, const JobClock& clock) : view_(view), clock_(clock) {}

  bool active(Time now) const { return clock_.stamp(now) < active_until_; }
  Duration active_until() const { return active_until_; }
  // Asks the whole job to gossip the bitmap until this time on the job's clock.
  void keep_active(Duration until) { active_until_ = std::max(active_until_, until); }

  // `rank` has acted on every update in the current view.
  void arrive(Rank rank);
  // How many ranks are known to have done so.
  Rank arrived() const { return digest_ == view_.digest() ? arrived_ : 0; }

  // This process has been admitted as a joiner, and remembers the arrivals from now on.
  void begin_wait();
  // Whether every process has arrived since then, or has stopped.
  bool wait_is_over();

  // Ignores a bitmap for another view.
  void merge(const Datagram& datagram);
  // Appends to the last datagram, and to copies of `blank` as each fills.
  void copy_to(std::vector<Datagram>& datagrams, const Datagram& blank) const;

 private:
  void follow_view();

  const View& view_;
  const JobClock& clock_;
  Duration active_until_{};
  uint64_t digest_ = 0;  // of the view that `bits_` is for
  std::vector<uint8_t> bits_;
  Rank arrived_ = 0;
  std::vector<Incarnation> unfenced_from_;  // in a joiner, by rank: the first incarnation not known to have arrived
  Rank awaited_ = 0;                        // where `wait_is_over` last stopped, and so where it looks first
};

}  // namespace halyard
