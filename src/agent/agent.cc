#include "agent/agent.h"

namespace halyard {

Agent::Agent(Settings settings, Fd segment_file, const SharedData& shared_data, std::unique_ptr<Bootstrap> bootstrap)
    : core_(std::move(settings), std::move(segment_file), shared_data, std::move(bootstrap)),
      view_(core_.job.endpoints),
      working_set_(last_level_cache_bytes() / core_.local_ranks()),
      progress_(core_, view_, [this](Progress::Locked& locked, const Error& error) { fencing_.resign(locked, error); }),
      completion_(size(), core_.bootstrap->launch().restarts, view_, progress_, working_set_),
      routes_(core_, view_, progress_, completion_),
      sender_(core_, view_, progress_, routes_),
      transfers_(core_, view_, progress_, completion_, routes_, sender_, working_set_),
      waits_(core_, view_, progress_, working_set_),
      messages_(core_, view_, progress_, routes_, sender_),
      fencing_(core_, view_, progress_, completion_, routes_) {
  try {
    start();
  } catch (...) {
    stop();
    throw;
  }
}

Agent::~Agent() { stop(); }

void Agent::start() {
  Endpoint& endpoint = core_.listeners.endpoint;
  core_.recorder.note_host(endpoint);
  if (!settings().trace_file.empty() || settings().step_timeout + settings().outside_timeout != 0s)
    bootstrap().report_page(core_.recorder.file());

  FailureDetector& detector = core_.detector.emplace(settings(), core_.job, endpoint,
                                                     std::move(core_.listeners.datagrams), counters(), fencing_);
  detector.join(now() + settings().startup_timeout);

  const auto on_granted = [this](Identity owner, const Fd& file, uint32_t guard) { routes_.map(owner, file, guard); };
  progress_.start({settings(), core_.job, self(), core_.listeners, core_.segment_file,
                   core_.mapping_handle.descriptor(), regions(), view_, fencing_.guard_table(), messages_.mailbox(),
                   detector, progress_.poller(), counters(), core_.recorder, on_granted});
  core_.recorder.note_joined(world_incarnation);
  bootstrap().report_joined(self().rank, endpoint);
}

// The event loop calls the failure detector, and the detector calls every other part, so they stop in that order.
void Agent::stop() {
  progress_.stop();
  core_.detector.reset();
}

void Agent::leave() {
  bootstrap().report_finalized();
  core_.detector->leave();
  has_left_ = true;
}

void Agent::resign() { resign(Error(Verdict{self(), HALYARD_CAUSE_EXITED}, "this process has resigned from the job")); }

void Agent::resign(const Error& reason) {
  fencing_.revoke_all();
  Progress::Guard guard(progress_);
  fencing_.resign(guard, reason);
}

void Agent::add_region(ByteSpan memory) {
  core_.regions.add(memory);
  core_.segment.on_registered(regions().count() - 1, memory);
}

}  // namespace halyard
