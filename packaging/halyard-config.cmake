include("${CMAKE_CURRENT_LIST_DIR}/halyard-targets.cmake")
