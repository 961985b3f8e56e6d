// Starting, stopping, and reaching peers.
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

void Agent::on_granted(Identity owner, const Fd& heap, uint32_t gate) {
  neighbours_.push_back(std::make_unique<Neighbour>(owner, heap, gate, bulletin_.card(owner.rank).token));
  peers_[owner.rank].neighbour = neighbours_.back().get();
}

void Agent::connect(std::span<const Rank> ranks, Concern also) { reach(ranks, false, also); }

// Returns when each rank's heap is mapped or, unless `heaps_only`, a path to it is open.
void Agent::reach(std::span<const Rank> ranks, bool heaps_only, Concern also) {
  const Time deadline = now() + settings_.startup_timeout;
  std::vector<Identity> missing;
  for (const Rank rank : ranks) {
    if (rank == self_.rank) continue;
    missing.push_back({rank, bulletin_.standing(rank).incarnation});
    if (!heaps_only) watch_->engage(missing.back(), true, deadline);
  }
  const auto by_heap = [&](Identity peer) { return heaps_only || peers_[peer.rank].nearby; };
  const auto reached = [&](Identity peer) {
    bulletin_.check(peer);
    if (by_heap(peer)) return peers_[peer.rank].neighbour != nullptr;
    const Connection* connection = network_->find(peer.rank);
    return connection && connection->path_count() != 0;
  };

  // Connections redial by themselves. Requests for heaps are repeated from here.
  for (Duration pause = 2ms; !missing.empty(); pause = std::min<Duration>(2 * pause, 100ms)) {
    const Time present = now();
    if (present >= deadline)
      fail(HALYARD_TIMED_OUT, "rank {} did not answer within HALYARD_STARTUP_TIMEOUT", missing.front().rank);
    {
      const std::lock_guard guard(loop_.lock());
      std::erase_if(missing, reached);
      if (missing.empty()) return;
      for (const Identity peer : missing) {
        if (by_heap(peer)) {
          network_->attach(peer);
          continue;
        }
        Connection& connection = network_->connection(peer.rank, deadline);
        connection.open();
        connection.service(present);
        network_->used(connection);
      }
      loop_.attend(present, network_->due());
    }
    const Rank first = missing.front().rank;
    await(
        {Activity::kConnect, {&first, 1}}, [&] { return std::erase_if(missing, reached), missing.empty(); },
        present + pause, also);
  }
}

void Agent::add_region(ByteSpan memory) {
  regions_.add(memory);
  segment_.on_registered(regions_.count() - 1, memory);
}

std::byte* Agent::pointer_to(Rank rank, Address address) {
  const bool mappable = settings_.use_shm && segment_.holds(address) && host_of(rank) == listeners_.card.host;
  if (rank != self_.rank && !mappable) return nullptr;
  check([&](Rank failed) { return failed == rank; });
  if (!peers_[rank].neighbour) reach({&rank, 1}, true);
  Neighbour* neighbour = peers_[rank].neighbour;
  if (!neighbour) return nullptr;  // it has just failed
  if (neighbour->sleepers().expose() && neighbour->sleepers().wake([](const Interest&) { return true; }))
    loop_.doorbell().ring(bulletin_.card(rank).token);
  return neighbour->locate(address, 0);
}

void Agent::send_message(Identity to, uint64_t tag, ByteView body) {
  HALYARD_ASSERT(body.size() <= kMaxMessageBytes && to.rank != self_.rank);
  std::unique_lock lock(loop_.lock());
  bulletin_.check(to);
  issue(lock, network_->connection(to.rank, now() + settings_.startup_timeout), kMessageStream,
        {.header = {.kind = FrameKind::kMessage, .operand = tag},
         .source = body,
         .copy = true,
         .at_once = true,
         .ordered = true},
        Until::kAccepted);
}

std::optional<Bytes> Agent::take_message(Identity from, uint64_t tag) {
  const std::lock_guard guard(loop_.lock());
  return mailbox_.take(from, tag);
}

void Agent::discard_messages(FunctionRef<bool(Identity, uint64_t)> stale) {
  const std::lock_guard guard(loop_.lock());
  mailbox_.discard(stale);
}

}  // namespace halyard
