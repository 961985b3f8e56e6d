! typed.inc, for each intrinsic type and kind.

#define FOR_FIELDS
#define FOR_EVERY_CALL
module halyard_real_4
#define ELEMENT real(4)
#include "typed.inc"
end module
module halyard_real_8
#define ELEMENT real(8)
#include "typed.inc"
end module
module halyard_complex_4
#define ELEMENT complex(4)
#include "typed.inc"
end module
module halyard_complex_8
#define ELEMENT complex(8)
#include "typed.inc"
end module
module halyard_integer_4
#define ELEMENT integer(4)
#include "typed.inc"
end module
module halyard_integer_8
#define ELEMENT integer(8)
#include "typed.inc"
end module

#undef FOR_EVERY_CALL
module halyard_integer_1
#define ELEMENT integer(1)
#include "typed.inc"
end module
module halyard_integer_2
#define ELEMENT integer(2)
#include "typed.inc"
end module

#undef FOR_FIELDS
module halyard_logical_1
#define ELEMENT logical(1)
#include "typed.inc"
end module
module halyard_logical_2
#define ELEMENT logical(2)
#include "typed.inc"
end module
module halyard_logical_4
#define ELEMENT logical(4)
#include "typed.inc"
end module
module halyard_logical_8
#define ELEMENT logical(8)
#include "typed.inc"
end module
module halyard_character_1
#define ELEMENT character(*, 1)
#include "typed.inc"
end module

#ifdef __GFORTRAN__
module halyard_character_4
#define ELEMENT character(*, 4)
#include "typed.inc"
end module
#endif

#ifdef __GFC_INT_16__
module halyard_integer_16
#define ELEMENT integer(16)
#include "typed.inc"
end module
module halyard_logical_16
#define ELEMENT logical(16)
#include "typed.inc"
end module
#endif

#ifdef __GFC_REAL_10__
module halyard_real_10
#define ELEMENT real(10)
#include "typed.inc"
end module
module halyard_complex_10
#define ELEMENT complex(10)
#include "typed.inc"
end module
#endif

#ifdef __GFC_REAL_16__
module halyard_real_16
#define ELEMENT real(16)
#include "typed.inc"
end module
module halyard_complex_16
#define ELEMENT complex(16)
#include "typed.inc"
end module
#endif

module halyard_typed
  use halyard_real_4
  use halyard_real_8
  use halyard_complex_4
  use halyard_complex_8
  use halyard_integer_4
  use halyard_integer_8
  use halyard_integer_1
  use halyard_integer_2
  use halyard_logical_1
  use halyard_logical_2
  use halyard_logical_4
  use halyard_logical_8
  use halyard_character_1
#ifdef __GFORTRAN__
  use halyard_character_4
#endif
#ifdef __GFC_INT_16__
  use halyard_integer_16
  use halyard_logical_16
#endif
#ifdef __GFC_REAL_10__
  use halyard_real_10
  use halyard_complex_10
#endif
#ifdef __GFC_REAL_16__
  use halyard_real_16
  use halyard_complex_16
#endif
end module
