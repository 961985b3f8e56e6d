// Which compilers have made the code that calls the module. No descriptor says so, but its file's .comment section
// does.
#pragma once

// The greatest major version of GCC in the executable or library that holds `code`, or 0 if it names none.
__attribute__((visibility("hidden"))) int newest_gcc_around(const void* code);
