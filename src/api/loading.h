#pragma once

namespace halyard {

// Tells the launcher that this wrapped program is the rank's own, though it may never join through that launcher.
void report_entering_init();

}  // namespace halyard
