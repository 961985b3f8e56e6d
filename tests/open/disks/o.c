/* The program that wrote the files in old/. Each of its inner loops has a name of its own. */
#define INNER_NAME "shot-%lu"
#include "loops.c"
