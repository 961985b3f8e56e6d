// The agent's life: starting, turning, and stopping.
#include "agent/agent.h"

namespace halyard {
namespace {

size_t local_ranks_below(const Job& job, Rank end) {
  return std::ranges::count(std::span(job.endpoints).first(end), job.endpoints[job.rank].host, &Endpoint::host);
}

}  // namespace

Agent::Agent(Settings settings, Fd heap, const SharedData& shared_data, std::unique_ptr<Bootstrap> bootstrap)
    : settings_(std::move(settings)),
      bootstrap_(std::move(bootstrap)),
      heap_(std::move(heap)),
      segment_(heap_, Segment::kOwnHeapAlignment, shared_data),
      guard_table_(segment_, heap_),
      listeners_(settings_, bootstrap_->addresses()),
      job_(bootstrap_->exchange(listeners_.endpoint, now() + settings_.startup_timeout)),
      recorder_(job_, heap_, segment_.start()),
      self_{job_.rank, 0},
      view_(job_.endpoints),
      peers_(job_.size()),
      own_(segment_, regions_, listeners_.endpoint.token),
      working_set_(last_level_cache_bytes() / local_ranks_below(job_, size())),
      default_context_(kFirstContextStream, job_.size()),
      loop_(*this, listeners_.endpoint.token) {
  regions_.add(segment_.region(Address::kHeap));
  regions_.add(segment_.region(Address::kArena));
  Endpoint& endpoint = listeners_.endpoint;
  endpoint.host = job_.endpoints[job_.rank].host;
  for (Rank rank = 0; rank < size(); ++rank)
    peers_[rank].nearby.store(is_nearby(job_.endpoints[rank]), std::memory_order_relaxed);
  peers_[job_.rank].local_peer = &own_;

  recorder_.note_host(endpoint);
  if (!settings_.trace_file.empty()) bootstrap_->report_page(recorder_.file());
  detector_.emplace(settings_, job_, endpoint, std::move(listeners_.datagrams), counters_,
                    static_cast<FailureDetector::Listener&>(*this));
  endpoint.incarnation = detector_->join(now() + settings_.startup_timeout);
  {
    const std::lock_guard guard(loop_.lock());
    self_.incarnation = endpoint.incarnation;
    if (job_.replacement) view_.record(self_.rank, endpoint);
    network_.emplace(Network::Setup{
        settings_, job_, self_, listeners_, heap_, regions_, view_, guard_table_, mailbox_, *detector_, loop_.poller(),
        counters_, recorder_,
        [this](Identity owner, const Fd& heap, uint32_t writer_guard) { on_granted(owner, heap, writer_guard); }});
    waiter_.emplace(loop_, *network_, view_, segment_.wait_queue(), counters_,
                    PreferredCore(local_ranks_below(job_, job_.rank), local_ranks_below(job_, size())));
  }
  loop_.start();
  recorder_.note_joined(endpoint.incarnation);
  bootstrap_->report_joined(self_.rank, endpoint);
}

// The loop calls the watch, and the watch calls everything else, so they stop in that order.
Agent::~Agent() {
  loop_.stop();
  detector_.reset();
}

void Agent::leave() {
  bootstrap_->report_finalized();
  detector_->leave();
}

bool Agent::is_nearby(const Endpoint& endpoint) const {
  return settings_.use_shm && !settings_.impairment.any() && endpoint.host == listeners_.endpoint.host;
}

Time Agent::turn(std::span<const epoll_event> events) {
  try {
    network_->turn(events);
    if (network_->take_urgent()) loop_.on_needed(now());
    ++turns_;  // also the full barrier between the turn's writes and the look for sleepers
    own_.wake(loop_.doorbell(), true);
  } catch (const Error& error) {
    stop(error);
    detector_->resign();
  } catch (const std::bad_alloc&) {
    stop(Error(HALYARD_NO_RESOURCES, "this process is out of memory"));
    detector_->resign();
  }
  return network_->due();
}

void Agent::add_region(ByteSpan memory) {
  regions_.add(memory);
  segment_.on_registered(regions_.count() - 1, memory);
}

}  // namespace halyard
