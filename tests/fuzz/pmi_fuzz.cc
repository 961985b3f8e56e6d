// Bytes from a PMI peer, in pieces of any size.
#include "base/error.h"
#include "bootstrap/pmi_line.h"
#include "fuzz/script.h"

using namespace halyard;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fuzz::Script script(data, size);
  std::string received;
  try {
    while (!script.over()) {
      for (const std::byte byte : script.bytes(script.number())) received += static_cast<char>(byte);
      while (const std::optional<PmiLine> line = PmiLine::take(received))
        for (const std::string_view name : {"cmd", "value", ""})
          HALYARD_ASSERT(line->field(name).find_first_of(" \n") == std::string_view::npos);
      HALYARD_ASSERT(received.size() <= PmiLine::kLongest);
    }
  } catch (const Error&) {
    HALYARD_ASSERT(received.size() > PmiLine::kLongest);
  }
  return 0;
}
