#include "drill.h"

namespace audit {

int Drill::size() const {
  int ranks = 0;
  must(halyard_size(&ranks));
  return ranks;
}

void Drill::expect(bool holds, const std::string& what) {
  ++value;
  if (!holds) recorder.note("wrong", R"("what":"%s")", what.c_str());
}

void Drill::returns(halyard_status found, halyard_status wanted, const std::string& what) {
  expect(found == wanted, what + ": " + halyard_status_name(found) + ", and not " + halyard_status_name(wanted));
}

Drills& drills() {
  static Drills all;
  return all;
}

}  // namespace audit
