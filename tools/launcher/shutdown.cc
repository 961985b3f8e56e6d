#include "launcher/shutdown.h"

#include <csignal>

#include "launcher/wording.h"

namespace halyard::launcher {

Shutdown::Shutdown(Loop& loop, const Self& self, LocalRanks& ranks, Output& output, rendezvous::Rendezvous& rendezvous,
                   std::function<void(const Ending&)> on_ending)
    : self_(self),
      ranks_(ranks),
      output_(output),
      rendezvous_(rendezvous),
      on_ending_(std::move(on_ending)),
      explainer_(loop),
      killer_(loop) {}

void Shutdown::end(Ending ending, Tell tell) {
  if (ending.is_signal() && outcome_.first()) ending.firsthand = false;
  carry_out(ending, tell);
}

void Shutdown::carry_out(const Ending& ending, Tell tell) {
  if (!outcome_.consider(ending)) return;
  ranks_.cancel_starts();
  if (tell == Tell::kEveryHost) rendezvous_.announce(ending);
  rendezvous_.stop_reconnecting();
  if (ending.kind == Ending::Kind::kFailure) kill_after(self_.settings.grace);
  if (ending.kind == Ending::Kind::kInterrupt) kill_after(kAfterInterrupt);
  if (ending.kind == Ending::Kind::kAbort) kill_after(kAfterAbort);
  on_ending_(ending);
}

Ending Shutdown::ending_for(int signal) const {
  return {.kind = signal == SIGINT ? Ending::Kind::kInterrupt : Ending::Kind::kFailure,
          .exit_status = 128 + signal,
          .text = fmt::format("{} was ended by {}", self_.options.hosts > 1 ? self_.name() : "the job",
                              signal_name(signal))};
}

void Shutdown::end_by_signal(int signal, Tell tell) {
  ranks_.signal_all(signal);
  ranks_.signal_all(SIGCONT);
  end(ending_for(signal), tell);
}

bool Shutdown::is_repeated_signal() {
  if (signalled_at_ == kNever) {
    signalled_at_ = now();
    return false;
  }
  if (now() - signalled_at_ <= kSameSignal) return true;
  kill_after(0s);
  ranks_.cut_core_dumps_short();
  return true;
}

void Shutdown::follow(const Ending& ending) {
  if (!outcome_.first()) is_following_ = true;
  if (ending.kind == Ending::Kind::kInterrupt && signalled_at_ == kNever) {
    signalled_at_ = now();
    ranks_.signal_all(SIGINT);
  }
  carry_out(ending, Tell::kNobody);
}

void Shutdown::kill_after(Duration grace) {
  if (now() + grace >= kill_time_) return;
  kill_time_ = now() + grace;
  killer_.set(grace, [this] { ranks_.kill_all(); });
  if (grace <= kBeforeExplaining) return explainer_.cancel();
  explainer_.set(kBeforeExplaining, [this, grace] {
    if (const std::optional<Ending>& first = ending(); first && !ranks_.empty())
      output_.say(fmt::format("{}; the other ranks have {:g}s to exit", first->text, in_seconds(grace)));
  });
}

}  // namespace halyard::launcher
