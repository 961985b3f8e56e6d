#include "bench/measurements.h"

#include <fstream>

#include "base/proc.h"
#include "bench/worker.h"

namespace halyard::bench {
namespace {

// The heap is shared memory, so it is not among the anonymous pages.
uint64_t anonymous_bytes() {
  std::ifstream status("/proc/self/status");
  uint64_t kibibytes = 0;
  for (std::string word; status >> word;)
    if (word == "RssAnon:") status >> kibibytes;
  return kibibytes << 10;
}

}  // namespace

Compression Compression::read() {
  return {counter("compressible_bytes"), counter("compressed_bytes"), counter("codec_ns")};
}

Compression Compression::operator-(const Compression& earlier) const {
  return {raw_bytes - earlier.raw_bytes, sent_bytes - earlier.sent_bytes, nanoseconds - earlier.nanoseconds};
}

Compression& Compression::operator+=(const Compression& more) {
  return *this = {raw_bytes + more.raw_bytes, sent_bytes + more.sent_bytes, nanoseconds + more.nanoseconds};
}

void Measurements::read_process() {
  bytes_sent = counter("bytes_sent");
  retransmits = counter("retransmits");
  retransmitted_bytes = counter("retransmitted_bytes");
  hedges = counter("hedges");
  probes = counter("probes");
  private_bytes = anonymous_bytes();
  descriptors = std::max<size_t>(numbers_in_folder("/proc/self/fd").size(), 1) - 1;  // less the listing's own
}

Measurements& Measurements::operator+=(const Measurements& other) {
  exchange += other.exchange;
  cpu += other.cpu;
  for (const auto sum :
       {&Measurements::wrong_bytes, &Measurements::edges_between_hosts, &Measurements::bytes_sent,
        &Measurements::retransmits, &Measurements::retransmitted_bytes, &Measurements::hedges, &Measurements::probes})
    this->*sum += other.*sum;
  compression += other.compression;
  kMax(elapsed, other.elapsed);
  kMax(private_bytes, other.private_bytes);
  kMax(descriptors, other.descriptors);
  return *this;
}

}  // namespace halyard::bench
