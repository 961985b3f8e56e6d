! The calls that take a program's data, for elements of the type ELEMENT. halyard_typed.F90 makes a module of this for each
! intrinsic type, and a program that uses them all sees one generic for each call.
!
! A call that sends or receives may be given a copy of its array. One that keeps an address must not be, so its dummy is a
! pointer with intent(in). That takes any target or pointer, and anything else does not compile. gfortran would still copy
! a section with a vector subscript for it, were it not asynchronous.
  use halyard_arrays_c
  implicit none
  private

  public :: halyard_broadcast, halyard_allgather, halyard_put, halyard_put_signal, halyard_get
  public :: halyard_halo_pack, halyard_halo_unpack, halyard_checkpoint_add
  interface halyard_broadcast; module procedure typed_broadcast; end interface
  interface halyard_allgather; module procedure typed_allgather; end interface
  interface halyard_put; module procedure typed_put; end interface
  interface halyard_put_signal; module procedure typed_put_signal; end interface
  interface halyard_get; module procedure typed_get; end interface
  interface halyard_halo_pack; module procedure typed_halo_pack; end interface
  interface halyard_halo_unpack; module procedure typed_halo_unpack; end interface
  interface halyard_checkpoint_add; module procedure typed_checkpoint_add; end interface
#ifdef FOR_FIELDS
  public :: halyard_grid_add_field, halyard_grid_add_level, halyard_grid_bind, halyard_grid_add_part, halyard_grid_bind_part
  interface halyard_grid_add_level; module procedure typed_grid_add_level; end interface
  interface halyard_grid_add_field; module procedure typed_grid_add_field; end interface
  interface halyard_grid_bind; module procedure typed_grid_bind; end interface
  interface halyard_grid_add_part; module procedure typed_grid_add_part; end interface
  interface halyard_grid_bind_part; module procedure typed_grid_bind_part; end interface
#endif
#ifdef FOR_EVERY_CALL
  public :: halyard_allreduce, halyard_alloc, halyard_checkpoint_add_pointer
  interface halyard_allreduce; module procedure typed_allreduce; end interface
  interface halyard_alloc; module procedure typed_alloc, alloc_short; end interface
  interface halyard_checkpoint_add_pointer; module procedure typed_checkpoint_add_pointer, add_allocatable; end interface
#endif

contains

  subroutine typed_broadcast(group, data, root, stat)
    type(halyard_group), intent(in) :: group
    ELEMENT, intent(inout), target :: data(..)
    integer, intent(in) :: root
    integer, intent(out), optional :: stat
    call c_broadcast(group, data, root, stat)
  end subroutine

  subroutine typed_allgather(group, mine, all, stat)
    type(halyard_group), intent(in) :: group
    ELEMENT, intent(in), target :: mine(..)
    ELEMENT, intent(inout), target :: all(..)
    integer, intent(out), optional :: stat
    call c_allgather(group, mine, all, stat)
  end subroutine

  subroutine typed_put(target, source, rank, stat)
    ELEMENT, intent(inout), target :: target(..)
    ELEMENT, intent(in), target :: source(..)
    integer, intent(in) :: rank
    integer, intent(out), optional :: stat
    call c_put(target, source, c_null_ptr, 0_c_int64_t, 0, rank, stat)
  end subroutine

  subroutine typed_put_signal(target, source, signal, value, op, rank, stat)
    ELEMENT, intent(inout), target :: target(..)
    ELEMENT, intent(in), target :: source(..)
    integer(c_int64_t), intent(inout), target :: signal
    integer(c_int64_t), intent(in) :: value
    integer, intent(in) :: op, rank
    integer, intent(out), optional :: stat
    call c_put(target, source, c_loc(signal), value, op, rank, stat)
  end subroutine

  subroutine typed_get(destination, target, rank, stat)
    ELEMENT, intent(inout), target :: destination(..)
    ELEMENT, intent(in), target :: target(..)
    integer, intent(in) :: rank
    integer, intent(out), optional :: stat
    call c_get(destination, target, rank, stat)
  end subroutine

  ! Copies `data` into the outbox of edges(edge).
  subroutine typed_halo_pack(halo, edge, data, stat)
    type(halyard_halo), intent(in) :: halo
    integer, intent(in) :: edge
    ELEMENT, intent(in), target :: data(..)
    integer, intent(out), optional :: stat
    call c_pack(halo, edge, data, stat)
  end subroutine

  ! Copies the inbox of edges(edge) into `data`. If the edge has no neighbour, `data` keeps its values.
  subroutine typed_halo_unpack(halo, edge, data, stat)
    type(halyard_halo), intent(in) :: halo
    integer, intent(in) :: edge
    ELEMENT, intent(inout), target :: data(..)
    integer, intent(out), optional :: stat
    call c_unpack(halo, edge, data, stat)
  end subroutine

  ! `array` must be contiguous, or a scalar.
  subroutine typed_checkpoint_add(checkpoint, name, array, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, pointer, intent(in), asynchronous :: array(..)
    integer, intent(out), optional :: stat
    call c_checkpoint_add(checkpoint, name, array, to_check(array), c_null_ptr, stat)
  end subroutine

#ifdef FOR_FIELDS
  ! `ghost` is one width, one for each axis, or an array (side, axis). An array that is longer than the block with its ghost
  ! cells needs `lower_bounds`: its lowest index along each axis, counted so that the block's first cell has index 1.
  subroutine typed_grid_add_field(grid, array, ghost, name, fill, lower_bounds, field, stat)
    type(halyard_grid), intent(in) :: grid
    ELEMENT, pointer, intent(in), asynchronous :: array(..)
    type(*), intent(in) :: ghost(..)
    character(*), intent(in), optional :: name
    integer, intent(in), optional :: fill
    type(*), intent(in), optional :: lower_bounds(..)
    integer, intent(out), optional :: field, stat
    call c_add_field(grid, array, to_check(array), ghost, c_string(name), fill, lower_bounds, field, stat)
  end subroutine

  subroutine typed_grid_add_level(grid, field, array, stat)
    type(halyard_grid), intent(in) :: grid
    integer, intent(in) :: field
    ELEMENT, pointer, intent(in), asynchronous :: array(..)
    integer, intent(out), optional :: stat
    call c_add_level(grid, field, array, to_check(array), stat)
  end subroutine

  subroutine typed_grid_bind(grid, field, array, stat)
    type(halyard_grid), intent(in) :: grid
    integer, intent(in) :: field
    ELEMENT, pointer, intent(in), asynchronous :: array(..)
    integer, intent(out), optional :: stat
    call c_bind(grid, field, array, to_check(array), stat)
  end subroutine

  ! As halyard_grid_add_field and halyard_grid_bind, for a part of each element, such as cells%p. With no intent(in), only a
  ! whole pointer compiles, and that is the one form whose address gfortran gets right.
  subroutine typed_grid_add_part(grid, array, ghost, name, fill, lower_bounds, field, stat)
    type(halyard_grid), intent(in) :: grid
    ELEMENT, pointer :: array(..)
    type(*), intent(in) :: ghost(..)
    character(*), intent(in), optional :: name
    integer, intent(in), optional :: fill
    type(*), intent(in), optional :: lower_bounds(..)
    integer, intent(out), optional :: field, stat
    call c_add_field(grid, array, c_null_ptr, ghost, c_string(name), fill, lower_bounds, field, stat)
  end subroutine

  subroutine typed_grid_bind_part(grid, field, array, stat)
    type(halyard_grid), intent(in) :: grid
    integer, intent(in) :: field
    ELEMENT, pointer :: array(..)
    integer, intent(out), optional :: stat
    call c_bind(grid, field, array, c_null_ptr, stat)
  end subroutine
#endif

#ifdef FOR_EVERY_CALL
  ! In place.
  subroutine typed_allreduce(group, data, reduction, stat)
    type(halyard_group), intent(in) :: group
    ELEMENT, intent(inout), target :: data(..)
    integer, intent(in) :: reduction
    integer, intent(out), optional :: stat
    call c_allreduce(group, data, reduction, stat)
  end subroutine

  subroutine typed_alloc(array, count, stat)
    ELEMENT, pointer, intent(out) :: array(:)
    integer(c_int64_t), intent(in) :: count
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    nullify (array)
    memory = c_alloc(count, storage_size(array), stat)
    if (c_associated(memory)) call c_f_pointer(memory, array, [count])
  end subroutine

  subroutine alloc_short(array, count, stat)
    ELEMENT, pointer, intent(out) :: array(:)
    integer(c_int32_t), intent(in) :: count
    integer, intent(out), optional :: stat
    call typed_alloc(array, int(count, c_int64_t), stat)
  end subroutine

  ! Adds whichever array a pointer, or an allocatable target, stands for at each save and restore. The variable must last
  ! as long as the object, and keep its shape.
  subroutine typed_checkpoint_add_pointer(checkpoint, name, array, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, pointer, intent(inout) :: array(..)
    integer, intent(out), optional :: stat
    call c_checkpoint_add(checkpoint, name, array, c_null_ptr, descriptor_of(array), stat)
  end subroutine

  subroutine add_allocatable(checkpoint, name, array, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, allocatable, target, intent(inout) :: array(..)
    integer, intent(out), optional :: stat
    abstract interface
      type(c_ptr) function address_of(variable)
        import
        ELEMENT, allocatable, target, intent(inout) :: variable(..)
      end function
    end interface
    procedure(address_of), pointer :: identity
    call c_f_procpointer(c_identity(), identity)
    call c_checkpoint_add(checkpoint, name, array, c_null_ptr, identity(array), stat)
  end subroutine
#endif

  type(c_ptr) function descriptor_of(array)
    ELEMENT, pointer, intent(in) :: array(..)
    abstract interface
      type(c_ptr) function address_of(variable)
        import
        ELEMENT, pointer, intent(in) :: variable(..)
      end function
    end interface
    procedure(address_of), pointer :: identity
    call c_f_procpointer(c_identity(), identity)
    descriptor_of = identity(array)
  end function

  ! For is_part_of_each_element in arrays.h.
  type(c_ptr) function to_check(array)
    ELEMENT, pointer, intent(in) :: array(..)
#ifdef __GFORTRAN__
    to_check = descriptor_of(array)
#else
    to_check = c_null_ptr
#endif
  end function

#undef ELEMENT
