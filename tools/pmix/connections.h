// Makes libpmix take its connections from the launcher, which has checked whose they are, and listen at no port.
#pragma once

#include "base/handles.h"

namespace halyard::launcher::pmix {

// To be called before libpmix is started.
void take_connections_from(Fd launcher);
// Whether libpmix has since been given that socket in place of its own.
bool takes_connections();

}  // namespace halyard::launcher::pmix
