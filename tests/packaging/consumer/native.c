#include <halyard.h>

int main(void) { return halyard_init(NULL) || halyard_barrier(HALYARD_WORLD) || halyard_finalize(); }
