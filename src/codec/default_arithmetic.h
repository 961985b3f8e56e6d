// The floating-point settings under which both ends compute.
#pragma once

#include <cfenv>

namespace halyard::codec {

// Gives the codec round-to-nearest with no flushing and no traps, and afterwards restores the program's settings and
// flags.
class DefaultArithmetic {
 public:
  DefaultArithmetic() {
    std::fegetenv(&saved_);
    std::fesetenv(FE_DFL_ENV);
  }
  DefaultArithmetic(const DefaultArithmetic&) = delete;
  ~DefaultArithmetic() { std::fesetenv(&saved_); }

 private:
  std::fenv_t saved_;
};

}  // namespace halyard::codec
