// Turns the Fortran module's arguments into the grid object's descriptions.
#include <halyard.h>
#include <stdlib.h>
#include <string.h>

#include "arrays.h"
#include "errors.h"
#include "kept.h"
#include "notes.h"

enum { AXES = 3 };

// What a field's array must keep when it is bound to another.
typedef struct {
  int64_t type, components, extent[AXES], stride[AXES];
} ArrayShape;

typedef struct {
  int dimensions, fields, member;
  int64_t cells[AXES];
  ArrayShape shapes[];  // by field
} GridNotes;

static int make_room(halyard_grid grid, int fields, GridNotes** notes) {
  *notes = resize_notes(grid, sizeof(GridNotes) + fields * sizeof(ArrayShape));
  return *notes ? HALYARD_OK : refuse(HALYARD_NO_RESOURCES, "there is no memory for the shapes of a grid's fields");
}

// It asks the library first, which refuses a grid that does not exist.
static int find_grid(halyard_grid grid, halyard_block* block, GridNotes** notes) {
  const int status = halyard_grid_block(grid, block);
  if (status) return status;
  *notes = notes_of(grid);
  return *notes ? HALYARD_OK : refuse(HALYARD_INVALID_ARGUMENT, "the grid could not be made");
}

// Reads up to `most` integers of 4 or 8 bytes from a scalar or an array, in array element order. An argument that is
// absent has none.
static int read_integers(const CFI_cdesc_t* given, const char* name, size_t most, int64_t* values, size_t* count) {
  *count = 0;
  if (!given) return HALYARD_OK;
  if (given->type != CFI_type_int32_t && given->type != CFI_type_int64_t)
    return refuse(BAD_ARRAY, "%s must be integers of kind 4 or 8", name);
  Layout layout;
  const int status = read_layout(given, NULL, &layout);
  if (status) return status;
  *count = layout.bytes / given->elem_len;
  if (*count > most) return refuse(BAD_ARRAY, "%s has %zu elements, and may have %zu at most", name, *count, most);
  pack(&layout, (char*)values);
  for (size_t i = *count; given->type == CFI_type_int32_t && i-- > 0;) {
    int32_t narrow = 0;
    memcpy(&narrow, (char*)values + i * sizeof narrow, sizeof narrow);
    values[i] = narrow;
  }
  return HALYARD_OK;
}

// `lengths` lists the blocks along the first axis, then those along the second, and then those along the third.
static int point_at_lengths(halyard_grid_options* options, const int64_t* lengths, size_t count) {
  size_t used = 0;
  for (int axis = 0; axis < options->dimensions; axis++) {
    if (options->blocks[axis] < 1) return refuse(HALYARD_INVALID_ARGUMENT, "with block_cells, also give blocks");
    options->block_cells[axis] = used < count ? lengths + used : NULL;
    used += options->blocks[axis];
  }
  if (used == count) return HALYARD_OK;
  return refuse(BAD_ARRAY, "block_cells has %zu elements, and needs sum(blocks), which is %zu", count, used);
}

// `options` already has the arguments that are of fixed kinds.
int halyard_fortran_grid_create(halyard_group group, halyard_grid_options* options, const CFI_cdesc_t* cells,
                                const CFI_cdesc_t* block_cells, halyard_grid* grid) {
  int members = 0;
  size_t dimensions = 0, count = 0;
  int status = halyard_group_size(group, &members);
  if (!status) status = read_integers(cells, "cells", AXES, options->cells, &dimensions);
  if (status) return status;
  options->dimensions = (int)dimensions;

  const size_t most = (size_t)members + AXES;
  int64_t* lengths = calloc(most, sizeof *lengths);
  if (!lengths) return refuse(HALYARD_NO_RESOURCES, "there is no memory for the blocks' lengths");
  status = read_integers(block_cells, "block_cells", most, lengths, &count);
  if (!status && block_cells) status = point_at_lengths(options, lengths, count);
  if (!status) status = halyard_grid_create(group, options, grid);
  free(lengths);
  GridNotes* notes = NULL;
  if (!status) status = make_room(*grid, 0, &notes);
  if (status) return status;
  *notes = (GridNotes){.dimensions = options->dimensions};
  memcpy(notes->cells, options->cells, sizeof notes->cells);
  return halyard_group_member(group, &notes->member);
}

int halyard_fortran_grid_destroy(halyard_grid grid) {
  drop_notes(grid), forget_arrays(grid);
  return halyard_grid_destroy(grid);
}

static int field_type_of(const CFI_cdesc_t* array) {
  const CFI_type_t type = array->type;
  return type == CFI_type_float            ? HALYARD_FIELD_FLOAT
         : type == CFI_type_double         ? HALYARD_FIELD_DOUBLE
         : type == CFI_type_float_Complex  ? HALYARD_FIELD_FLOAT_COMPLEX
         : type == CFI_type_double_Complex ? HALYARD_FIELD_DOUBLE_COMPLEX
         : type == CFI_type_int8_t         ? HALYARD_FIELD_INT8
         : type == CFI_type_int16_t        ? HALYARD_FIELD_INT16
         : type == CFI_type_int32_t        ? HALYARD_FIELD_INT32
                                           : HALYARD_FIELD_INT64;
}

// An array may have one more dimension than the grid. That is its first, and it holds each cell's components.
static int read_shape(const CFI_cdesc_t* array, const GfortranDescriptor* own, int dimensions, ArrayShape* shape) {
  if (is_part_of_each_element(array, own))
    return refuse(
        BAD_ARRAY,
        "gfortran may misplace a part of each element, such as cells%%p or z%%im; set a pointer, v => cells%%p, "
        "and give v to halyard_grid_add_part or halyard_grid_bind_part");
  Layout layout;
  const int status = read_layout(array, NULL, &layout);
  if (status) return status;
  *shape = (ArrayShape){.type = field_type_of(array), .components = 1};
  const int extra = array->rank - dimensions;
  if (extra != 0 && extra != 1)
    return refuse(BAD_ARRAY, "an array of rank %d cannot be a field of a %d-D grid", (int)array->rank, dimensions);
  if (layout.bytes == 0) return refuse(BAD_ARRAY, "a field's array must not be empty");
  if (extra) {
    shape->components = array->dim[0].extent;
    if (shape->components > 1 && array->dim[0].sm != (CFI_index_t)array->elem_len)
      return refuse(BAD_ARRAY, "a cell's components, along the array's first dimension, must be contiguous");
  }
  for (int axis = 0; axis < dimensions; axis++) {
    shape->extent[axis] = array->dim[extra + axis].extent;
    shape->stride[axis] = array->dim[extra + axis].sm;
  }
  return HALYARD_OK;
}

// One width for every side, one for each axis, or an array (side, axis).
static int read_ghosts(const CFI_cdesc_t* ghost, int dimensions, halyard_field* field) {
  int64_t widths[2 * AXES];
  size_t count = 0;
  const int status = read_integers(ghost, "ghost", 2 * AXES, widths, &count);
  if (status) return status;
  if (ghost->rank > 2 || (ghost->rank > 0 && ghost->dim[ghost->rank - 1].extent != dimensions) ||
      (ghost->rank == 2 && ghost->dim[0].extent != 2))
    return refuse(BAD_ARRAY, "ghost must be a scalar, or have the shape (%d) or (2, %d)", dimensions, dimensions);
  for (int axis = 0; axis < dimensions; axis++) {
    for (int side = 0; side < 2; side++) {
      const int64_t width = widths[ghost->rank == 0 ? 0 : ghost->rank == 1 ? axis : 2 * axis + side];
      if (width != (int)width) return refuse(HALYARD_INVALID_ARGUMENT, "a ghost width is too large");
      field->ghost[axis][side] = (int)width;
    }
  }
  return HALYARD_OK;
}

// An assumed-type array loses its bounds. So if it is longer than the block with its ghost cells, only the caller
// knows where the block is, and a guess would exchange the wrong cells.
static int read_origin(const CFI_cdesc_t* lower_bounds, const halyard_block* block, int dimensions,
                       halyard_field* field) {
  int64_t bounds[AXES];
  size_t count = 0;
  const int status = read_integers(lower_bounds, "lower_bounds", AXES, bounds, &count);
  if (status) return status;
  if (lower_bounds && count != (size_t)dimensions)
    return refuse(BAD_ARRAY, "lower_bounds needs one element for each of the grid's %d axes", dimensions);
  for (int axis = 0; axis < dimensions; axis++) {
    const long long needed = block->cells[axis] + field->ghost[axis][0] + field->ghost[axis][1];
    if (!lower_bounds && field->extent[axis] > needed)
      return refuse(BAD_ARRAY,
                    "an array has %lld elements along axis %d, where the block and its ghost cells need %lld; give "
                    "lower_bounds, counted so that the block's first cell has index 1",
                    (long long)field->extent[axis], axis + 1, needed);
    if (!lower_bounds) continue;
    if (bounds[axis] > 1 - field->ghost[axis][0] || bounds[axis] < -field->extent[axis])
      return refuse(BAD_ARRAY, "an array that starts at index %lld along axis %d cannot hold the cells from %d to %lld",
                    (long long)bounds[axis], axis + 1, 1 - field->ghost[axis][0], needed - field->ghost[axis][0]);
    field->origin[axis] = 1 - bounds[axis];
  }
  return HALYARD_OK;
}

static int add_field(halyard_grid grid, const CFI_cdesc_t* array, const GfortranDescriptor* own,
                     const CFI_cdesc_t* ghost, const CFI_cdesc_t* lower_bounds, const char* name, int fill,
                     int* number) {
  halyard_block block;
  GridNotes* notes = NULL;
  ArrayShape shape;
  int status = find_grid(grid, &block, &notes);
  if (!status) status = make_room(grid, notes->fields + 1, &notes);
  if (!status) status = read_shape(array, own, notes->dimensions, &shape);
  if (status) return status;
  halyard_field field = {.size = sizeof field,
                         .name = name,
                         .type = shape.type,
                         .components = (int)shape.components,
                         .fill = fill,
                         .data = array->base_addr};
  memcpy(field.extent, shape.extent, sizeof field.extent);
  memcpy(field.stride, shape.stride, sizeof field.stride);
  status = read_ghosts(ghost, notes->dimensions, &field);
  if (!status) status = read_origin(lower_bounds, &block, notes->dimensions, &field);
  if (!status) status = halyard_grid_add_field(grid, &field, NULL);
  if (status) return status;
  notes->shapes[notes->fields++] = shape;
  if (number) *number = notes->fields;
  return keep_binding(grid, notes->fields - 1, array->base_addr);
}

// `call` is halyard_grid_bind or halyard_grid_add_level.
static int give_array(halyard_status (*call)(halyard_grid, int, void*, size_t), halyard_grid grid, int field,
                      const CFI_cdesc_t* array, const GfortranDescriptor* own) {
  halyard_block block;
  GridNotes* notes = NULL;
  ArrayShape shape;
  int status = find_grid(grid, &block, &notes);
  if (status) return status;
  if (field < 1 || field > notes->fields)
    return refuse(HALYARD_INVALID_ARGUMENT, "the grid has no such field; fields count from 1");
  status = read_shape(array, own, notes->dimensions, &shape);
  if (status) return status;
  if (memcmp(&shape, &notes->shapes[field - 1], sizeof shape) != 0)
    return refuse(BAD_ARRAY, "a field can only be bound to an array with the type, shape and strides of its first");
  status = call(grid, field - 1, array->base_addr, 0);
  if (status) return status;
  return call == halyard_grid_bind ? keep_binding(grid, field - 1, array->base_addr)
                                   : keep_array(grid, field - 1, array->base_addr, false);
}

void halyard_fortran_grid_add_field(const halyard_grid* grid, const CFI_cdesc_t* array, const GfortranDescriptor* own,
                                    const CFI_cdesc_t* ghost, const char* name, const int* fill,
                                    const CFI_cdesc_t* lower_bounds, int* field, int* stat) {
  halyard_fortran_report(
      add_field(*grid, array, own, ghost, lower_bounds, name, fill ? *fill : HALYARD_FILL_FACES, field), stat);
}

void halyard_fortran_grid_bind(const halyard_grid* grid, int field, const CFI_cdesc_t* array,
                               const GfortranDescriptor* own, int* stat) {
  halyard_fortran_report(give_array(halyard_grid_bind, *grid, field, array, own), stat);
}

void halyard_fortran_grid_add_level(const halyard_grid* grid, int field, const CFI_cdesc_t* array,
                                    const GfortranDescriptor* own, int* stat) {
  halyard_fortran_report(give_array(halyard_grid_add_level, *grid, field, array, own), stat);
}

// The library sees only the size of the root's array.
static int check_whole(const GridNotes* notes, int field, const CFI_cdesc_t* whole) {
  if (!whole) return refuse(BAD_ARRAY, "the root must give the whole array");
  const ArrayShape* shape = &notes->shapes[field];
  const int extra = whole->rank - notes->dimensions;
  bool fits = field_type_of(whole) == shape->type &&
              (shape->type != HALYARD_FIELD_INT64 || whole->type == CFI_type_int64_t) && (extra == 0 || extra == 1);
  for (int axis = 0; fits && axis < notes->dimensions; axis++)
    fits = whole->dim[extra + axis].extent == notes->cells[axis];
  return fits ? HALYARD_OK
              : refuse(BAD_ARRAY, "the whole array must have the field's type and kind, and the grid's shape");
}

static int move_whole(halyard_grid grid, int field, const CFI_cdesc_t* whole, int root, bool is_gather) {
  halyard_block block;
  GridNotes* notes = NULL;
  Layout array = {0};
  char* packed = NULL;
  int status = find_grid(grid, &block, &notes);
  if (!status) status = require_kept_arrays(grid, &field, 1);
  if (!status && notes->member == root && field >= 0 && field < notes->fields) {
    status = check_whole(notes, field, whole);
    if (!status) status = read_layout(whole, NULL, &array);
    if (!status) status = make_contiguous(&array, &packed);
  }
  if (status) field = -1;  // which the library refuses too, and so breaks the group
  const int moved = is_gather ? halyard_grid_gather(grid, field, packed, array.bytes, root)
                              : halyard_grid_scatter(grid, field, packed, array.bytes, root);
  release_contiguous(&array, packed, is_gather);
  return status ? status : moved;
}

void halyard_fortran_grid_scatter(const halyard_grid* grid, int field, const CFI_cdesc_t* whole, int root, int* stat) {
  halyard_fortran_report(move_whole(*grid, field > 0 ? field - 1 : -1, whole, root, false), stat);
}

void halyard_fortran_grid_gather(const halyard_grid* grid, int field, const CFI_cdesc_t* whole, int root, int* stat) {
  halyard_fortran_report(move_whole(*grid, field > 0 ? field - 1 : -1, whole, root, true), stat);
}

static int move_file(halyard_status (*call)(halyard_grid, int, const char*), halyard_grid grid, int field,
                     const char* path) {
  const int status = require_kept_arrays(grid, &field, 1);
  const int moved = call(grid, status ? -1 : field, path);  // which the library refuses too, and so breaks the group
  return status ? status : moved;
}

int halyard_fortran_grid_read_npy(halyard_grid grid, int field, const char* path) {
  return move_file(halyard_grid_read_npy, grid, field, path);
}

int halyard_fortran_grid_write_npy(halyard_grid grid, int field, const char* path) {
  return move_file(halyard_grid_write_npy, grid, field, path);
}

// Gives the fields as C counts them. The caller frees `indices`, which is not NULL even if the list is empty.
static int read_fields(const CFI_cdesc_t* fields, int** indices, size_t* count) {
  if (!fields->base_addr)
    return refuse(BAD_ARRAY,
                  "the list of fields is [integer ::] or is not allocated, and gfortran does not say which; "
                  "leave it out to mean all the fields, or give a variable of size 0 to mean none");
  *count = fields->dim[0].extent > 0 ? fields->dim[0].extent : 0;
  *indices = calloc(*count + 1, sizeof **indices);
  if (!*indices) return refuse(HALYARD_NO_RESOURCES, "there is no memory for a list of fields");
  for (CFI_index_t i = 0; i < fields->dim[0].extent; i++) {
    const int number = *(const int*)((const char*)fields->base_addr + i * fields->dim[0].sm);
    (*indices)[i] = number > 0 ? number - 1 : -1;
  }
  return HALYARD_OK;
}

static int start(halyard_grid grid, const CFI_cdesc_t* fields) {
  int* indices = NULL;
  size_t count = 0;
  int status = fields ? read_fields(fields, &indices, &count) : HALYARD_OK;
  if (!status) status = require_kept_arrays(grid, indices, count);
  if (status)
    halyard_grid_start(grid, NULL, 1);  // refused too, which breaks the grid
  else
    status = halyard_grid_start(grid, indices, count);
  free(indices);
  return status;
}

void halyard_fortran_grid_start(const halyard_grid* grid, const CFI_cdesc_t* fields, int* stat) {
  halyard_fortran_report(start(*grid, fields), stat);
}

void halyard_fortran_grid_exchange(const halyard_grid* grid, const CFI_cdesc_t* fields, int* stat) {
  const int status = start(*grid, fields);
  halyard_fortran_report(status ? status : (int)halyard_grid_wait(*grid), stat);
}

// The same two, by the names that gfortran gives them.
void halyard_grid_start_(const halyard_grid* grid, const GfortranDescriptor* fields, int* stat) {
  halyard_fortran_grid_start(grid, translate(fields, NEW_DESCRIPTOR), stat);
}

void halyard_grid_exchange_(const halyard_grid* grid, const GfortranDescriptor* fields, int* stat) {
  halyard_fortran_grid_exchange(grid, translate(fields, NEW_DESCRIPTOR), stat);
}
