#include "api/boundary.h"
#include "api/checks.h"
#include "api/process.h"
#include "base/text.h"
#include "checkpoint/files/output_files.h"
#include "checkpoint/session/session.h"
#include "halyard/memory.h"

using namespace halyard;

halyard_status halyard_abort(int exit_status) {
  return guarded([&] {
    const Agent& agent = process().agent();
    if (exit_status == 0 && !checkpoint::is_incarnation_over(agent))
      checkpoint::OutputFiles::of_process().note_abort_with_0();
    agent.abort(exit_status);
  });
}

halyard_status halyard_rank(int* rank) {
  return guarded([&] { required(rank, "rank") = process().agent().self().rank; });
}

halyard_status halyard_size(int* ranks) {
  return guarded([&] { required(ranks, "ranks") = process().agent().size(); });
}

halyard_status halyard_incarnation(uint32_t* incarnation) {
  return guarded([&] { required(incarnation, "incarnation") = (process(), world_incarnation.load()); });
}

halyard_status halyard_host_of(int rank, int* host) {
  return guarded([&] {
    const Agent& agent = process().agent();
    required(host, "host") = static_cast<int>(agent.home_of(checked_rank(agent, rank)));
  });
}

halyard_status halyard_current_host_of(int rank, int* host) {
  return guarded([&] {
    const Agent& agent = process().agent();
    required(host, "host") = static_cast<int>(agent.host_of(checked_rank(agent, rank)));
  });
}

halyard_status halyard_compares_types(int rank, int* does) {
  return guarded([&] {
    Agent& agent = process().agent();
    required(does, "does") = agent.view().endpoint(checked_rank(agent, rank)).compares_types();
  });
}

halyard_status halyard_connect(const int* ranks, size_t count) {
  return guarded([&] {
    Process& self = process();
    self.groups().connect(checked_ranks(self.agent(), ranks, count));
  });
}

halyard_status halyard_counter(const char* name, uint64_t* value) {
  return guarded([&] {
    const Counters& counters = process().agent().counters();
    const std::string_view wanted = &required(name, "name");
    std::vector<std::string_view> names;
    for (const CounterInfo& counter : kCounterTable) {
      if (counter.name == wanted) return void(required(value, "value") = (counters.*counter.field).get());
      names.push_back(counter.name);
    }
    for (const CounterInfo& counter : kFormerCounterNames)
      if (counter.name == wanted) return void(required(value, "value") = (counters.*counter.field).get());
    fail(HALYARD_INVALID_ARGUMENT, "there is no counter '{}'{}", wanted, suggestion(wanted, names));
  });
}

halyard_status halyard_is_symmetric(const void* memory, size_t bytes) {
  return guarded([&] { process().agent().regions().symmetric_address_of(memory, bytes); });
}

halyard_status halyard_pointer_to(const void* memory, int rank, void** pointer) {
  return guarded([&] {
    Agent& agent = process().agent();
    void*& result = required(pointer, "pointer");
    result = agent.routes().pointer_to(checked_rank(agent, rank), agent.regions().symmetric_address_of(memory, 1));
  });
}

halyard_status halyard_can_point_to(const void* memory, int rank, int* can) {
  return guarded([&] {
    Agent& agent = process().agent();
    int& result = required(can, "can");
    result = agent.routes().can_point_to(checked_rank(agent, rank), agent.regions().symmetric_address_of(memory, 1));
  });
}
