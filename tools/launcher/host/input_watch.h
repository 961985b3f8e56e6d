// Looks at a survey's --input again as each task ends, on a thread, since it may have to read it.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/settings.h"
#include "base/threads.h"
#include "launcher/core/job_options.h"

namespace halyard::launcher {

class InputWatch {
 public:
  struct Findings {
    uint64_t answered = 0;  // the latest question
    // The looks at which some input had been written to, or could not be read. A task that ran meanwhile may have met
    // other contents, though they are the same again.
    uint64_t disturbances = 0;
    std::string disturbance;  // the latest, in words
    std::string change;       // in words, once the contents of one have been seen to differ
  };

  InputWatch(const JobOptions& options, const Settings& settings);
  ~InputWatch();

  // Returns the number of the question, which a look that begins later answers.
  uint64_t ask();
  Findings findings() const;

 private:
  struct State;  // the thread shares it, since one that a disk holds up is left behind

  std::shared_ptr<State> state_;
  Thread thread_;
};

}  // namespace halyard::launcher
