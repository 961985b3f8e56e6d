// What a datagram carries in front of its body, so that only the job's own are believed.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "path/secret.h"
#include "wire/datagram.h"

namespace halyard {

// See detours.h.
enum RouteMark : uint8_t {
  kIsCopy = 1,       // this datagram did not take the usual route
  kWantsCopies = 2,  // its sender hears nothing from the receiver by that route
  kRelayUnit = 4,    // the bits from here up give the place of its relay, in the pair's list
};

class DatagramSeal {
 public:
  using JobTag = std::array<uint8_t, 8>;
  struct Preamble {
    JobTag job_tag;    // derived from the job's secret, and checked by a socket filter in the kernel
    uint8_t can_wait;  // 0 or 1: which of the receiver's two sockets the kernel should put it in
    uint8_t marks;     // of RouteMark
    Proof proof;       // a MAC of the job's id, the marks and the body, which names both ends and the time
  };
  using Buffer = std::array<std::byte, sizeof(Preamble) + Datagram::kMaxBytes>;
  struct Opened {
    ByteView body;
    uint8_t marks = 0;
  };

  DatagramSeal(const Secret& secret, JobId job);

  const JobTag& job_tag() const { return job_tag_; }
  Bytes seal(ByteView body, bool urgent, uint8_t marks) const;
  // Returns nothing unless the packet was sealed for this job.
  std::optional<Opened> open(ByteView packet) const;

 private:
  Secret secret_;
  JobId job_;
  JobTag job_tag_{};
};

// Unchecked. It names no rank if the body is too short.
Datagram::Header header_of_datagram(ByteView body);

}  // namespace halyard
