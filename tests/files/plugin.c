// A library that a step loads. It appends a line as it is loaded, and one at each call.
#include <stdio.h>
#include <stdlib.h>

__attribute__((visibility("default"))) void append(const char* name) {
  FILE* file = fopen(name, "a");
  if (!file || fputs("a line\n", file) < 0 || fclose(file)) abort();
}

__attribute__((constructor)) static void begin(void) { append("loads"); }
