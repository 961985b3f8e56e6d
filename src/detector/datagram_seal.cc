#include "detector/datagram_seal.h"

#include <cstring>

namespace halyard {
namespace {

constexpr std::string_view kProofPurpose = "datagram";
constexpr std::string_view kJobTagPurpose = "datagram mark";

}  // namespace

DatagramSeal::DatagramSeal(const Secret& secret, JobId job) : secret_(secret), job_(job) {
  std::memcpy(&job_tag_, secret_.prove(kJobTagPurpose, {bytes_of(job_)}).data(), sizeof job_tag_);
}

Bytes DatagramSeal::seal(ByteView body, bool urgent, uint8_t marks) const {
  const Preamble preamble{job_tag_, !urgent, marks,
                          secret_.prove(kProofPurpose, {bytes_of(job_), bytes_of(marks), body})};
  Bytes packet(sizeof preamble + body.size());
  std::memcpy(packet.data(), &preamble, sizeof preamble);
  std::memcpy(packet.data() + sizeof preamble, body.data(), body.size());
  return packet;
}

std::optional<DatagramSeal::Opened> DatagramSeal::open(ByteView packet) const {
  Preamble preamble{};
  if (packet.size() <= sizeof preamble) return std::nullopt;
  std::memcpy(&preamble, packet.data(), sizeof preamble);
  const ByteView body = packet.subspan(sizeof preamble);
  if (preamble.job_tag != job_tag_ ||
      !secret_.verify(preamble.proof, kProofPurpose, {bytes_of(job_), bytes_of(preamble.marks), body}))
    return std::nullopt;
  return Opened{body, preamble.marks};
}

Datagram::Header header_of_datagram(ByteView body) {
  Datagram::Header header;
  if (body.size() >= sizeof header) std::memcpy(&header, body.data(), sizeof header);
  return header;
}

}  // namespace halyard
