#include "wire/datagram.h"

#include <algorithm>
#include <cstring>

namespace halyard {
namespace {

using Counts = std::array<uint16_t, 7>;

constexpr size_t kFixedBytes = sizeof(Datagram::Header) + sizeof(Counts);
constexpr Duration kLatestStamp = Duration::max() / 4;  // so that no sum of stamps overflows

template <typename AnyDatagram, typename Visit>
void for_each_list(AnyDatagram& datagram, Visit visit) {
  visit(0, datagram.verdicts);
  visit(1, datagram.broadcasts);
  visit(2, datagram.voters);
  visit(3, datagram.indirect_probes);
  visit(4, datagram.reports);
  visit(5, datagram.standings);
  visit(6, datagram.informed);
}

size_t encoded_size(const Datagram& datagram) {
  size_t size = kFixedBytes;
  for_each_list(datagram, [&](int, const auto& list) { size += std::span(list).size_bytes(); });
  return size;
}

// Reads the cause as a number, because merely loading an enum that is out of range is undefined.
bool is_cause(const halyard_cause& cause) {
  uint32_t number = 0;
  std::memcpy(&number, &cause, sizeof number);
  return number >= HALYARD_CAUSE_EXITED && number <= HALYARD_CAUSE_LEFT;
}

struct Limits {
  Rank ranks;
  HostIndex hosts;

  bool allow(Rank rank) const { return rank >= 0 && rank < ranks; }
  bool allow(Identity process) const { return allow(process.rank) && process.incarnation == 0; }
  bool allow(Duration stamp) const { return stamp >= Duration::zero() && stamp <= kLatestStamp; }
  bool allow(uint8_t) const { return true; }
  bool allow(VoterAges) const { return true; }
  bool allow(const Verdict& verdict) const { return allow(verdict.process) && is_cause(verdict.cause); }
  bool allow(const EpochBroadcast& broadcast) const { return allow(broadcast.author); }
  bool allow(const IndirectProbe& probe) const { return allow(probe.rank); }
  bool allow(const PartitionReport& report) const {
    return allow(report.reporter) && allow(report.target) && report.kind <= PartitionReport::Kind::kWitnesses;
  }
  bool allow(const Standing& standing) const {
    return allow(standing.process) && standing.kind <= Standing::Kind::kExpired &&
           (standing.rival < hosts || standing.rival == Standing::kNoRival);
  }
  bool allow(const Datagram::Header& header) const {
    const bool from_launcher = header.kind == Datagram::Kind::kFailureNotice && header.from.rank == kNoRank;
    return header.version == Datagram::Header().version && header.kind <= Datagram::Kind::kFailureNotice &&
           (from_launcher || allow(header.from)) && allow(header.to) && allow(header.stamp) && allow(header.echo) &&
           allow(header.alert_until) && allow(header.congested_until) && header.log_first <= header.log_next &&
           header.log_next <= header.log_size;
  }
};

}  // namespace

Datagram Datagram::notice_of(const Verdict& verdict, const std::optional<Verdict>& heard) {
  Datagram notice{.header = {.kind = Kind::kFailureNotice, .to = {0}}, .verdicts = {verdict}};
  const std::array of_the_job{HALYARD_CAUSE_EXITED, HALYARD_CAUSE_SILENT, HALYARD_CAUSE_UNREACHABLE,
                              HALYARD_CAUSE_PAUSED};
  if (heard && std::ranges::count(of_the_job, heard->cause) > 0) notice.verdicts = {*heard, verdict};
  return notice;
}

size_t Datagram::room() const { return kMaxBytes - encoded_size(*this); }

Bytes Datagram::encode() const {
  Bytes bytes(encoded_size(*this));
  HALYARD_ASSERT(bytes.size() <= kMaxBytes);
  Counts counts{};
  auto next = bytes.begin() + kFixedBytes;
  for_each_list(*this, [&](int index, const auto& list) {
    counts[index] = list.size();
    next = std::ranges::copy(std::as_bytes(std::span(list)), next).out;
  });
  std::memcpy(bytes.data(), &header, sizeof header);
  std::memcpy(bytes.data() + sizeof header, &counts, sizeof counts);
  return bytes;
}

std::optional<Datagram> Datagram::parse(ByteView bytes, Rank ranks, HostIndex hosts) {
  if (bytes.size() < kFixedBytes || bytes.size() > kMaxBytes) return std::nullopt;
  Datagram datagram;
  Counts counts{};
  std::memcpy(&datagram.header, bytes.data(), sizeof(Header));
  std::memcpy(&counts, bytes.data() + sizeof(Header), sizeof counts);
  bytes = bytes.subspan(kFixedBytes);

  const Limits limits{ranks, hosts};
  bool valid = limits.allow(datagram.header);
  for_each_list(datagram, [&]<typename Entry>(int index, std::vector<Entry>& list) {
    const size_t size = counts[index] * sizeof(Entry);
    valid = valid && size <= bytes.size();
    if (!valid || size == 0) return;
    list.resize(counts[index]);
    std::memcpy(list.data(), bytes.data(), size);
    bytes = bytes.subspan(size);
    valid = std::ranges::all_of(list, [&](const Entry& entry) { return limits.allow(entry); });
  });
  if (!valid || !bytes.empty() || datagram.voters.size() > hosts || datagram.informed.size() > (hosts + 7) / 8)
    return std::nullopt;
  return datagram;
}

Datagram& with_room(std::vector<Datagram>& datagrams, const Datagram& blank, size_t bytes) {
  if (datagrams.empty() || datagrams.back().room() < bytes) datagrams.push_back(blank);
  return datagrams.back();
}

}  // namespace halyard
