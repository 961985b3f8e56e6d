#include "family.h"

static int sum_of_world_numbers(shmem_team_t team) {
  static int sum;
  sum = me;
  CHECK(shmem_sum_reduce(team, &sum, &sum, 1) == 0);
  return sum;
}

TEST(a_negative_stride_reverses_and_contexts_follow) {
  static int box;
  shmem_team_t reversed, of_context;
  shmem_team_config_t config = {.num_contexts = 3};
  CHECK(shmem_team_split_strided(SHMEM_TEAM_WORLD, npes - 1, -1, npes, &config, SHMEM_TEAM_NUM_CONTEXTS, &reversed) ==
        0);
  CHECK(shmem_team_my_pe(reversed) == npes - 1 - me && shmem_team_n_pes(reversed) == npes);
  CHECK(shmem_team_translate_pe(SHMEM_TEAM_WORLD, 0, reversed) == npes - 1);
  config.num_contexts = 0;
  CHECK(shmem_team_get_config(reversed, SHMEM_TEAM_NUM_CONTEXTS, &config) == 0 && config.num_contexts == 3);

  shmem_ctx_t ctx;
  CHECK(shmem_team_create_ctx(reversed, SHMEM_CTX_SERIALIZED, &ctx) == 0);
  CHECK(shmem_ctx_get_team(ctx, &of_context) == 0 && of_context == reversed);
  shmem_p(ctx, &box, me + 1, me);
  shmem_ctx_pe_quiet(ctx, &me, 1);
  CHECK(shmem_sync(reversed) == 0 && box == npes - me);
  shmem_sync_all();

  shmem_p(ctx, &box, -1, me);
  shmem_team_destroy(reversed); /* which destroys the context, which completes its put */
  shmem_sync_all();
  CHECK(box == -1);
}

TEST(a_team_of_a_team_leaves_the_others_out) {
  shmem_team_t even, last;
  const int evens = (npes + 1) / 2;
  CHECK(shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, 2, evens, NULL, 0, &even) == 0);
  CHECK((even == SHMEM_TEAM_INVALID) == me % 2);
  CHECK((shmem_team_split_strided(even, evens - 1, 0, 1, NULL, 0, &last) != 0) == me % 2);
  if (even != SHMEM_TEAM_INVALID) {
    CHECK(sum_of_world_numbers(even) == evens * (evens - 1));
    CHECK(shmem_team_translate_pe(SHMEM_TEAM_WORLD, 1, even) == -1 && shmem_team_translate_pe(even, evens, even) == -1);
  }
  CHECK((last != SHMEM_TEAM_INVALID) == (me == 2 * evens - 2));
  shmem_team_destroy(even);
  if (last != SHMEM_TEAM_INVALID) CHECK(sum_of_world_numbers(last) == me);
  shmem_team_destroy(last);
}

TEST(a_grid_may_have_a_short_last_row) {
  for (int width = 1; width <= npes + 1; ++width) {
    shmem_team_t row, column;
    CHECK(shmem_team_split_2d(SHMEM_TEAM_WORLD, width, NULL, 0, &row, NULL, 0, &column) == 0);
    CHECK(shmem_team_my_pe(row) == me % width && shmem_team_my_pe(column) == me / width);
    int in_row = 0, in_column = 0;
    for (int pe = 0; pe < npes; ++pe) {
      in_row += pe / width == me / width ? pe : 0;
      in_column += pe % width == me % width ? pe : 0;
    }
    CHECK(sum_of_world_numbers(row) == in_row && sum_of_world_numbers(column) == in_column);
    shmem_team_destroy(row);
    shmem_team_destroy(column);
  }
}

TEST(a_bad_split_fails_on_every_pe) {
  shmem_team_t team = SHMEM_TEAM_WORLD, other;
  CHECK(shmem_team_split_strided(SHMEM_TEAM_WORLD, 1, 1, npes, NULL, 0, &team) != 0 && team == SHMEM_TEAM_INVALID);
  CHECK(shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, -1, 2, NULL, 0, &team) != 0);
  CHECK(shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, 1, 0, NULL, 0, &team) != 0);
  const long only_pe_0_is_wrong = me == 0 ? SHMEM_TEAM_NUM_CONTEXTS : 0;
  CHECK(shmem_team_split_2d(SHMEM_TEAM_WORLD, 1, NULL, only_pe_0_is_wrong, &team, NULL, 0, &other) != 0);
  CHECK(team == SHMEM_TEAM_INVALID && other == SHMEM_TEAM_INVALID);
}

TEST(invalid_handles_are_answered) {
  static shmem_ctx_t ctx = SHMEM_CTX_DEFAULT;
  static shmem_team_t team = SHMEM_TEAM_WORLD;
  CHECK(shmem_team_my_pe(SHMEM_TEAM_INVALID) == -1 && shmem_team_n_pes(SHMEM_TEAM_INVALID) == -1);
  CHECK(shmem_team_get_config(SHMEM_TEAM_INVALID, 0, NULL) != 0 && shmem_team_get_config(team, 0, NULL) == 0);
  CHECK(shmem_team_ptr(SHMEM_TEAM_INVALID, &ctx, 0) == NULL);
  CHECK(shmem_team_create_ctx(SHMEM_TEAM_INVALID, 0, &ctx) != 0 && ctx == SHMEM_CTX_INVALID);
  CHECK(shmem_ctx_get_team(ctx, &team) != 0 && team == SHMEM_TEAM_INVALID);
  shmem_ctx_fence(ctx);
  shmem_ctx_quiet(ctx);
  shmem_ctx_destroy(ctx);
}

TEST(the_shared_team_is_those_with_a_pointer) {
  int* number = shmem_malloc(sizeof *number);
  *number = me;
  shmem_sync_all();
  int sum = 0;
  for (int pe = 0; pe < npes; ++pe) {
    const int* theirs = shmem_ptr(number, pe);
    CHECK((theirs != NULL) == (shmem_team_translate_pe(SHMEM_TEAM_WORLD, pe, SHMEM_TEAM_SHARED) >= 0));
    if (theirs) sum += *theirs;
  }
  CHECK(shmem_ptr(number, me) == number && sum_of_world_numbers(SHMEM_TEAM_SHARED) == sum);
  shmem_free(number);
}
