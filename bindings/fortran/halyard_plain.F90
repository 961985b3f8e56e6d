! The `_bytes` calls as programs see them. With gfortran they are plain.inc, for each rank, which refuses a type whose bytes
! are not its value. gfortran 15 and 16 leave the span of a class(*) array unset, so there only a scalar can be one.
! CMake's scanner for makefiles misreads an #if inside an #ifdef, so this comes first.
#if __GNUC__ >= 15
#define VARIABLE type(*)
#define NAMED(name,rank) name/**/_untyped_/**/rank
#define WITH_NO_COPY bind(c)
#else
#define VARIABLE class(*)
#define NAMED(name,rank) name/**/_/**/rank
#define WITH_NO_COPY
#endif

#ifdef __GFORTRAN__
module halyard_plain_1
#define OF_RANK(name) NAMED(name,1)
#define SHAPE (:)
#include "plain.inc"
end module
module halyard_plain_2
#define OF_RANK(name) NAMED(name,2)
#define SHAPE (:, :)
#include "plain.inc"
end module
module halyard_plain_3
#define OF_RANK(name) NAMED(name,3)
#define SHAPE (:, :, :)
#include "plain.inc"
end module
module halyard_plain_4
#define OF_RANK(name) NAMED(name,4)
#define SHAPE (:, :, :, :)
#include "plain.inc"
end module
module halyard_plain_5
#define OF_RANK(name) NAMED(name,5)
#define SHAPE (:, :, :, :, :)
#include "plain.inc"
end module
module halyard_plain_6
#define OF_RANK(name) NAMED(name,6)
#define SHAPE (:, :, :, :, :, :)
#include "plain.inc"
end module
module halyard_plain_7
#define OF_RANK(name) NAMED(name,7)
#define SHAPE (:, :, :, :, :, :, :)
#include "plain.inc"
end module

#undef VARIABLE
#undef WITH_NO_COPY
#define VARIABLE class(*)
#define WITH_NO_COPY
module halyard_plain_0
#define OF_RANK(name) name/**/_0
#define SHAPE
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
