# They are skipped unless HALYARD_PYTHON has Devito.
halyard_python_tests(devito devito_test.py Examples Operators LostHost FullDisk)
set_tests_properties(devito.Examples devito.Operators devito.LostHost devito.FullDisk PROPERTIES LABELS unsanitized SKIP_RETURN_CODE 77
                     ENVIRONMENT_MODIFICATION PYTHON=set:${HALYARD_PYTHON})
# Whether it shows depends on the compiler and the processor.
halyard_known_bug(DevitoRoundsOtherwise SOMETIMES SHOWS "AssertionError: the bits differ from MPI" ENV PYTHON=${HALYARD_PYTHON}
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/devito_test.py
                  TRIGGER Rounding.test_with_fast_math CONTROL Rounding.test_with_safe_math)
halyard_known_bug(DevitoFillsTheDisk SHOWS "True is not false : the disk is full" ENV PYTHON=${HALYARD_PYTHON}
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/devito_test.py
                  TRIGGER Room.test_for_six_checkpoints CONTROL Room.test_for_all)
