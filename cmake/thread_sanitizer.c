/* Linked into every program of a build with the thread sanitizer.
 *
 * A process may exit without halyard_finalize. The sanitizer would call each of the library's threads leaked that
 * happened to have ended by then. Every thread has an owner that joins it, and the address sanitizer finds a lost
 * owner. */
const char* __tsan_default_options(void) { return "report_thread_leaks=0"; }
