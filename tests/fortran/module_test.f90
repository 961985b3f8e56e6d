! Every call of the module, with whole arrays, sections and scalars.
program module_test
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use halyard
  implicit none
  integer :: rank, ranks, left, right, stat, number
  integer(int64), pointer :: signals(:)
  logical :: out

  call halyard_rank(rank, stat)
  call expect(stat == HALYARD_NOT_STARTED, 'a call before start-up is refused')
  call halyard_init(communicator=0, stat=stat)
  call expect(stat == HALYARD_LAUNCH_FAILED, 'a communicator is refused in a program that has no MPI')
  call halyard_init(heap_bytes=9 * 2_int64**30)
  call halyard_rank(rank)
  call halyard_size(ranks)
  left = modulo(rank - 1, ranks)
  right = modulo(rank + 1, ranks)
  call halyard_incarnation(number)
  call halyard_is_out(out)
  call expect(number == 0 .and. .not. out, 'the process is a first incarnation, and in')
  call halyard_host_of(right, number)
  call expect(number == 0, 'there is one host')
  number = -1
  call halyard_current_host_of(right, number)
  call expect(number == 0, 'no rank has moved')
  call halyard_alloc(signals, 3)

  call sections_are_put_and_got()
  call atomics_count_once()
  call collectives_take_sections()
  call complex_numbers_are_put_and_summed()
  call counts_may_have_64_bits()
  call groups_have_their_own_members()
  call typed_edges_may_have_no_neighbour_and_be_tested()
  call bad_arrays_are_refused()
  call a_huge_timeout_is_none()
  call halyard_free(signals)
  call bad_collective_calls_are_refused([1_int64])
  call halyard_finalize()

contains

  subroutine expect(condition, behaviour)
    logical, intent(in) :: condition
    character(*), intent(in) :: behaviour
    if (.not. condition) error stop 'not so: '//behaviour
  end subroutine

  function cube_of(owner) result(cube)
    integer, intent(in) :: owner
    real(real64) :: cube(4, 5, 6)
    integer :: i
    cube = reshape([(1000 * owner + i, i=1, size(cube))], shape(cube))
  end function

  subroutine sections_are_put_and_got()
    real(real64), pointer :: flat(:), shared(:, :, :)
    real(real64) :: mine(4, 5, 6), theirs(4, 5, 6), expected(4, 5, 6), fetched(2, 5, 6)
    call halyard_alloc(flat, size(mine))
    shared(1:4, 1:5, 1:6) => flat
    mine = cube_of(rank)
    theirs = cube_of(left)

    call halyard_put(shared(:, :, 1), mine(:, :, 6), right)
    call halyard_fence()
    call halyard_put_signal(shared(2, :, 2:6), mine(4, 5:1:-1, 1:5), signals(1), 7_int64, HALYARD_SIGNAL_SET, right)
    call halyard_wait(signals(1), HALYARD_EQ, 7_int64)
    expected = 0
    expected(:, :, 1) = theirs(:, :, 6)
    expected(2, :, 2:6) = theirs(4, 5:1:-1, 1:5)
    call expect(all(shared == expected), 'sections land where they were aimed, and nowhere else')

    call halyard_barrier(HALYARD_WORLD)
    shared = mine
    call halyard_barrier(HALYARD_WORLD)
    fetched = 0
    call halyard_get(fetched(2, :, :), shared(3, :, :), left)
    call expect(all(fetched(2, :, :) == theirs(3, :, :)) .and. all(fetched(1, :, :) == 0), 'a section is got')
    call halyard_free(flat)
  end subroutine

  subroutine atomics_count_once()
    integer(int64) :: old, seen
    call halyard_atomic(HALYARD_ATOMIC_ADD, signals(2), 10_int64, 0)
    call halyard_quiet()
    if (rank == 0) then
      call halyard_wait(signals(2), HALYARD_GE, 10_int64 * ranks, seen=seen)
      call expect(seen == 10 * ranks, 'each add is counted once')
    end if
    call halyard_atomic(HALYARD_ATOMIC_COMPARE_SWAP, signals(1), 9_int64, right, expected=7_int64, fetched=old)
    call expect(old == 7, 'an atomic fetches the old value')
    call halyard_wait(signals(1), HALYARD_EQ, 9_int64, group=HALYARD_WORLD)
    call halyard_wait(signals(3), HALYARD_NE, 0_int64, timeout=0.01, stat=stat)
    call expect(stat == HALYARD_TIMED_OUT .and. len(halyard_message(stat)) > 0, 'a wait times out')
  end subroutine

  subroutine collectives_take_sections()
    real :: table(2, 3)
    integer :: everyone(2, ranks), i
    table = rank
    call halyard_allreduce(HALYARD_WORLD, table(1, :), HALYARD_SUM)
    call expect(all(table(1, :) == ranks * (ranks - 1) / 2) .and. all(table(2, :) == rank), 'a row is summed')
    call halyard_broadcast(HALYARD_WORLD, table(2, :), 1)
    call expect(all(table(2, :) == 1), 'a row is broadcast')
    everyone = -1
    call halyard_allgather(HALYARD_WORLD, rank, everyone(2, :))
    call expect(all(everyone(2, :) == [(i, i=0, ranks - 1)]) .and. all(everyone(1, :) == -1), 'a row is gathered')
  end subroutine

  subroutine complex_numbers_are_put_and_summed()
    complex, pointer :: singles(:)
    complex(real64), pointer :: doubles(:)
    call halyard_alloc(singles, 2)
    call halyard_alloc(doubles, 3_int64)
    call halyard_put(singles(2), cmplx(rank, 1), right)
    call halyard_put(doubles(1:3:2), [cmplx(rank, 2, real64), cmplx(3, rank, real64)], right)
    call halyard_barrier(HALYARD_WORLD)
    call expect(all(singles == [(0.0, 0.0), cmplx(left, 1)]), 'a complex number is put')
    call expect(all(doubles == [cmplx(left, 2), (0.0, 0.0), cmplx(3, left)]), 'a complex section is put')
    call halyard_allreduce(HALYARD_WORLD, singles, HALYARD_SUM)
    call halyard_allreduce(HALYARD_WORLD, doubles(1:3:2), HALYARD_SUM)
    call expect(singles(2) == cmplx(ranks * (ranks - 1) / 2, ranks), 'both parts are summed')
    call expect(doubles(3) == cmplx(3 * ranks, ranks * (ranks - 1) / 2), 'both parts of a section are summed')
    call halyard_free(doubles)
    call halyard_free(singles)
  end subroutine

  ! Only the pages that are touched take memory.
  subroutine counts_may_have_64_bits()
    integer(int64), parameter :: count = 2_int64**31 + 5
    real, pointer :: long(:)
    call halyard_alloc(long, count)
    call expect(size(long, kind=int64) == count, 'the array has every element')
    call halyard_put(long(count - 1:), [real(rank), 7.0], right)
    call halyard_barrier(HALYARD_WORLD)
    call expect(all(long(count - 2:) == [0, left, 7]), 'its last elements are put')
    call halyard_free(long)
  end subroutine

  subroutine groups_have_their_own_members()
    type(halyard_group) :: pair
    integer :: members, member
    if (rank > 1) return
    call halyard_group_create([1, 0], 0, pair)
    call halyard_group_size(pair, members)
    call halyard_group_member(pair, member)
    call expect(members == 2 .and. member == 1 - rank, 'members are in the order of the list')
    call halyard_barrier(pair)
    call halyard_group_destroy(pair)
  end subroutine

  subroutine typed_edges_may_have_no_neighbour_and_be_tested()
    type(halyard_halo) :: halo
    real(real64) :: u(0:2, 50)
    integer :: below, above, step
    logical :: done
    below = merge(rank - 1, HALYARD_NO_MEMBER, rank > 0)
    above = merge(rank + 1, HALYARD_NO_MEMBER, rank < ranks - 1)
    call halyard_halo_create(HALYARD_WORLD, [halyard_edge(below, 1, 2, 400, 400), halyard_edge(above, 2, 1, 400, 400)], &
                             halo, types=[HALYARD_STRIP_DOUBLE, HALYARD_STRIP_DOUBLE])
    u = -1
    do step = 1, 10
      u(1, :) = 100 * step + rank
      call halyard_halo_pack(halo, 1, u(1, :))
      call halyard_halo_pack(halo, 2, u(1, :))
      call halyard_halo_start(halo)
      done = .false.
      do while (.not. done)
        call halyard_halo_test(halo, done)
      end do
      call halyard_halo_unpack(halo, 1, u(0, :))
      call halyard_halo_unpack(halo, 2, u(2, :))
      call expect(all(u(0, :) == merge(100 * step + below, -1, below >= 0)) .and. &
                  all(u(2, :) == merge(100 * step + above, -1, above >= 0)), 'an open end keeps its ghost cells')
    end do
    call halyard_halo_pack(halo, 1, spread(1.0, 1, 100), stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'an edge of doubles refuses singles')
    call halyard_halo_destroy(halo)
  end subroutine

  subroutine bad_arrays_are_refused()
    type(halyard_halo) :: halo
    real :: strip(3)
    strip = 0
    call halyard_put(signals(1:2), [1_int64], right, stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'a put between different sizes is refused')
    call expect(halyard_message(stat) == 'an array has 8 bytes where 16 are needed', 'the sizes are named')
    call halyard_put(strip, strip, right, stat)
    call expect(stat == HALYARD_INVALID_ARGUMENT .and. halyard_failed_rank() == -1, 'a private target is refused')

    call halyard_halo_create(HALYARD_WORLD, [halyard_edge(left, 1, 2, 8, 8), halyard_edge(right, 2, 1, 8, 8)], halo)
    call halyard_halo_pack(halo, 1, strip, stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'a strip that is too long is refused')
    call halyard_halo_pack(halo, 0, strip(1:2), stat)
    call expect(stat == HALYARD_INVALID_ARGUMENT, 'edges count from 1')
    call halyard_halo_destroy(halo)
  end subroutine

  ! They break the world's group, so they come last.
  subroutine bad_collective_calls_are_refused(words)
    integer(int64), target :: words(*)
    real, pointer :: long(:)
    complex :: z
    z = 0
    call halyard_allreduce(HALYARD_WORLD, z, HALYARD_MAX, stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'complex numbers have no maximum')
    call halyard_alloc(long, huge(1_int64), stat)
    call expect(stat == HALYARD_INVALID_ARGUMENT .and. .not. associated(long), 'a size that overflows is refused')
    call halyard_put(words, words, right, stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'an assumed-size array is not put')
    call halyard_broadcast(HALYARD_WORLD, words, 0, stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'an assumed-size array is not broadcast')
    call halyard_allgather(HALYARD_WORLD, words, words, stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'an assumed-size array is not gathered')
    call halyard_allreduce(HALYARD_WORLD, words, HALYARD_SUM, stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'an assumed-size array is not reduced')
  end subroutine

  subroutine a_huge_timeout_is_none()
    integer(int64), pointer :: word(:)
    call halyard_alloc(word, 1)
    if (rank == 0) then
      call halyard_wait(word(1), HALYARD_NE, 0_int64, timeout=0.1, stat=stat)  ! to keep the others waiting
      call halyard_atomic(HALYARD_ATOMIC_SET, word(1), 1_int64, right)
    else if (left == 0) then
      call halyard_wait(word(1), HALYARD_EQ, 1_int64, timeout=huge(1.0), stat=stat)
      call expect(stat == HALYARD_OK, 'the longest timeout does not run out at once')
    end if
    call halyard_free(word)
  end subroutine
end program
