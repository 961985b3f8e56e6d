__asm__(".ident \"GCC: (GNU) 15.1.1 20250521 (Red Hat 15.1.1-2)\"");
