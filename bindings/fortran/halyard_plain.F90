! The `_bytes` calls as programs see them. With gfortran they are plain.inc, for each rank, which refuses a type whose bytes
! are not its value. gfortran 15 and 16 leave the span of a class(*) array unset, so there it would take the wrong bytes.
! CMake's scanner for makefiles takes every #if for true, so an #ifdef comes first.
#ifdef __GFORTRAN__
#if __GNUC__ < 15
#define SEES_TYPES
#endif
#endif
#ifdef SEES_TYPES
module halyard_plain_0
#define OF_RANK(name) name/**/_0
#define SHAPE
#include "plain.inc"
end module
module halyard_plain_1
#define OF_RANK(name) name/**/_1
#define SHAPE (:)
#include "plain.inc"
end module
module halyard_plain_2
#define OF_RANK(name) name/**/_2
#define SHAPE (:, :)
#include "plain.inc"
end module
module halyard_plain_3
#define OF_RANK(name) name/**/_3
#define SHAPE (:, :, :)
#include "plain.inc"
end module
module halyard_plain_4
#define OF_RANK(name) name/**/_4
#define SHAPE (:, :, :, :)
#include "plain.inc"
end module
module halyard_plain_5
#define OF_RANK(name) name/**/_5
#define SHAPE (:, :, :, :, :)
#include "plain.inc"
end module
module halyard_plain_6
#define OF_RANK(name) name/**/_6
#define SHAPE (:, :, :, :, :, :)
#include "plain.inc"
end module
module halyard_plain_7
#define OF_RANK(name) name/**/_7
#define SHAPE (:, :, :, :, :, :, :)
#include "plain.inc"
end module

module halyard_plain
  use halyard_plain_0
  use halyard_plain_1
  use halyard_plain_2
  use halyard_plain_3
  use halyard_plain_4
  use halyard_plain_5
  use halyard_plain_6
  use halyard_plain_7
end module
#else
module halyard_plain
  use halyard_bytes
end module
#endif
