# Every layer but the API is compiled once, for the shared library, the command and the unit tests to link.
set(inner_layers ${HALYARD_LAYERS})
list(REMOVE_ITEM inner_layers api)
list(TRANSFORM inner_layers APPEND "/*.cc")
file(GLOB_RECURSE inner_sources CONFIGURE_DEPENDS ${inner_layers})

add_library(halyard_objects OBJECT ${inner_sources})
target_include_directories(halyard_objects PUBLIC ${CMAKE_CURRENT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/include)
target_compile_definitions(halyard_objects PUBLIC HALYARD_VERSION="${PROJECT_VERSION}")
# The thread sanitizer checks unaligned accesses byte by byte, and hashes and a grid's short copies consist of those. The
# system's xxHash is not instrumented.
if(HALYARD_SANITIZE STREQUAL thread)
  target_link_libraries(halyard_objects PUBLIC xxhash)
  set_source_files_properties(base/box_copy.cc PROPERTIES SKIP_PRECOMPILE_HEADERS ON COMPILE_OPTIONS -fno-sanitize=thread)
else()
  target_compile_definitions(halyard_objects PUBLIC XXH_INLINE_ALL)
endif()
target_link_libraries(halyard_objects PUBLIC fmt::fmt PkgConfig::isal PkgConfig::sodium Threads::Threads ${CMAKE_DL_LIBS})
halyard_precompile_headers(halyard_objects fmt/format.h)

# Both ends of an edge must predict alike, so no multiplication and addition may be fused or reordered. The kernels are
# compiled for several instruction sets, which link-time optimisation must not mix.
file(GLOB codec_sources codec/*.cc)
set_source_files_properties(${codec_sources} PROPERTIES SKIP_PRECOMPILE_HEADERS ON COMPILE_OPTIONS
                            "-O2;-fno-fast-math;-ffp-contract=off;-fno-lto")
if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
  set_source_files_properties(base/bulk_digest_avx2.cc PROPERTIES SKIP_PRECOMPILE_HEADERS ON COMPILE_OPTIONS "-O2;-mavx2;-fno-lto")
endif()
target_include_directories(halyard_objects SYSTEM PRIVATE ${highway_INCLUDE_DIRS}) # only its headers are used

# Each folder is compiled as one file, which takes half the time, since its sources share most of their headers and
# templates. Their private names must therefore differ. A source with options of its own is still compiled alone.
set_target_properties(halyard_objects PROPERTIES UNITY_BUILD ${HALYARD_UNITY_BUILD} UNITY_BUILD_MODE GROUP)
foreach(source ${inner_sources})
  cmake_path(GET source PARENT_PATH folder)
  cmake_path(GET folder FILENAME layer)
  set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${layer})
endforeach()

if(HALYARD_WITH_LIBURING AND uring_FOUND)
  target_link_libraries(halyard_objects PUBLIC PkgConfig::uring)
  set_source_files_properties(path/send_batch.cc PROPERTIES COMPILE_DEFINITIONS HALYARD_HAS_LIBURING)
endif()
target_include_directories(halyard_objects SYSTEM PRIVATE ${OPENSSL_INCLUDE_DIR}) # seal/cipher.h says why neither is linked
if(HALYARD_WITH_GCRYPT AND GCRYPT_INCLUDE_DIR)
  target_include_directories(halyard_objects SYSTEM PRIVATE ${GCRYPT_INCLUDE_DIR})
  set_source_files_properties(seal/gcrypt.cc PROPERTIES COMPILE_DEFINITIONS HALYARD_HAS_GCRYPT)
endif()
if(HALYARD_WITH_PMIX AND pmix_FOUND) # only its header is needed, since the library is loaded on demand
  target_include_directories(halyard_objects SYSTEM PRIVATE ${pmix_INCLUDE_DIRS})
  set_source_files_properties(bootstrap/pmix.cc PROPERTIES COMPILE_DEFINITIONS HALYARD_HAS_PMIX)
endif()

# Not an archive: the index of one made from these objects lists inline functions that their plain code lacks, and the
# linker may then load a member twice.
add_library(halyard_layers INTERFACE)
target_link_libraries(halyard_layers INTERFACE halyard_objects "$<FILTER:$<TARGET_OBJECTS:halyard_objects>,EXCLUDE,cmake_pch>")

file(GLOB api_sources CONFIGURE_DEPENDS api/*.cc)
add_library(halyard SHARED ${api_sources})
target_link_libraries(halyard PRIVATE halyard_layers)
target_include_directories(halyard PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                          $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
halyard_reuse_headers(halyard halyard_objects)
set_target_properties(halyard PROPERTIES UNITY_BUILD ${HALYARD_UNITY_BUILD} UNITY_BUILD_BATCH_SIZE 0)
target_link_options(halyard PRIVATE -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/api/exports.map)
# The library registers an exit handler, so dlclose must leave it in memory.
target_link_options(halyard PRIVATE -Wl,-z,nodelete)
# Its fork handlers must be registered before any other library's: see memory/shared_data.cc. So its constructors run
# before those of the C and C++ libraries, and must not read the environment or use streams. A sanitizer must start first.
# So must a libpthread that is apart from libc, or the first look at a clock crashes.
if(NOT HALYARD_SANITIZE AND HALYARD_HAS_MERGED_LIBC)
  target_link_options(halyard PRIVATE -Wl,-z,initfirst)
endif()
set_target_properties(halyard PROPERTIES VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR})

if(HALYARD_LTO)
  set_target_properties(halyard PROPERTIES INTERPROCEDURAL_OPTIMIZATION ON)
  target_compile_options(halyard_objects PRIVATE -flto=auto)
  if(HALYARD_TESTS) # dozens of programs link the objects, so those take plain code, which is compiled alongside
    target_compile_options(halyard_objects PRIVATE -ffat-lto-objects)
    target_link_options(halyard_layers INTERFACE $<$<NOT:$<STREQUAL:$<TARGET_PROPERTY:NAME>,halyard>>:-fno-lto>)
  else()
    target_link_options(halyard_layers INTERFACE -flto=auto)
  endif()
endif()

# It is loaded into any program that a rank starts, so it has no sanitizer, and needs only the C library.
# It is linked without that, so that it names no version of it. Before glibc 2.34, dlsym is in libdl.
add_library(halyard_watch MODULE preload/open_watch.cc)
target_include_directories(halyard_watch PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_options(halyard_watch PRIVATE -fno-sanitize=all -fno-exceptions -fno-stack-protector -U_FORTIFY_SOURCE)
target_link_options(halyard_watch PRIVATE -fno-sanitize=all -nostdlib -Wl,-z,undefs -Wl,-z,now -Wl,--no-as-needed)
target_link_libraries(halyard_watch PRIVATE any_libdl gcc)
add_library(any_libdl SHARED preload/any_libdl.c)
target_compile_options(any_libdl PRIVATE -fno-sanitize=all)
target_link_options(any_libdl PRIVATE -fno-sanitize=all -nostdlib -Wl,-soname,libdl.so.2)
set_target_properties(any_libdl PROPERTIES NO_SONAME ON LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/preload)
set_target_properties(halyard_watch PROPERTIES SKIP_BUILD_RPATH ON INSTALL_RPATH "")
set_target_properties(halyard_watch PROPERTIES OUTPUT_NAME halyard-watch)
add_dependencies(halyard halyard_watch)

install(TARGETS halyard EXPORT halyard)
install(TARGETS halyard_watch LIBRARY DESTINATION ${CMAKE_INSTALL_LIBDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ TYPE INCLUDE)

add_subdirectory(shmem)
