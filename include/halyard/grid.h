/* The grid object fills the ghost cells of a program's own arrays.
 *
 *   once:       halyard_grid_create;  halyard_grid_block;  allocate;  halyard_grid_add_field...;  halyard_grid_commit
 *   each step:  halyard_grid_start;  compute the interior;  halyard_grid_wait;  compute the boundary
 *
 * A grid of one to three dimensions is cut into one block for each member of a group. Axis 0 is an array's first
 * index, in C order and in Fortran order alike. Side 0 is an axis's low end, and side 1 its high end. Entries for
 * axes that the grid does not have must be zero.
 *
 * A committed grid is one of its group's halo objects. One thread at a time may use a grid. */
#ifndef HALYARD_GRID_H
#define HALYARD_GRID_H

#include "halyard/group.h"
#include "halyard/halo.h"
#include "halyard/status.h"

HALYARD_BEGIN

typedef struct halyard_grid_s* halyard_grid;

/* Which index of an array varies fastest in memory: the last in C order, and the first in Fortran order. */
typedef enum halyard_order { HALYARD_ORDER_C = 0, HALYARD_ORDER_FORTRAN } halyard_order;

/* Which member gets which block. */
typedef enum halyard_placement {
  HALYARD_PLACE_BY_HOST = 0,  /* the library chooses, so that few bytes pass between hosts */
  HALYARD_PLACE_LAST_FASTEST, /* in the members' order, with the last axis varying fastest, as in MPI_Cart_create */
  HALYARD_PLACE_FIRST_FASTEST /* the same, with the first axis varying fastest */
} halyard_placement;

/* What it costs to compute each cell with low[axis] <= index < high[axis], where the indices are those of the whole
 * grid. */
typedef struct halyard_cost {
  int64_t low[3];
  int64_t high[3];
  double cost;
} halyard_cost;

/* Zero the structure, set `size`, `dimensions` and `cells`, then set what else you need. Every member gives the same
 * values. */
typedef struct halyard_grid_options {
  size_t size; /* sizeof(halyard_grid_options) */
  int dimensions;
  int64_t cells[3];    /* of the whole grid, without ghost cells */
  int periodic[3];     /* not 0 if the axis wraps around; otherwise its two ends are open */
  halyard_order order; /* of the fields' arrays */

  /* How many blocks each axis is cut into. The library fills in the zeros, and then makes no block thinner than
   * `min_block_cells` along an axis that it cuts. Set that to the widest ghost region that you will ask for. */
  int blocks[3];
  int64_t min_block_cells;
  /* The lengths of the blocks[axis] blocks along an axis, from its low end. If it is NULL, and there are no
   * `costs`, they are as equal as they can be, and the longer ones come first. */
  const int64_t* block_cells[3];

  halyard_placement placement;
  /* If it is not NULL, the member that gets each block, listed in the order that `placement` names. `placement` must
   * then not be HALYARD_PLACE_BY_HOST, and `blocks` must have no zeros. */
  const int* members;

  /* Up to 32 boxes. A cell costs what the last one that holds it says, or 1 if none does. The axes that have no
   * `block_cells` are then cut so that the dearest block is as cheap as it can be made. */
  const halyard_cost* costs;
  size_t cost_count;
} halyard_grid_options;

/* Cuts the grid into blocks. It needs no communication, and gives a rank the same block in every incarnation,
 * unless the job is resized. */
HALYARD_API halyard_status halyard_grid_create(halyard_group group, const halyard_grid_options* options,
                                               halyard_grid* grid);
/* Collective over the group if the grid was committed. The object is gone whatever the status. */
HALYARD_API halyard_status halyard_grid_destroy(halyard_grid grid);

/* One member's part of the grid. An axis that the grid does not have is given one block of one cell. */
typedef struct halyard_block {
  int64_t first[3];    /* the global index of its first cell, counted from 0 */
  int64_t cells[3];    /* its length, without ghost cells */
  int place[3];        /* its position among the blocks, like MPI_Cart_coords */
  int blocks[3];       /* how many blocks there are */
  int neighbour[3][2]; /* by axis and side: a member, or HALYARD_NO_MEMBER at an open end */
} halyard_block;

/* The caller's block, and any member's. */
HALYARD_API halyard_status halyard_grid_block(halyard_grid grid, halyard_block* block);
HALYARD_API halyard_status halyard_grid_block_of(halyard_grid grid, int member, halyard_block* block);

/* The values start at 101 so that a type that was never set, or a halyard_datatype, is refused. */
typedef enum halyard_field_type {
  HALYARD_FIELD_FLOAT = 101,
  HALYARD_FIELD_DOUBLE,
  HALYARD_FIELD_FLOAT_COMPLEX,
  HALYARD_FIELD_DOUBLE_COMPLEX,
  HALYARD_FIELD_INT8, /* the integer types serve for signed and unsigned values */
  HALYARD_FIELD_INT16,
  HALYARD_FIELD_INT32,
  HALYARD_FIELD_INT64
} halyard_field_type;

/* Which ghost cells an exchange fills. Each value includes those before it. */
typedef enum halyard_fill {
  HALYARD_FILL_FACES = 0, /* those outside the block along one axis: enough for a star stencil */
  HALYARD_FILL_EDGES,     /* those outside along two axes, which in two dimensions are the corners */
  HALYARD_FILL_CORNERS    /* all of them: enough for a box stencil */
} halyard_fill;

/* One quantity on the grid, and the array that holds this member's block of it. Zero the structure, set `size`, `type`,
 * `ghost` and `data`, then set what else you need. */
typedef struct halyard_field {
  size_t size; /* sizeof(halyard_field) */

  /* Every member gives the same values for these. */
  const char* name; /* for messages; it is copied, and may be NULL */
  halyard_field_type type;
  int components;  /* values in each cell, side by side in memory; 0 means 1 */
  int ghost[3][2]; /* how many ghost cells to fill, by axis and side */
  halyard_fill fill;

  /* These describe the member's own array, which may be anywhere in memory. */
  void* data;        /* the element whose indices are all 0 */
  size_t bytes;      /* the array's size, so that one that is too small can be refused; 0 if it is not known */
  int64_t extent[3]; /* the array's length, with ghost cells and padding; 0 means that it ends with the ghost cells */
  int64_t origin[3]; /* the index of the block's first cell; 0 means that the array begins with the ghost cells */
  int64_t stride[3]; /* bytes from one index to the next; all 0 means those of a dense array in the grid's order */
} halyard_field;

/* Adds a field to a grid that is not yet committed. It needs no communication. Fields are numbered from 0 in the order
 * in which they are added. `index` may be NULL. */
HALYARD_API halyard_status halyard_grid_add_field(halyard_grid grid, const halyard_field* field, int* index);
/* Has a field's ghost cells rounded to so many bits, as in halyard_halo_create_rounded, where a strip is all that one
 * neighbour gets of the field. It comes before the commit, and every member gives the same number. The result then
 * depends on the cuts, so the call is refused if the library was left to choose those to suit the hosts, or if the job
 * has been resized. A block's own cells are never rounded, nor those that it copies from itself on a periodic axis. */
HALYARD_API halyard_status halyard_grid_round_field(halyard_grid grid, int field, int bits);
/* Gives a field another time level: a further array of the same layout. The field's own array is level 0, and the
 * others follow in the order of these calls, which come before the commit. Of n levels, step s has level s modulo n, so
 * nothing is ever swapped. `bytes` may be 0, as in halyard_field. */
HALYARD_API halyard_status halyard_grid_add_level(halyard_grid grid, int field, void* data, size_t bytes);

/* Collective over the group. Compares the members' descriptions, and connects to the neighbours. If the descriptions
 * differ, every member gets HALYARD_MISMATCH, with a message that names the field and the axis. */
HALYARD_API halyard_status halyard_grid_commit(halyard_grid grid);

/* Binds a field that has time levels to that of `step`, which may be negative. Call it before the field is exchanged or
 * moved whole. If a checkpoint object keeps the grid, the choice lasts only until that object's next step, save or
 * restore, since a restart would not bring it back. */
HALYARD_API halyard_status halyard_grid_bind_step(halyard_grid grid, int field, int64_t step);
/* Moves a field that has no time levels to another array of the same layout, between exchanges. `bytes` may be 0, as in
 * halyard_field. */
HALYARD_API halyard_status halyard_grid_bind(halyard_grid grid, int field, void* data, size_t bytes);

/* Starts to fill the ghost cells of the listed fields, or of all the fields if `fields` is NULL. Every member lists the
 * same fields, in any order. They travel in one put to each neighbour.
 *
 * The block's own cells have been copied when it returns, and may then be changed. Do not read or write the ghost
 * cells until the exchange is complete. Ghost cells that lie beyond an open end, along any axis, are never written.
 * A refused start or wait breaks the grid for good, as in halyard_halo_start. So do lists of fields that differ. */
HALYARD_API halyard_status halyard_grid_start(halyard_grid grid, const int* fields, size_t count);
/* Completes the exchange. If it fails, the ghost cells may hold old values or new ones. */
HALYARD_API halyard_status halyard_grid_wait(halyard_grid grid);
/* Completes the exchange and sets `done` to 1 if every neighbour's cells have arrived, and otherwise sets it to 0. It
 * does not wait for them. Once `done` has been 1, halyard_grid_wait is not needed, and returns at once. */
HALYARD_API halyard_status halyard_grid_test(halyard_grid grid, int* done);
/* halyard_grid_start, and then halyard_grid_wait. */
HALYARD_API halyard_status halyard_grid_exchange(halyard_grid grid, const int* fields, size_t count);

/* These four move a whole field, without ghost cells, to or from the arrays that it is bound to. They are collective,
 * and the grid need not be committed. `whole` is a dense array of all the cells in the grid's order, and `bytes` is its
 * size. Only the member `root` needs them. */
HALYARD_API halyard_status halyard_grid_scatter(halyard_grid grid, int field, const void* whole, size_t bytes,
                                                int root);
HALYARD_API halyard_status halyard_grid_gather(halyard_grid grid, int field, void* whole, size_t bytes, int root);
/* The file is NumPy's, with the grid's shape, and a last axis for the components if there are several. Only member 0
 * opens it, and holds 2 MiB at a time. Any order of axes and bytes is read, but another type or shape is refused. A
 * file that is written replaces an older one only once it is whole. An error about the file comes at every member, and
 * leaves the group usable. Integers are written as signed. The new file is synced, and has the old one's mode. */
HALYARD_API halyard_status halyard_grid_read_npy(halyard_grid grid, int field, const char* path);
HALYARD_API halyard_status halyard_grid_write_npy(halyard_grid grid, int field, const char* path);

/* The cells with low[axis] <= index < high[axis], where index 0 is the block's first cell. */
typedef struct halyard_box {
  int64_t low[3];
  int64_t high[3];
} halyard_box;

/* Boxes that cover the block, each cell once. */
typedef struct halyard_regions {
  halyard_box interior; /* it may be empty */
  int boundary_count;
  halyard_box boundary[6]; /* none of the first `boundary_count` is empty */
} halyard_regions;

/* Splits the block for an exchange of the listed fields, or of all if `fields` is NULL. A stencil that reaches as far
 * as their ghost widths can compute the interior during that exchange, and the boundary after it. */
HALYARD_API halyard_status halyard_grid_regions(halyard_grid grid, const int* fields, size_t count,
                                                halyard_regions* regions);
/* The same for vector code, which is slow on short rows. A row is a box's cells along the contiguous axis. The slabs
 * at that axis's ends are thickened to a multiple of `row_cells`, which is at least 1. If they leave the interior with
 * rows shorter than `row_cells`, the interior is empty, and the whole block is the one box of the boundary. */
HALYARD_API halyard_status halyard_grid_vector_regions(halyard_grid grid, const int* fields, size_t count,
                                                       int row_cells, halyard_regions* regions);

HALYARD_END

#endif
