#include "checkpoint/files/exit.h"

#include <dlfcn.h>

#include "base/threads.h"
#include "checkpoint/files/flush.h"
#include "checkpoint/session/session.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

// This is GNU Fortran's `call flush()`, which with no unit takes them all.
void flush_fortran_units() {
  if (void* flush = dlsym(RTLD_DEFAULT, "_gfortran_flush_i4")) reinterpret_cast<void (*)(int32_t*)>(flush)(nullptr);
}

}  // namespace

// A flush may wait for a full pipe, and Fortran's for a thread that is reading, so each has a thread and a deadline.
void flush_streams_and_end(FunctionRef<void()> end) {
  const Time deadline = now() + kFlushTimeout;
  std::array<Event, 2> flushed;
  std::array<Thread, 2> threads;
  error_of([&] {
    threads[0] = start_thread("halyard-flush", [&] { flush_c_streams(), flushed[0].set(); });
    threads[1] = start_thread("halyard-flush", [&] { flush_fortran_units(), flushed[1].set(); });
  });
  for (Event& event : flushed) event.wait_for(deadline - now());
  end();
}

}  // namespace halyard::checkpoint
