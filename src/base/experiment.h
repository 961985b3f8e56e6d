// Switches for one measurement, which the next commit removes. MODES_OFF=18,19s switches those modes off.
#pragma once

#include <cstdlib>
#include <string>

namespace halyard {

inline bool listed_as_off(const char* mode) {
  const char* list = std::getenv("MODES_OFF");
  return list && ("," + std::string(list) + ",").find("," + std::string(mode) + ",") != std::string::npos;
}

inline const bool kNoBatching = listed_as_off("18");
inline const bool kZeroHandoff = listed_as_off("19z");
inline const bool kShortHandoffOnly = listed_as_off("19s");
inline const bool kAlwaysAwake = listed_as_off("20a");
inline const bool kAlwaysAsleep = listed_as_off("20s");
inline const bool kNoSharedCore = listed_as_off("21");
inline const bool kNoPreferredCore = listed_as_off("22");
inline const bool kNoWorkingSet = listed_as_off("23");
inline const bool kNoCopyTrial = listed_as_off("24");
inline const bool kNoLookAway = listed_as_off("25");

}  // namespace halyard
