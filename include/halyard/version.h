/* The version of these headers. halyard_version gives that of the library which a program has loaded. */
#ifndef HALYARD_VERSION_H
#define HALYARD_VERSION_H

#define HALYARD_VERSION_MAJOR 0
#define HALYARD_VERSION_MINOR 3
#define HALYARD_VERSION_PATCH 0
#define HALYARD_VERSION_STRING "0.3.0"

/* For use in a preprocessor condition. */
#define HALYARD_VERSION_AT_LEAST(major, minor, patch)                                        \
  (HALYARD_VERSION_MAJOR * 1000000 + HALYARD_VERSION_MINOR * 1000 + HALYARD_VERSION_PATCH >= \
   (major)*1000000 + (minor)*1000 + (patch))

#endif
