halyard_unit_tests(link SHARDS 4) # four minutes in all under ThreadSanitizer
