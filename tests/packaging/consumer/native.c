#include <halyard.h>
#include <stdio.h>
#include <string.h>

#if !HALYARD_VERSION_AT_LEAST(0, 1, 0) || HALYARD_VERSION_AT_LEAST(HALYARD_VERSION_MAJOR, HALYARD_VERSION_MINOR + 1, 0)
#error "the version macro is wrong"
#endif

int main(void) {
  char version[32];
  snprintf(version, sizeof version, "%d.%d.%d", HALYARD_VERSION_MAJOR, HALYARD_VERSION_MINOR, HALYARD_VERSION_PATCH);
  if (strcmp(version, HALYARD_VERSION_STRING) != 0 || strcmp(version, halyard_version()) != 0) return 2;
  return halyard_init(NULL) || halyard_barrier(HALYARD_WORLD) || halyard_finalize();
}
