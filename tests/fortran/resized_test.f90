! An allocatable that a checkpoint follows is neither overrun by a restore nor saved in part, if its size has changed.
program resized_test
  use expectations
  use halyard
  implicit none
  type(halyard_checkpoint) :: checkpoint
  real(8), allocatable, target :: history(:)
  integer :: step, stat

  call halyard_init()
  history = [1, 2, 3]
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint)
  call halyard_checkpoint_add_pointer(checkpoint, 'history', history)
  call halyard_checkpoint_restore(checkpoint, step, stat)
  call halyard_checkpoint_save(checkpoint, 1)
  call halyard_checkpoint_wait(checkpoint)

  history = [7, 8]
  call halyard_checkpoint_restore(checkpoint, step, stat)
  call expect(stat == HALYARD_INVALID_ARGUMENT .and. nint(history(1)) == 7, 'one that has shrunk is not restored')
  history = [1, 2, 3, 4]
  call halyard_checkpoint_save(checkpoint, 2, stat)
  call expect(stat == HALYARD_INVALID_ARGUMENT, 'one that has grown is not saved')
  call halyard_finalize(stat)
  deallocate (history)
  call stop_if_any_failed()
end program
