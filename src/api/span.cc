#include "api/binding_calls.h"
#include "api/boundary.h"
#include "api/process.h"
#include "status/step_clock.h"

using namespace halyard;

namespace {

// The library's thread-local storage must stay small, so a thread gets its list at its first span.
std::vector<Span>& open_spans() {
  thread_local std::vector<Span> spans;
  return spans;
}

}  // namespace

// A loop's body that is left by an error leaves its spans open, so the oldest gives way.
halyard_status halyard_span_begin(const char* name) {
  return guarded([&] {
    constexpr size_t kDeepest = 16;
    const Span span = process().agent().recorder().begin_span(Span::Kind::kNamed, &required(name, "name"));
    std::vector<Span>& spans = open_spans();
    if (spans.size() == kDeepest) spans.erase(spans.begin());
    spans.push_back(span);
  });
}

halyard_status halyard_span_end(void) {
  return guarded([] {
    Recorder& recorder = process().agent().recorder();
    std::vector<Span>& spans = open_spans();
    if (spans.empty()) fail(HALYARD_INVALID_ARGUMENT, "this thread has no span to end; call halyard_span_begin first");
    recorder.end_span(spans.back());
    spans.pop_back();
  });
}

halyard_status halyard_private_time_step(int64_t step) {
  return guarded([&] {
    thread_local StepClock clock;
    Recorder& recorder = process().agent().recorder();
    step < 0 ? recorder.note_end_of_steps() : clock.note_step(recorder, step, step == 0);
  });
}
