! The halo object, for programs that pack their own strips.
module halyard_halos
  use halyard_c
  use halyard_statuses
  use halyard_groups
  implicit none
  private

  public :: halyard_edge, halyard_halo_create, halyard_halo_destroy, halyard_halo_start
  public :: halyard_halo_wait, halyard_halo_test, halyard_grid_propose

  integer, parameter, public :: HALYARD_NO_MEMBER = -1
  integer, parameter, public :: HALYARD_STRIP_BYTES = 0, HALYARD_STRIP_FLOAT = 1, HALYARD_STRIP_DOUBLE = 2

  type, bind(c), public :: halyard_halo
    type(c_ptr), private :: handle = c_null_ptr
  end type

  ! One more argument of the first would break the programs that are linked with it.
  interface halyard_halo_create
    module procedure halyard_halo_create, create_with_bits
  end interface

contains

  ! `types` has one of the HALYARD_STRIP constants for each edge. It lets strips of reals be compressed.
  subroutine halyard_halo_create(group, edges, halo, stat, types)
    type(halyard_group), intent(in) :: group
    type(halyard_edge), intent(in) :: edges(:)
    type(halyard_halo), intent(out) :: halo
    integer, intent(out), optional :: stat
    integer, intent(in), optional :: types(:)
    call create_with_bits(group, edges, halo, stat, types, spread(0, 1, size(edges)))
  end subroutine

  ! `bits` has a number for each edge too: what its strips are rounded to, or 0 to keep them exact.
  subroutine create_with_bits(group, edges, halo, stat, types, bits)
    type(halyard_group), intent(in) :: group
    type(halyard_edge), intent(in) :: edges(:)
    type(halyard_halo), intent(out) :: halo
    integer, intent(out), optional :: stat
    integer, intent(in), optional :: types(:)
    integer, intent(in) :: bits(:)
    integer(c_int), allocatable :: c_types(:), c_bits(:)
    integer(c_int) :: refused
    ! Each refusal makes a call that the library refuses too, so that this rank cannot go on a call behind.
    if (.not. is_made(group, stat)) then
      refused = c_halo_create(transfer(-1_c_intptr_t, halo%handle), edges, [0], [0], 0_c_size_t, halo%handle)
      return
    end if
    c_types = spread(HALYARD_STRIP_BYTES, 1, size(edges))
    if (present(types)) c_types = types
    c_bits = bits
    if (size(c_types) /= size(edges) .or. size(c_bits) /= size(edges)) then
      refused = c_halo_create(handle_of(group), [halyard_edge(0, 0, 0, 0, 0)], [-1], [0], 1_c_size_t, halo%handle)
      call refuse(HALYARD_BAD_ARRAY, trim(merge('types', 'bits ', size(c_types) /= size(edges))) // &
                  ' needs one element for each edge', stat)
    else
      call report(c_halo_create(handle_of(group), edges, c_types, c_bits, size(edges, kind=c_size_t), halo%handle), stat)
    end if
  end subroutine

  subroutine halyard_halo_destroy(halo, stat)
    type(halyard_halo), intent(inout) :: halo
    integer, intent(out), optional :: stat
    call report(c_halo_destroy(halo%handle), stat)
    halo%handle = c_null_ptr
  end subroutine

  subroutine halyard_halo_start(halo, stat)
    type(halyard_halo), intent(in) :: halo
    integer, intent(out), optional :: stat
    call report(c_halo_start(halo%handle), stat)
  end subroutine

  subroutine halyard_halo_wait(halo, stat)
    type(halyard_halo), intent(in) :: halo
    integer, intent(out), optional :: stat
    call report(c_halo_wait(halo%handle), stat)
  end subroutine

  subroutine halyard_halo_test(halo, done, stat)
    type(halyard_halo), intent(in) :: halo
    logical, intent(out) :: done
    integer, intent(out), optional :: stat
    integer(c_int) :: flag
    flag = 0
    call report(c_halo_test(halo%handle, flag), stat)
    done = flag /= 0
  end subroutine

  ! Zeros in `shape` are filled in, and `members` comes back in that shape.
  subroutine halyard_grid_propose(group, shape, members, stat)
    type(halyard_group), intent(in) :: group
    integer, intent(inout) :: shape(3)
    integer, allocatable, intent(out) :: members(:, :, :)
    integer, intent(out), optional :: stat
    integer, allocatable :: list(:)
    integer :: count, status
    if (.not. is_made(group, stat)) return
    status = c_group_size(handle_of(group), count)
    if (status == HALYARD_OK) then
      allocate (list(count))
      status = c_grid_propose(handle_of(group), shape, list)
    end if
    if (status == HALYARD_OK) members = reshape(list, shape)
    call report(status, stat)
  end subroutine
end module
