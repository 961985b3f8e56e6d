#include "agent/warnings.h"

#include <unistd.h>

#include <cstdio>

namespace halyard {

void Warnings::give(const std::string& text) noexcept try {
  auto next = std::make_shared<Thread>();
  *next = start_thread("halyard-warning", [text, earlier = latest_] {
    if (earlier) earlier->join();
    dprintf(STDERR_FILENO, "halyard: warning: %s\n", text.c_str());
  });
  latest_ = std::move(next);
} catch (const std::exception&) {
  return;
}

}  // namespace halyard
