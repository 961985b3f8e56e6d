halyard_unit_tests(files_model SHARDS 4)
