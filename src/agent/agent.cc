// The agent's life: starting, turning, and stopping.
#include "agent/agent.h"

namespace halyard {
namespace {

size_t local_ranks_below(const Job& job, Rank end) {
  return std::ranges::count(std::span(job.cards).first(end), job.cards[job.rank].host, &Card::host);
}

}  // namespace

Agent::Agent(Settings settings, Fd heap, const Annex& annex, std::unique_ptr<Bootstrap> bootstrap)
    : settings_(std::move(settings)),
      bootstrap_(std::move(bootstrap)),
      heap_(std::move(heap)),
      segment_(heap_, Segment::kOwnHeapAlignment, annex),
      gatehouse_(segment_, heap_),
      listeners_(settings_, bootstrap_->addresses()),
      job_(bootstrap_->exchange(listeners_.card, now() + settings_.startup_timeout)),
      recorder_(job_, heap_, segment_.start()),
      self_{job_.rank, 0},
      bulletin_(job_.cards),
      peers_(job_.size()),
      own_(segment_, regions_, listeners_.card.token),
      working_set_(last_level_cache_bytes() / local_ranks_below(job_, size())),
      default_context_(kFirstContextStream, job_.size()),
      loop_(*this, listeners_.card.token) {
  regions_.add(segment_.region(Address::kHeap));
  regions_.add(segment_.region(Address::kArena));
  Card& card = listeners_.card;
  card.host = job_.cards[job_.rank].host;
  for (Rank rank = 0; rank < size(); ++rank)
    peers_[rank].nearby.store(is_nearby(job_.cards[rank]), std::memory_order_relaxed);
  peers_[job_.rank].neighbour = &own_;

  recorder_.note_host(card);
  if (!settings_.trace_file.empty()) bootstrap_->report_page(recorder_.file());
  watch_.emplace(settings_, job_, card, std::move(listeners_.datagrams), counters_,
                 static_cast<Watch::Listener&>(*this));
  card.incarnation = watch_->join(now() + settings_.startup_timeout);
  {
    const std::lock_guard guard(loop_.lock());
    self_.incarnation = card.incarnation;
    if (job_.replacement) bulletin_.record(self_.rank, card);
    network_.emplace(
        Network::Setup{settings_, job_, self_, listeners_, heap_, regions_, bulletin_, gatehouse_, mailbox_, *watch_,
                       loop_.poller(), counters_, recorder_,
                       [this](Identity owner, const Fd& heap, uint32_t gate) { on_granted(owner, heap, gate); }});
    waiter_.emplace(loop_, *network_, bulletin_, segment_.sleepers(), counters_,
                    HomeCore(local_ranks_below(job_, job_.rank), local_ranks_below(job_, size())));
  }
  loop_.start();
  recorder_.note_joined(card.incarnation);
  bootstrap_->report_joined(self_.rank, card);
}

// The loop calls the watch, and the watch calls everything else, so they stop in that order.
Agent::~Agent() {
  loop_.stop();
  watch_.reset();
}

void Agent::leave() {
  bootstrap_->report_finalized();
  watch_->leave();
}

bool Agent::is_nearby(const Card& card) const {
  return settings_.use_shm && !settings_.impairment.any() && card.host == listeners_.card.host;
}

Time Agent::turn(std::span<const epoll_event> events) {
  try {
    network_->turn(events);
    if (network_->take_pressed()) loop_.on_needed(now());
    ++turns_;  // also the full barrier between the turn's writes and the look for sleepers
    own_.wake(loop_.doorbell(), true);
  } catch (const Error& error) {
    stop(error);
    watch_->resign();
  } catch (const std::bad_alloc&) {
    stop(Error(HALYARD_NO_RESOURCES, "this process is out of memory"));
    watch_->resign();
  }
  return network_->due();
}

void Agent::add_region(ByteSpan memory) {
  regions_.add(memory);
  segment_.on_registered(regions_.count() - 1, memory);
}

}  // namespace halyard
