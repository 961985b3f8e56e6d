// What launchers and their stores say to each other, through the parsers.
#include "fuzz/script.h"
#include "launcher/balance/service.h"
#include "launcher/host/input_copies.h"
#include "launcher/hostfile/protocol.h"
#include "launcher/mesh/message.h"
#include "launcher/paxos/messages.h"
#include "launcher/process/pmix_protocol.h"
#include "launcher/store/messages.h"
#include "launcher/world/delta_code.h"

using namespace halyard;
using namespace halyard::launcher;

namespace {

// The message need not fill the input, or random inputs would hardly ever be one.
template <typename Message>
void parse(const ByteView input) {
  ByteView rest = input;
  Bytes bytes;
  try {
    bytes = encoding::encode(encoding::taken<Message>(rest));
  } catch (const Error&) {
    return;
  }
  HALYARD_ASSERT(bytes.size() + rest.size() <= input.size());  // a map drops a repeated key
  HALYARD_ASSERT(encoding::encode(encoding::decode<Message>(bytes)) == bytes);
}

void parse_endpoints(ByteView input, size_t record_bytes) {
  const Bytes records = delta_decode(input, record_bytes);
  HALYARD_ASSERT(records.size() <= 8 * input.size());
  HALYARD_ASSERT(delta_decode(delta_encode(records, record_bytes), record_bytes) == records);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fuzz::Script script(data, size);
  const size_t record_bytes = 8 * (1 + script.take() % 4);
  const ByteView input = script.bytes(size);
  parse<record::Envelope>(input);
  parse<record::HostReport>(input);
  parse<store::Body>(input);
  parse<pmix::Message>(input);
  parse<hostfile::Commission>(input);
  parse<hostfile::Bulletin>(input);
  parse<hostfile::InputFile>(input);
  parse<hostfile::Order>(input);
  parse<InputCopies::Message>(input);
  parse<balance::Service::Message>(input);
  parse<mesh::Membership>(input);  // a job's note
  parse_endpoints(input, record_bytes);
  return 0;
}
