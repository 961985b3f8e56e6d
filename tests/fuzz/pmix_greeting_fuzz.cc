// A PMIx client's greeting, with bytes changed, added and removed.
#include <arpa/inet.h>
#include <unistd.h>

#include "base/error.h"
#include "fuzz/script.h"
#include "launcher/process/pmix_port.h"

using namespace halyard;
using namespace std::string_literals;

namespace {

std::string text_of(ByteView bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

bool passes(const std::string& body) {
  const std::array<uint64_t, 2> header{UINT64_MAX, body.size()};
  return launcher::is_clients_greeting(text_of(bytes_of(header)) + body, "job");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  launcher::is_clients_greeting({reinterpret_cast<const char*>(data), size}, "job");

  const std::array<uint32_t, 3> credential{htonl(8), geteuid(), getegid()};
  const std::string fixed = "native\0"s + text_of(bytes_of(credential)) + "\0job\0"s;
  const std::string right = fixed + "\0\0\0\0"s + "4.2.2\0v41\0\1hash\0"s;
  HALYARD_ASSERT(passes(right));
  fuzz::Script script(data, size);
  for (std::string body = right; !script.over();) {
    if (script.take() % 2 == 0) body = right;
    const size_t at = script.take() % (body.size() + 1), removed = script.take() % 4;
    body.replace(at, removed, text_of(script.bytes(script.take() % 4)));
    HALYARD_ASSERT(!passes(body) || (body.starts_with(fixed) && body.find("hash\0"s) != body.npos));
    HALYARD_ASSERT(at >= right.size() || !passes(right.substr(0, at)));
  }
  return 0;
}
