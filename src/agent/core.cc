#include "agent/core.h"

#include "path/tcp_tuning.h"

namespace halyard {

Core::Core(Settings given, Fd file, const SharedData& shared_data, std::unique_ptr<Bootstrap> opened)
    : settings(std::move(given)),
      bootstrap(std::move(opened)),
      segment_file(std::move(file)),
      segment(segment_file, Segment::kOwnHeapAlignment, shared_data),
      mapping_handle(settings.use_shm ? MappingHandle::of_this_process() : MappingHandle()),
      listeners(settings, bootstrap->addresses()),
      job(bootstrap->exchange(listeners.endpoint, now() + settings.startup_timeout)),
      recorder(job, segment_file, segment.start()),
      self{job.rank, 0},
      own_memory(segment, regions, listeners.endpoint.token) {
  regions.add(segment.region(Address::kHeap));
  regions.add(segment.region(Address::kArena));
  listeners.endpoint = job.locate(listeners.endpoint);
  if (local_ranks() < job.endpoints.size() && !TcpSupport::get().reports_windows)
    fail(
        HALYARD_NO_RESOURCES,
        "this kernel tells too little about TCP connections for a broken one to be found; a job on several hosts needs "
        "Linux 5.4 or later, or an up-to-date RHEL 8");
}

size_t Core::local_ranks() const {
  size_t count = 0;
  for (Rank rank = 0; rank < job.size(); ++rank)
    count += rank == job.rank || job.endpoints[rank].host == endpoint().host;
  return count;
}

}  // namespace halyard
