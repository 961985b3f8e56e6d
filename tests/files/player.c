/* Plays a small program of checkpoint loops and declared files, for random_test.py. The first argument has its words.
 *
 *   loop NAME STYLE END STEPS INTERVAL { } { } { }   its body before the steps, each step, and its body after them
 *       STYLE   steps: step calls save; after: saves by hand after some steps; hand: only saves by hand, before them
 *       END     kept or destroyed; or aside, which is destroyed and whose result is not used
 *   table NAME                          an object that is restored by hand, or else saved once
 *   open, line, dated, close NAME       a declared file; each % in NAME stands for the step of one loop around it
 *   read NAME                           the number of its lines goes into the result
 *   rename, remove NAME                 once it is closed
 *   fault HOW START @STEPS              in the job's START-th start, at those steps
 *
 * Rank 0 has the files whose names begin with "first", and the last rank the others. START counts from the variable
 * ATTEMPT. With REJOIN set, survivors keep their processes. ENDING says how the program leaves. */
#include <fcntl.h>
#include <halyard.h>
#include <inttypes.h>
#include <setjmp.h>
#include <signal.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

enum { MOST_WORDS = 4096, MOST_FILES = 1024, MOST_LOOPS = 1024, NAME_BYTES = 128 };

typedef struct {
  char steps[64]; /* those of the loops around, as in "2.7" */
  uint64_t* sum;  /* all that has been computed or read so far */
} Place;

static char* words[MOST_WORDS];
static int start, rank, ranks, files, loops;
static uint64_t sums[MOST_LOOPS];
static struct {
  char name[NAME_BYTES];
  FILE* stream;
} declared[MOST_FILES];
static jmp_buf to_rejoin;

static bool is(const char* word, const char* other) { return strcmp(word, other) == 0; }

static void need(bool has_succeeded, const char* name) {
  if (has_succeeded) return;
  perror(name);
  exit(1);
}

static void must(halyard_status status) {
  if (status == HALYARD_OK) return;
  if (status == HALYARD_PEER_FAILED && getenv("REJOIN")) longjmp(to_rejoin, 1);
  fprintf(stderr, "%s\n", halyard_last_error()->message);
  exit(1);
}

static uint64_t mix(uint64_t sum, uint64_t value) { return (sum * 1000003 + value + 1) % 99999989; }

static FILE** stream_of(const char* name) {
  for (int each = 0; each < files; each++)
    if (is(declared[each].name, name)) return &declared[each].stream;
  strcpy(declared[files].name, name);
  return &declared[files++].stream;
}

static void close_all(void) {
  for (; files > 0; files--) {
    if (declared[files - 1].stream) fclose(declared[files - 1].stream);
    declared[files - 1].stream = NULL;
  }
}

static void expand(const char* pattern, const Place* at, char* name) {
  const size_t stem = strcspn(pattern, "%");
  const char* end = at->steps;
  for (const char* mark = pattern + stem; *mark == '%'; mark++) {
    end += end > at->steps;
    end += strcspn(end, ".");
  }
  snprintf(name, NAME_BYTES, "%.*s%.*s", (int)stem, pattern, (int)(end - at->steps), at->steps);
}

static uint64_t lines_in(const char* name) {
  FILE* file = fopen(name, "r");
  need(file != NULL, name);
  uint64_t lines = 0;
  for (int letter; (letter = fgetc(file)) != EOF;) lines += letter == '\n';
  fclose(file);
  return lines;
}

static void operate(const char* verb, const char* pattern, const Place* at) {
  char name[NAME_BYTES];
  char renamed[NAME_BYTES + 8];
  expand(pattern, at, name);
  const int writer = name[0] == 'f' ? 0 : ranks - 1;
  FILE** stream = stream_of(name);
  if (is(verb, "read")) {
    uint64_t lines = 0;
    if (rank == writer) need(fflush(*stream) == 0, name);
    if (rank == writer) lines = lines_in(name);
    must(halyard_broadcast(HALYARD_WORLD, &lines, sizeof lines, writer));
    *at->sum = mix(*at->sum, lines);
  }
  if (rank != writer) return;
  if (is(verb, "open")) must(halyard_file_open(name, stream));
  if (is(verb, "open")) fputs("heading\n", *stream);
  if (is(verb, "line")) fprintf(*stream, "%" PRIu64 " at %s\n", *at->sum, at->steps);
  if (is(verb, "dated")) fprintf(*stream, "at %s on [%0*d]\n", at->steps, 1 + (start * 2 + 1) % 3, start);
  if (is(verb, "remove")) need(unlink(name) == 0, name);
  snprintf(renamed, sizeof renamed, "%s.done", name);
  if (is(verb, "rename")) need(rename(name, renamed) == 0, name);
  if (!is(verb, "close")) return;
  FILE* const closing = *stream;
  *stream = NULL;
  need(fclose(closing) == 0, name);
}

/* The disk is full for one line of each open file. */
static void lose_writes(void) {
  struct rlimit limit;
  getrlimit(RLIMIT_FSIZE, &limit);
  signal(SIGXFSZ, SIG_IGN);
  for (int each = 0; each < files; each++) {
    if (!declared[each].stream) continue;
    setrlimit(RLIMIT_FSIZE, &(struct rlimit){0, limit.rlim_max});
    fputs("this is lost\n", declared[each].stream);
    fflush(declared[each].stream);
    setrlimit(RLIMIT_FSIZE, &limit);
  }
}

/* Stands for ranks of the start before, which wake and write on through their descriptors. */
static void wake_old_writers(void) {
  char command[] = "for old in .*.kept-*-moved; do [ -f \"$old\" ] && echo woken >>\"$old\"; done; true";
  need(rank != 0 || system(command) == 0, "waking");
}

static void meet_fault(const char* how) {
  if (is(how, "woken")) return wake_old_writers();
  if (is(how, "full")) return lose_writes();
  must(halyard_barrier(HALYARD_WORLD));
  if (rank == (start + 1) % ranks) {
    if (is(how, "flushed")) fflush(NULL);
    if (is(how, "error")) close_all();
    if (is(how, "error")) exit(3);
    raise(SIGKILL);
  }
  must(halyard_barrier(HALYARD_WORLD));
}

static halyard_checkpoint create(const char* name, const char* place, uint64_t interval, uint64_t* sum) {
  const halyard_checkpoint_options options = {
      .size = sizeof options, .name = name, .description = place, .interval_steps = interval};
  halyard_checkpoint checkpoint;
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "sum", sum, sizeof *sum));
  must(halyard_checkpoint_mark_alike(checkpoint, "sum"));
  return checkpoint;
}

static void save_and_wait(halyard_checkpoint checkpoint, uint64_t step) {
  must(halyard_checkpoint_save(checkpoint, step));
  must(halyard_checkpoint_wait(checkpoint));
}

static void make_table(const char* name) {
  uint64_t step;
  halyard_checkpoint checkpoint = create(name, "", 0, &sums[loops++]);
  const halyard_status status = halyard_checkpoint_restore(checkpoint, &step);
  if (status == HALYARD_NO_CHECKPOINT) return save_and_wait(checkpoint, 0);
  must(status);
}

static int after_block(int word) {
  for (int depth = 0; (depth += (*words[word] == '{') - (*words[word] == '}')) != 0;) word++;
  return word + 1;
}

static void play(int word, const Place* at);

static int loop(int word, const Place* around) {
  const char* const style = words[word + 2];
  const char* const end = words[word + 3];
  const uint64_t steps = atoi(words[word + 4]);
  const uint64_t interval = atoi(words[word + 5]);
  const int before = word + 6;
  const int each = after_block(before);
  const int after = after_block(each);
  Place at = {.sum = &sums[loops++]};
  *at.sum = *around->sum;
  halyard_checkpoint checkpoint = create(words[word + 1], around->steps, is(style, "steps") ? interval : 1000, at.sum);
  halyard_status status;
  for (uint64_t step; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    play(before, around);
    for (; step < steps; step++) {
      if (!is(style, "hand")) must(halyard_checkpoint_step(checkpoint, step));
      if (is(style, "hand") && step % interval == 0) must(halyard_checkpoint_save(checkpoint, step));
      must(halyard_checkpoint_wait(checkpoint)); /* so that a case repeats */
      snprintf(at.steps, sizeof at.steps, "%.40s%s%d", around->steps, *around->steps ? "." : "", (int)step);
      *at.sum = mix(*at.sum, step);
      play(each, &at);
      if (is(style, "after") && (step + 1) % interval == 0) save_and_wait(checkpoint, step + 1);
    }
    strcpy(at.steps, around->steps);
    play(after, &at);
  }
  must(status);
  if (!is(end, "aside")) *around->sum = *at.sum;
  if (!is(end, "kept")) must(halyard_checkpoint_destroy(checkpoint));
  return after_block(after);
}

static void play(int word, const Place* at) {
  for (word++; *words[word] != '}';) {
    if (is(words[word], "loop")) {
      word = loop(word, at);
    } else if (is(words[word], "fault")) {
      if (atoi(words[word + 2]) == start && is(words[word + 3] + 1, at->steps)) meet_fault(words[word + 1]);
      word += 4;
    } else {
      is(words[word], "table") ? make_table(words[word + 1]) : operate(words[word], words[word + 1], at);
      word += 2;
    }
  }
}

int main(int count, char** arguments) {
  need(count == 2, "the program");
  words[0] = strtok(arguments[1], " ");
  for (int word = 1; word < MOST_WORDS && words[word - 1]; word++) words[word] = strtok(NULL, " ");
  const halyard_init_options options = {.size = sizeof options, .will_rejoin = getenv("REJOIN") != NULL};
  if (setjmp(to_rejoin) == 0)
    must(halyard_init_resilient(&options));
  else
    must(halyard_rejoin());
  uint32_t incarnation;
  must(halyard_incarnation(&incarnation));
  must(halyard_rank(&rank));
  must(halyard_size(&ranks));
  start = atoi(getenv("ATTEMPT")) + (int)incarnation;
  must(halyard_file_ignore(".*.kept-*")); /* which wake_old_writers appends to */
  must(halyard_file_ignore("*.done"));    /* whose bytes the test compares all the same */
  close_all();
  loops = 0;
  uint64_t sum = 1;
  play(0, &(Place){.sum = &sum});
  if (rank == 0) printf("result %" PRIu64 "\n", sum);
  fflush(stdout);
  must(halyard_finalize());
  if (is(getenv("ENDING"), "_exit")) _exit(0);
  if (is(getenv("ENDING"), "closing")) close_all();
}
