! Moves arrays of many types and sections between neighbours, and makes the mistakes that must be refused.
! It prints a line for each wrong result, and then how many checks it made.
program drills
  use, intrinsic :: iso_fortran_env, only: int32, int64, real32, real64
  use halyard
  implicit none
  integer :: rank, ranks, left, right, stat, checks = 0

  call halyard_init()
  call halyard_rank(rank)
  call halyard_size(ranks)
  left = modulo(rank - 1, ranks)
  right = modulo(rank + 1, ranks)
  call sections()
  call other_types()
  call fields()
  call refusals()  ! they break the world's group
  print '(a,i0)', 'checks ', checks
  call halyard_finalize()

contains

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    checks = checks + 1
    if (.not. holds) print '(2a)', 'WRONG ', what
  end subroutine

  function table_of(owner) result(table)
    integer, intent(in) :: owner
    complex(real64) :: table(9, 8, 3)
    integer :: i
    table = reshape([(cmplx(i, owner, real64), i=1, size(table))], shape(table))
  end function

  subroutine sections()
    complex(real64), pointer :: flat(:), there(:, :)
    complex(real64) :: here(9, 8, 3), theirs(9, 8, 3), wanted(12, 12), back(9, 8, 3)
    integer :: a, b
    call halyard_alloc(flat, 144)
    there(1:12, 1:12) => flat
    here = table_of(rank)
    theirs = table_of(left)
    do a = 1, 3
      do b = 1, 3
        there = 0
        wanted = 0
        back = 0
        call halyard_barrier(HALYARD_WORLD)
        call halyard_put(there(2:2 + 2 * a:a, 1:1 + 2 * b:b), here(9:9 - 2 * b:-b, a, :), right)
        call halyard_barrier(HALYARD_WORLD)
        wanted(2:2 + 2 * a:a, 1:1 + 2 * b:b) = theirs(9:9 - 2 * b:-b, a, :)
        call expect(all(there == wanted), 'a put of a section')
        call halyard_get(back(b, 1:1 + 2 * a:a, 3:1:-1), there(2:2 + 2 * a:a, 1:1 + 2 * b:b), right)
        call expect(all(back(b, 1:1 + 2 * a:a, 3:1:-1) == here(9:9 - 2 * b:-b, a, :)) .and. count(back /= 0) == 9, 'a get')
        call halyard_barrier(HALYARD_WORLD)
      end do
    end do
  end subroutine

  subroutine other_types()
    type cell
      real(real32) :: p
      integer(int64) :: n
    end type
    type(cell), target :: cells(5)
    character(3) :: words(4)
    logical :: flags(ranks, 2)
    integer(int32) :: counts(6)
    integer :: i
    cells = cell(rank, rank)
    words = repeat(achar(iachar('a') + rank), 3)
    counts = rank
    call halyard_broadcast_bytes(HALYARD_WORLD, cells(1:5:2), 3 * sizeof(cells(1)), 1)
    call expect(all(cells%n == [1, rank, 1, rank, 1]), 'a broadcast of a derived type')
    cells = cell(rank, rank)
    call halyard_allreduce(HALYARD_WORLD, cells%n, HALYARD_MAX)
    call expect(all(cells%n == ranks - 1) .and. all(cells%p == rank), 'a reduction of a component')
    call halyard_broadcast(HALYARD_WORLD, words(2:4:2), 2)
    call expect(all(words(2:4:2) == 'ccc') .and. iachar(words(3) (2:2)) == iachar('a') + rank, 'a broadcast of strings')
    flags = .false.
    call halyard_allgather(HALYARD_WORLD, [mod(rank, 2) == 1], flags(:, 2))
    call expect(all(flags(:, 2) .eqv. [(mod(i, 2) == 1, i=0, ranks - 1)]) .and. .not. any(flags(:, 1)), 'a gather')
    call halyard_allreduce(HALYARD_WORLD, counts(6:1:-2), HALYARD_SUM)
    call expect(all(counts(2:6:2) == ranks * (ranks - 1) / 2) .and. all(counts(1:5:2) == rank), 'a sum, backwards')
  end subroutine

  subroutine refusals()
    real(real32), pointer :: there(:)
    real(real32) :: reals(4)
    integer(int32) :: integers(4), i
    type(halyard_group) :: group
    call halyard_alloc(there, 4)
    reals = 1
    integers = 1
    call halyard_put(there, reals(1:3), right, stat=stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'another size')
    call assumed_size(there, reals)
    call halyard_barrier(HALYARD_WORLD)
    call expect(all(there == 0), 'a refused put landed')
    call halyard_group_create([(i, i=0, ranks - 1)], 0, group)
    if (rank == 1) call halyard_broadcast(group, integers, 0, stat=stat)
    if (rank /= 1) call halyard_broadcast(group, reals, 0, stat=stat)
    call expect(stat /= HALYARD_OK .and. all(integers == 1), 'a broadcast to another type')
    if (rank == 1) call halyard_allreduce(HALYARD_WORLD, integers, HALYARD_SUM, stat=stat)
    if (rank /= 1) call halyard_allreduce(HALYARD_WORLD, reals, HALYARD_SUM, stat=stat)
    call expect(stat /= HALYARD_OK .and. all(integers == 1) .and. all(reals == 1), 'a sum of two types')
  end subroutine

  subroutine assumed_size(there, source)
    real(real32) :: there(:), source(*)
    call halyard_put(there, source, right, stat=stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'an assumed size')
  end subroutine

  subroutine fields()
    type(halyard_grid) :: grid
    type(halyard_block) :: block
    real(real64), allocatable, target :: levels(:, :)
    integer :: n, i
    call halyard_grid_create(HALYARD_WORLD, [10 * ranks], grid, periodic=[.true.])
    call halyard_grid_block(grid, block)
    n = int(block%cells(1))
    allocate (levels(3, 0:n + 2), source=-1d0)
    call halyard_grid_add_field(grid, levels(2, 0:n), ghost=1, stat=stat)
    call expect(stat /= HALYARD_OK, 'too short a field')
    call halyard_grid_add_field(grid, levels(2, :), ghost=1, stat=stat)
    call expect(stat /= HALYARD_OK, 'too long a field')
    call halyard_grid_add_field(grid, levels(2, 0:n + 1), ghost=1)
    call halyard_grid_commit(grid)
    levels(2, 1:n) = [(block%first(1) + i - 2, i=1, n)]
    call halyard_grid_exchange(grid)
    call expect(all(levels(2, 0:n + 1) == [(modulo(int(block%first(1)) + i - 2, 10 * ranks), i=0, n + 1)]) &
                .and. count(levels == -1) == size(levels) - n - 2, 'a field that is a section')
  end subroutine
end program
