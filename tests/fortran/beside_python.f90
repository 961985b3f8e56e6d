! The member in Fortran of beside_python.py. It broadcasts two integers in each of that program's groups.
program beside_python
  use expectations
  use halyard
  implicit none
  type(halyard_group) :: group
  integer :: numbers(2) = [7, -8], tag, stat

  call halyard_init()
  do tag = 0, 5
    call halyard_group_create([0, 1], tag, group)
    call halyard_broadcast(group, numbers, 0, stat)
    call expect(stat == merge(HALYARD_OK, HALYARD_BAD_ARRAY, tag < 2), 'the two languages compare their types')
  end do
  call halyard_finalize()
  call stop_if_any_failed()
end program
