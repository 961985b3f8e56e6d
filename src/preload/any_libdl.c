/* The children's library is linked with this empty stand-in, and so needs libdl.so.2 but no version of it. */
typedef int nothing;
