# Every layer but the API is compiled once, for the shared library, the command and the unit tests to link.
set(inner_layers ${HALYARD_LAYERS})
list(REMOVE_ITEM inner_layers api)
list(TRANSFORM inner_layers APPEND "/*.cc")
file(GLOB inner_sources CONFIGURE_DEPENDS ${inner_layers})

add_library(halyard_objects OBJECT ${inner_sources})
target_include_directories(halyard_objects PUBLIC ${CMAKE_CURRENT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/include)
target_include_directories(halyard_objects SYSTEM PRIVATE ${pmix_INCLUDE_DIRS})  # the library is loaded on demand
target_compile_definitions(halyard_objects PUBLIC XXH_INLINE_ALL HALYARD_VERSION="${PROJECT_VERSION}")
target_link_libraries(halyard_objects PUBLIC fmt::fmt PkgConfig::sodium PkgConfig::uring Threads::Threads
                                             ${CMAKE_DL_LIBS})

# Not an archive: the index of one made from these objects lists inline functions that their plain code lacks, and the
# linker may then load a member twice.
add_library(halyard_layers INTERFACE)
target_link_libraries(halyard_layers INTERFACE halyard_objects $<TARGET_OBJECTS:halyard_objects>)

file(GLOB api_sources CONFIGURE_DEPENDS api/*.cc)
add_library(halyard SHARED ${api_sources})
target_link_libraries(halyard PRIVATE halyard_layers)
target_include_directories(halyard PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                          $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_options(halyard PRIVATE -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/api/exports.map)
set_target_properties(halyard PROPERTIES VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR})

if(HALYARD_LTO) # only the shared library is linked that way; the objects' other users take their plain code
  target_compile_options(halyard_objects PRIVATE -flto=auto -ffat-lto-objects)
  target_link_options(halyard_layers INTERFACE $<$<NOT:$<STREQUAL:$<TARGET_PROPERTY:NAME>,halyard>>:-fno-lto>)
  set_target_properties(halyard PROPERTIES INTERPROCEDURAL_OPTIMIZATION ON)
endif()

install(TARGETS halyard EXPORT halyard)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ TYPE INCLUDE)

add_subdirectory(shmem)
