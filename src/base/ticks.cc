#include "base/ticks.h"

#include <fstream>
#include <string>

namespace halyard {

bool clock_follows_ticks() {
  std::string source;
#ifdef __x86_64__
  std::ifstream("/sys/devices/system/clocksource/clocksource0/current_clocksource") >> source;
#endif
  return source == "tsc";
}

}  // namespace halyard
