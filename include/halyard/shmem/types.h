/* The specification's tables of types. Include shmem.h, not this.
 *
 * A list calls X(A, type, _name) for each of its types. A list that ends in _DISTINCT leaves out the typedefs of types
 * that it already has, as _Generic and overloading need. */
#ifndef SHMEMI_TYPES_H
#define SHMEMI_TYPES_H

__extension__ typedef float _Complex shmemi_complexf;
__extension__ typedef double _Complex shmemi_complexd;

/* clang-format off */
#define SHMEMI_CHARS(X, A)          X(A, char, _char) X(A, signed char, _schar)
#define SHMEMI_SHORT(X, A)          X(A, short, _short)
#define SHMEMI_USHORT(X, A)         X(A, unsigned short, _ushort)
#define SHMEMI_SMALL_UNSIGNED(X, A) X(A, unsigned char, _uchar) SHMEMI_USHORT(X, A)
#define SHMEMI_SIGNED(X, A)         X(A, int, _int) X(A, long, _long) X(A, long long, _longlong)
#define SHMEMI_UNSIGNED(X, A)       X(A, unsigned, _uint) X(A, unsigned long, _ulong) \
                                    X(A, unsigned long long, _ulonglong)
#define SHMEMI_SMALL_INTN(X, A)     X(A, int8_t, _int8) X(A, int16_t, _int16)
#define SHMEMI_SMALL_UINTN(X, A)    X(A, uint8_t, _uint8) X(A, uint16_t, _uint16)
#define SHMEMI_INTN(X, A)           X(A, int32_t, _int32) X(A, int64_t, _int64)
#define SHMEMI_UINTN(X, A)          X(A, uint32_t, _uint32) X(A, uint64_t, _uint64)
#define SHMEMI_SIZE(X, A)           X(A, size_t, _size)
#define SHMEMI_PTRDIFF(X, A)        X(A, ptrdiff_t, _ptrdiff)
#define SHMEMI_FLOATS(X, A)         X(A, float, _float) X(A, double, _double)
#define SHMEMI_REALS(X, A)          SHMEMI_FLOATS(X, A) X(A, long double, _longdouble)
#define SHMEMI_COMPLEX(X, A)        X(A, shmemi_complexf, _complexf) X(A, shmemi_complexd, _complexd)

#define SHMEMI_AMO_DISTINCT(X, A)          SHMEMI_SIGNED(X, A) SHMEMI_UNSIGNED(X, A)
#define SHMEMI_AMO_TYPEDEFS(X, A)          SHMEMI_INTN(X, A) SHMEMI_UINTN(X, A) SHMEMI_SIZE(X, A) SHMEMI_PTRDIFF(X, A)
#define SHMEMI_AMO_TYPES(X, A)             SHMEMI_AMO_DISTINCT(X, A) SHMEMI_AMO_TYPEDEFS(X, A)

#define SHMEMI_EXTENDED_AMO_DISTINCT(X, A) SHMEMI_AMO_DISTINCT(X, A) SHMEMI_FLOATS(X, A)
#define SHMEMI_EXTENDED_AMO_TYPES(X, A)    SHMEMI_AMO_TYPES(X, A) SHMEMI_FLOATS(X, A)

#define SHMEMI_BITWISE_AMO_DISTINCT(X, A)  SHMEMI_UNSIGNED(X, A) SHMEMI_INTN(X, A)
#define SHMEMI_BITWISE_AMO_TYPES(X, A)     SHMEMI_BITWISE_AMO_DISTINCT(X, A) SHMEMI_UINTN(X, A)

#define SHMEMI_WAIT_DISTINCT(X, A)         SHMEMI_AMO_DISTINCT(X, A) SHMEMI_SHORT(X, A) SHMEMI_USHORT(X, A)
#define SHMEMI_WAIT_TYPES(X, A)            SHMEMI_WAIT_DISTINCT(X, A) SHMEMI_AMO_TYPEDEFS(X, A)

#define SHMEMI_RMA_DISTINCT(X, A)          SHMEMI_AMO_DISTINCT(X, A) SHMEMI_CHARS(X, A) SHMEMI_SHORT(X, A) \
                                           SHMEMI_SMALL_UNSIGNED(X, A) SHMEMI_REALS(X, A)
#define SHMEMI_RMA_TYPES(X, A)             SHMEMI_RMA_DISTINCT(X, A) SHMEMI_AMO_TYPEDEFS(X, A) \
                                           SHMEMI_SMALL_INTN(X, A) SHMEMI_SMALL_UINTN(X, A)

#define SHMEMI_BITWISE_DISTINCT(X, A)      SHMEMI_BITWISE_AMO_DISTINCT(X, A) SHMEMI_SMALL_UNSIGNED(X, A) \
                                           SHMEMI_SMALL_INTN(X, A)
#define SHMEMI_BITWISE_TYPES(X, A)         SHMEMI_BITWISE_DISTINCT(X, A) SHMEMI_SMALL_UINTN(X, A) SHMEMI_UINTN(X, A) \
                                           SHMEMI_SIZE(X, A)

#define SHMEMI_ARITHMETIC_DISTINCT(X, A)   SHMEMI_RMA_DISTINCT(X, A) SHMEMI_COMPLEX(X, A)
#define SHMEMI_ARITHMETIC_TYPES(X, A)      SHMEMI_RMA_TYPES(X, A) SHMEMI_COMPLEX(X, A)

/* Those of the deprecated calls. */
#define SHMEMI_OLD_SWAP_TYPES(X, A)        SHMEMI_SIGNED(X, A) SHMEMI_FLOATS(X, A)
#define SHMEMI_OLD_INTEGER_TYPES(X, A)     SHMEMI_SHORT(X, A) SHMEMI_SIGNED(X, A)
#define SHMEMI_OLD_ORDERED_TYPES(X, A)     SHMEMI_OLD_INTEGER_TYPES(X, A) SHMEMI_REALS(X, A)
#define SHMEMI_OLD_ARITHMETIC_TYPES(X, A)  SHMEMI_OLD_ORDERED_TYPES(X, A) SHMEMI_COMPLEX(X, A)

/* The calls on untyped memory, each with a type of its element's size. */
#define SHMEMI_WORD_SIZES(X, A)            X(A, uint32_t, 32) X(A, uint64_t, 64)
#define SHMEMI_SIZES(X, A)                 X(A, uint8_t, 8) X(A, uint16_t, 16) SHMEMI_WORD_SIZES(X, A) \
                                           X(A, shmemi_complexd, 128)
/* clang-format on */

#endif
