// What a rank and `halyard run` say to each other, over the packet socket that the rank inherits.
#pragma once

#include <array>
#include <cstdint>

#include "base/endpoint.h"
#include "base/error.h"
#include "base/handles.h"

namespace halyard {

// From a rank to its launcher.
struct Report {
  enum class Kind : uint32_t {
    kEndpoint = 1,  // `endpoint` is mine, and I wait for a Welcome; may carry my pidfd
    kOverdue,       // my start-up deadline has passed: say who is missing
    kJoined,        // `rank` is now `endpoint`
    kVerdict,       // `verdict`
    kOut,           // for the reason in `verdict`
    kFinalized,
    kAbort,  // `exit_status`; a refusal answers it, once every launcher knows
    kPage,   // it carries my status page, for a trace if the job fails
    kEviction,
  };

  Kind kind{};
  Rank rank = kNoRank;
  Endpoint endpoint;
  Verdict verdict;
  Eviction eviction;
  int32_t exit_status = 0;
};

// The launcher's answer to a card. With HALYARD_OK it carries a descriptor: the sealed table of every rank's card.
struct Welcome {
  halyard_status status = HALYARD_OK;
  Rank rank = kNoRank;
  JobId job = 0;
  HostIndex host = 0;        // the launcher's own index
  uint32_t launcher_id = 0;  // see Endpoint; if zero, this and `host` are taken from the table
  uint16_t replaces_ranks = 0;
  uint8_t replacement = 0;
  uint8_t saw_exit = 0;
  Incarnation seen_exit = 0;       // if `saw_exit`
  Verdict verdict;                 // with HALYARD_PEER_FAILED
  std::array<char, 244> reason{};  // with any other failure; ends in a zero
};

// Neither blocks. Each returns whether one whole packet went or came.
bool send_packet(const Fd& socket, ByteView packet, const Fd* attachment = nullptr);
bool receive_packet(const Fd& socket, ByteSpan packet, Fd& attachment);

// A Welcome that says no.
void send_refusal(const Fd& control, const Error& error);

}  // namespace halyard
