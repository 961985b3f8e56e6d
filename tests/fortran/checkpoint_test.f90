! A ring of cells, each of which takes its left neighbour's value at each step. Rank 1 is killed at step 25.
program checkpoint_test
  use halyard
  implicit none
  integer, parameter :: cells = 30, steps = 40
  type(halyard_grid) :: grid
  type(halyard_block) :: block
  type(halyard_checkpoint) :: checkpoint
  type(halyard_checkpoint_info) :: info
  real(8), allocatable, target :: u(:)
  integer, target :: total = 0, history(20000, steps) = 0
  integer :: rank, incarnation, n, i, done, stat

  call halyard_init_resilient()
  call halyard_rank(rank)
  call halyard_incarnation(incarnation)
  call halyard_grid_create(halyard_world, [cells], grid, periodic=[.true.])
  call halyard_grid_block(grid, block)
  n = int(block%cells(1))
  allocate (u(0:n + 1))
  u = [(block%first(1) + i - 2, i=0, n + 1)]
  call halyard_grid_add_field(grid, u, 1, name='u')
  call halyard_grid_commit(grid)

  call halyard_checkpoint_create(halyard_world, checkpoint, directory_interval_steps=20, stat=stat)
  if (stat /= HALYARD_INVALID_ARGUMENT) print *, 'WRONG: an interval for no directory was accepted'
  call halyard_checkpoint_create(halyard_world, checkpoint, directory=' ', description='a ring', interval_steps=10)
  call halyard_checkpoint_add(checkpoint, 'every other', u(::2), stat)
  if (stat /= HALYARD_BAD_ARRAY) print *, 'WRONG: a section was accepted'

  call halyard_checkpoint_add_grid(checkpoint, grid)
  call halyard_checkpoint_add(checkpoint, 'total', total)
  call halyard_checkpoint_add(checkpoint, 'history', history)
  call halyard_checkpoint_track(checkpoint, 'history')
  call halyard_checkpoint_changed(checkpoint, total, stat)
  if (stat /= HALYARD_INVALID_ARGUMENT) print *, 'WRONG: a change to memory that is not tracked was accepted'
  total = 77
  call halyard_checkpoint_mark_empty(checkpoint, 'total')
  call halyard_checkpoint_mark_repeatable(checkpoint)
  call halyard_span_begin('set-up')
  call halyard_span_end()
  call halyard_span_end(stat)
  if (stat /= HALYARD_INVALID_ARGUMENT) print *, 'WRONG: a span was ended twice'
  do while (halyard_checkpoint_loop(checkpoint, stat, done))
    do while (done < steps .and. stat == HALYARD_OK)
      call halyard_checkpoint_step(checkpoint, done, stat)
      if (stat == HALYARD_OK) call advance(stat)
      done = done + 1
    end do
  end do

  if (stat /= HALYARD_OK) print *, 'WRONG: ', halyard_message(stat)
  call halyard_checkpoint_get_info(checkpoint, info)
  if (info%origin /= HALYARD_ORIGIN_MEMORY .or. info%saved_step /= 30 .or. info%failures /= 1) print *, 'WRONG: ', info
  if (total /= steps*(steps - 1)/2) print *, 'WRONG: the total is', total
  if (any(history /= spread([(i, i=1, steps)], 1, size(history, 1)))) print *, 'WRONG: the history'
  if (any(nint(u(1:n)) /= [(modulo(int(block%first(1)) + i - 2 - steps, cells), i=1, n)])) print *, 'WRONG: ', u
  call halyard_checkpoint_destroy(checkpoint)
  call halyard_grid_destroy(grid)
  call halyard_finalize()
  deallocate (u)

contains

  subroutine advance(stat)
    integer, intent(out) :: stat
    if (rank == 1 .and. incarnation == 0 .and. done == 25) call kill(getpid(), 9)
    call halyard_grid_exchange(grid, stat=stat)
    u(1:n) = u(0:n - 1)
    total = total + done
    history(:, done + 1) = done + 1
    call halyard_checkpoint_changed(checkpoint, history(size(history, 1):1:-1, done + 1))
  end subroutine
end program
