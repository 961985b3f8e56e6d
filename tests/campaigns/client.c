/* The campaigns' program. Every word of its state follows from its salt, rank and step, so it can check each restore.
 * It writes what happens to it, a line at a time, to the file that the variable EVENTS names. Its arguments are
 * NAME=VALUE. With no `steps`, it runs until the file `stop` is there. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <halyard.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char** arguments;
static int events, rank;
static uint32_t incarnation;
static uint64_t salt, input, step, sum, words, *state;

#define SAY(kind, at, format, ...)                                                                                    \
  dprintf(events, "%s %d %u %s %" PRIu64 " " format "\n", kind, rank, incarnation, getenv("MACHINE"), (uint64_t)(at), \
          __VA_ARGS__)

static const char* text_of(const char* name) {
  const size_t length = strlen(name);
  for (char** each = arguments; *each; ++each)
    if (strncmp(*each, name, length) == 0 && (*each)[length] == '=') return *each + length + 1;
  return NULL;
}

static uint64_t number_of(const char* name) {
  const char* text = text_of(name);
  return text ? strtoull(text, NULL, 10) : 0;
}

static void must(halyard_status status) {
  if (status == HALYARD_OK) return;
  SAY("error", step, "%s", halyard_last_error()->message);
  exit(9);
}

/* The second half of the state never changes, as a model would not. */
static uint64_t word_at(uint64_t index, uint64_t at) {
  return ((salt + (input << 20)) * 1000003 + rank * 10007 + (2 * index < words ? at : 0)) * 0x9e3779b97f4a7c15 + index;
}

static void check_state(void) {
  uint64_t wrong = 0;
  for (uint64_t index = 0; index < words; ++index) wrong += state[index] != word_at(index, step);
  if (wrong) SAY("wrong", step, "%" PRIu64 " words", wrong);
}

static halyard_checkpoint_info info_of(halyard_checkpoint checkpoint) {
  halyard_checkpoint_info info = {.size = sizeof info};
  must(halyard_checkpoint_get_info(checkpoint, &info));
  return info;
}

static halyard_status begin_step(halyard_checkpoint checkpoint) {
  static uint64_t saves;
  const halyard_status status = halyard_checkpoint_step(checkpoint, step);
  if (status == HALYARD_NO_RESOURCES) SAY("unsaved", step, "%s", halyard_last_error()->message);
  const halyard_checkpoint_info info = info_of(checkpoint);
  if (info.saves != saves) SAY("saved", info.saved_step, "%d %d", info.hosts_lost, info.in_directory);
  saves = info.saves;
  return status == HALYARD_NO_RESOURCES ? HALYARD_OK : status;
}

static halyard_status work(halyard_checkpoint checkpoint) {
  static const char* const kOrigins[] = {"start", "memory", "directory", "lost"};
  SAY("restored", step, "%s", kOrigins[info_of(checkpoint).origin]);
  check_state();
  const char* stop = text_of("stop");
  for (uint64_t end = stop ? UINT64_MAX : number_of("steps"); step < end;) {
    uint64_t shared[2] = {(salt + step) * (rank + 1), stop && rank == 0 && access(stop, F_OK) == 0};
    halyard_status status = begin_step(checkpoint);
    if (!status) status = halyard_allreduce(HALYARD_WORLD, shared, shared, 2, HALYARD_UINT64, HALYARD_SUM);
    if (status) return status;
    sum += shared[0];
    ++step;
    for (uint64_t index = 0; 2 * index < words; ++index) state[index] += 0x9e3779b97f4a7c15;
    if (shared[1]) end = step;
    usleep(number_of("step_us"));
  }
  check_state();
  SAY("result", step, "%" PRIu64, sum);
  return HALYARD_OK;
}

int main(int count, char** given) {
  const char *path = getenv("EVENTS"), *own_rank = getenv("HALYARD_RANK");
  if (count < 2 || !path || !own_rank) return 2;
  arguments = given + 1;
  events = open(path, O_WRONLY | O_APPEND);
  halyard_file_ignore(path);
  rank = atoi(own_rank);
  salt = number_of("salt");
  const char* hidden = getenv("INPUT"); /* as a file that neither the command nor the description names */
  input = hidden ? strtoull(hidden, NULL, 10) : 0;
  words = number_of("words") + rank;
  SAY("started", 0, "%d", getpid());
  must(halyard_init_resilient(NULL));
  must(halyard_incarnation(&incarnation));
  SAY("joined", 0, "%s", "-");
  usleep(number_of("set_up_us"));
  state = malloc(words * sizeof *state);
  for (uint64_t index = 0; index < words; ++index) state[index] = word_at(index, 0);

  const halyard_checkpoint_options options = {.size = sizeof options,
                                              .directory = text_of("directory"),
                                              .description = text_of("salt"),
                                              .interval_steps = number_of("every"),
                                              .start_again_if_lost = (int)number_of("start_again")};
  halyard_checkpoint checkpoint;
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "state", state, words * sizeof *state));
  must(halyard_checkpoint_add(checkpoint, "sum", &sum, sizeof sum));
  halyard_status status = HALYARD_OK;
  while (halyard_checkpoint_loop(checkpoint, &status, &step)) status = work(checkpoint);
  must(status);
  must(halyard_finalize());
  SAY("finalized", step, "%s", "-");
  usleep(number_of("tail_us"));
  SAY("done", step, "%s", "-");
}
