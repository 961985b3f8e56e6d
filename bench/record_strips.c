// Records halo strips from finite-difference runs, as test data for compression.
//
//   cc -O3 -march=native -fopenmp record_strips.c -lm -o record
//   record KIND PREFIX COUNT FIRST...          for example: record shot data/shot 256 300 1744
//
// KIND
//   shot     Acoustic, 8th order, 192^3. Water over folded, sharp layers with 3% random heterogeneity and a salt body,
//            1.5 to 4.5 km/s. Free surface and sponges. One Ricker source, 4.5 points in the shortest wavelength (at
//            2.5 times the peak frequency), time step 0.95 of the stable limit: 78 steps in the peak period.
//   rtm      The same, but a smooth model with salt, and Ricker-filtered noise injected all over the surface.
//   coarse   As rtm, but 1.5 to 2.2 km/s and 3 points in the shortest wavelength: 26 steps in the peak period.
//   ormsby   As shot, but 160^3, 3.8 points in the shortest wavelength, a time step of 0.7 of the limit, and three
//            Ormsby sources. It is kept for checking: tune nothing on it.
//   elastic  Staggered velocity-stress, 8th order, 144^3, the layers of `shot` without water. Records vz.
//   heat     Advection and diffusion of a random field, in doubles, 96^3.
//
// For each FIRST it records COUNT consecutive steps, as raw floats (doubles for heat), one strip after another:
//   PREFIX-FIRST.{x,y,z}.out   the 4 x 64 x 64 cells just above a cut normal to that axis
//   PREFIX-FIRST.{x,y,z}.in    the cells just below the cut, which travel the other way
// Cells are in the order of the solver's memory, z fastest, so the shapes are 4x64x64, 64x4x64 and 64x64x4.
// Denormals are flushed on x86, as production solvers do.
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#ifdef __SSE__
#include <xmmintrin.h>
#endif

enum { R = 4, SIDE = 64, SPONGE = 24 };  // the stencil's radius, a strip's side and the sponge's depth, in cells
enum Kind { SHOT, RTM, COARSE, ORMSBY, ELASTIC, HEAT, KINDS };
static const char* const kNames[KINDS] = {"shot", "rtm", "coarse", "ormsby", "elastic", "heat"};

static enum Kind kind;
static long n, sx, sy, cells;  // cells on a side, including a rim of R zeros; the strides of x and y
static double dt, period;      // in cells per km/s; the source's peak period in steps
static float* damping;

#define AT(x, y, z) ((x)*sx + (y)*sy + (z))
#define EACH_ROW _Pragma("omp parallel for") for (long x = R; x < n - R; ++x) for (long y = R; y < n - R; ++y)
#define EACH_CELL EACH_ROW _Pragma("omp simd") for (long i = AT(x, y, R); i < AT(x, y, n - R); ++i)
#define EACH_XYZ EACH_ROW for (long z = R, i = AT(x, y, R); z < n - R; ++z, ++i)

static void* new_field(size_t element) {
  void* field = calloc(cells, element);
  if (!field) perror("calloc"), exit(1);
  return field;
}

// ---- The model ----

// Uniform in [-1, 1), and a function of its arguments only.
static double uniform(long a, long b, long c) {
  uint64_t h = a * 0x9e3779b97f4a7c15u + b * 0xc2b2ae3d27d4eb4fu + c * 0x165667b19e3779f9u + 1;
  for (int round = 0; round < 3; ++round) h = (h ^ h >> 31) * 0xd6e8feb86659fd93u;
  return (h >> 11) * 0x1p-52 - 1;
}

// Random values on a lattice with a spacing of `size` cells, interpolated.
static double lumps(long x, long y, long z, long size) {
  double sum = 0;
  for (int corner = 0; corner < 8; ++corner) {
    const long a = x / size + (corner & 1), b = y / size + (corner >> 1 & 1), c = z / size + (corner >> 2);
    sum += uniform(a, b, c + 1000 * size) * (size - labs(x - a * size)) * (size - labs(y - b * size)) *
           (size - labs(z - c * size));
  }
  return sum / (size * size * size);
}

static double fastest(void) { return kind == COARSE ? 2.2 : 4.5; }

// In km/s.
static double velocity(long x, long y, long z) {
  const double a = (double)x / n, b = (double)y / n, c = (double)z / n;
  const double depth = c + 0.08 * (a - 0.5) + 0.03 * sin(9 * a + 5 * b) + 0.02 * sin(13 * b);
  if (depth < 0.15 && kind != ELASTIC) return 1.5;
  double v = 1.4 + 2.6 * depth;
  if (kind == SHOT || kind == ORMSBY || kind == ELASTIC)
    v *= 1 + 0.12 * uniform(floor(depth * n / 7), 0, 0) + 0.09 * lumps(x, y, z, 3);
  else
    v *= 1 + 0.06 * lumps(x, y, z, 24);
  if (pow((a - 0.66) / 0.2, 2) + pow((b - 0.6) / 0.25, 2) + pow((c - 0.55) / 0.12, 2) < 1) v = 4.5;
  return 1.5 + (fmin(fmax(v, 1.5), 4.5) - 1.5) * (fastest() - 1.5) / 3;
}

static double into_sponge(long from_edge) { return pow(fmax(0, SPONGE + R - from_edge) / SPONGE, 2); }

static void make_sponge(void) {
  damping = new_field(sizeof(float));
  EACH_XYZ {
    const double depth =
        into_sponge(x) + into_sponge(n - 1 - x) + into_sponge(y) + into_sponge(n - 1 - y) + into_sponge(n - 1 - z);
    damping[i] = exp(-0.4 * velocity(x, y, z) * dt * depth);
  }
}

static double ricker(double step) {
  const double phase = pow(M_PI * (step / period - 1.5), 2);
  return (1 - 2 * phase) * exp(-phase);
}

// Its spectrum is a trapezium, with corners at 0.25, 0.5, 2 and 2.5 cycles in a period. It is tapered to eight periods.
static double ormsby(double step) {
  const double t = M_PI * ((step + 0.5) / period - 4);
  if (t > 4 * M_PI) return 0;
  const double high = pow(sin(2.5 * t), 2) - pow(sin(2 * t), 2), low = pow(sin(t / 2), 2) - pow(sin(t / 4), 2);
  return (2 * high - 4 * low) / (t * t) * pow(cos(t / 8), 4);
}

// ---- Acoustic ----

static float *now, *before, *courant2;
static const double kSecond[R + 1] = {-205. / 72, 8. / 5, -1. / 5, 8. / 315, -1. / 560};

#define RING(u, k) (u[i - k] + u[i + k] + u[i - k * sy] + u[i + k * sy] + u[i - k * sx] + u[i + k * sx])
#define LAPLACIAN(Real, u)                                                                         \
  ((Real)(3 * kSecond[0]) * u[i] + (Real)kSecond[1] * RING(u, 1) + (Real)kSecond[2] * RING(u, 2) + \
   (Real)kSecond[3] * RING(u, 3) + (Real)kSecond[4] * RING(u, 4))

static void start_acoustic(void) {
  dt = (kind == ORMSBY ? 0.7 : 0.95) * 0.45286 / fastest();
  period = 2.5 * (kind == COARSE ? 3 : kind == ORMSBY ? 3.8 : 4.5) / (1.5 * dt);
  now = new_field(sizeof(float)), before = new_field(sizeof(float)), courant2 = new_field(sizeof(float));
  EACH_XYZ courant2[i] = pow(velocity(x, y, z) * dt, 2);
  make_sponge();
}

// A trace of Ricker-filtered noise at every sixth cell of the surface, as when receivers are propagated backwards.
static void inject_traces(float* field, long step) {
  for (long lag = 0; lag < 3 * period && lag <= step; ++lag) {
    static double traces[64][64];
    const double weight = ricker(lag);
    const int last = lag == step || lag + 1 >= 3 * period;
    for (long x = R + SPONGE; x < n - R - SPONGE; x += 6)
      for (long y = R + SPONGE; y < n - R - SPONGE; y += 6) {
        double* trace = &traces[x / 6][y / 6];
        *trace = (lag ? *trace : 0) + weight * uniform(x, y, step - lag);
        if (last) field[AT(x, y, R + 3)] += (float)*trace;
      }
  }
}

static const void* step_acoustic(long step) {
  float *u = now, *next = before;
  EACH_CELL next[i] = damping[i] * (2 * u[i] - damping[i] * next[i] + courant2[i] * LAPLACIAN(float, u));
  if (kind == SHOT)
    next[AT(n * 2 / 5, n * 9 / 20, R + 3)] += (float)ricker(step);
  else if (kind == ORMSBY)
    for (long each = 0; each < 3; ++each)
      next[AT(n * (2 + each) / 6, n * (7 + 2 * each) / 20, R + 5)] += (float)ormsby(step);
  else
    inject_traces(next, step);
  before = u;
  return now = next;
}

// ---- Elastic ----

static float *vx, *vy, *vz, *txx, *tyy, *tzz, *txy, *txz, *tyz, *lambda, *mu, *buoyancy;

// First derivatives, half a cell up or down the axis whose stride is s.
#define STAGGERED(u, i, s)                                                        \
  (1225.f / 1024 * (u[i + s] - u[i]) - 245.f / 3072 * (u[i + 2 * s] - u[i - s]) + \
   49.f / 5120 * (u[i + 3 * s] - u[i - 2 * s]) - 5.f / 7168 * (u[i + 4 * s] - u[i - 3 * s]))
#define UP(u, s) STAGGERED(u, i, s)
#define DOWN(u, s) STAGGERED(u, i - s, s)

static void start_elastic(void) {
  dt = 0.9 * 0.44884 / fastest();
  period = 2.5 * 4.5 / (1.5 / sqrt(3) * dt);  // shear waves are the shortest
  float** fields[] = {&vx, &vy, &vz, &txx, &tyy, &tzz, &txy, &txz, &tyz, &lambda, &mu, &buoyancy};
  for (size_t each = 0; each < sizeof fields / sizeof *fields; ++each) *fields[each] = new_field(sizeof(float));
  EACH_XYZ {
    const double v = velocity(x, y, z), density = 1.74 * pow(v, 0.25);
    lambda[i] = mu[i] = dt * density * v * v / 3;
    buoyancy[i] = dt / density;
  }
  make_sponge();
}

static const void* step_elastic(long step) {
  EACH_CELL vx[i] = damping[i] * (vx[i] + buoyancy[i] * (UP(txx, sx) + DOWN(txy, sy) + DOWN(txz, 1)));
  EACH_CELL vy[i] = damping[i] * (vy[i] + buoyancy[i] * (DOWN(txy, sx) + UP(tyy, sy) + DOWN(tyz, 1)));
  EACH_CELL vz[i] = damping[i] * (vz[i] + buoyancy[i] * (DOWN(txz, sx) + DOWN(tyz, sy) + UP(tzz, 1)));
  EACH_CELL {
    const float a = DOWN(vx, sx), b = DOWN(vy, sy), c = DOWN(vz, 1), all = lambda[i] * (a + b + c);
    txx[i] = damping[i] * (txx[i] + all + 2 * mu[i] * a);
    tyy[i] = damping[i] * (tyy[i] + all + 2 * mu[i] * b);
    tzz[i] = damping[i] * (tzz[i] + all + 2 * mu[i] * c);
  }
  EACH_CELL txy[i] = damping[i] * (txy[i] + mu[i] * (UP(vx, sy) + UP(vy, sx)));
  EACH_CELL txz[i] = damping[i] * (txz[i] + mu[i] * (UP(vx, 1) + UP(vz, sx)));
  EACH_CELL tyz[i] = damping[i] * (tyz[i] + mu[i] * (UP(vy, 1) + UP(vz, sy)));
  vz[AT(n * 2 / 5, n * 9 / 20, R + 3)] += (float)ricker(step);
  return vz;
}

// ---- Advection and diffusion ----

static double *heat, *spare, *diffusivity, *wind_x, *wind_y;

static void start_heat(void) {
  double** fields[] = {&heat, &spare, &diffusivity, &wind_x, &wind_y};
  for (size_t each = 0; each < sizeof fields / sizeof *fields; ++each) *fields[each] = new_field(sizeof(double));
  EACH_XYZ {
    heat[i] = 2 + lumps(x, y, z, 16) + 0.5 * lumps(x, y, z, 4);
    diffusivity[i] = 0.01 * velocity(x, y, z);
    wind_x[i] = 0.1 * sin(0.1 * y), wind_y[i] = 0.1 * cos(0.13 * z);
  }
}

static const void* step_heat(long step) {
  (void)step;
  double *u = heat, *next = spare;
  EACH_CELL next[i] = u[i] + diffusivity[i] * LAPLACIAN(double, u) - wind_x[i] * (u[i + sx] - u[i - sx]) / 2 -
                      wind_y[i] * (u[i + sy] - u[i - sy]) / 2;
  spare = u;
  return heat = next;
}

// ---- Recording ----

static void start(void) {
#ifdef __SSE__
#pragma omp parallel
  _mm_setcsr(_mm_getcsr() | 0x8040);
#endif
  n = kind == HEAT ? 96 : kind == ELASTIC ? 144 : kind == ORMSBY ? 160 : 192;
  sy = n, sx = n * n, cells = n * n * n;
  (kind == HEAT ? start_heat : kind == ELASTIC ? start_elastic : start_acoustic)();
}

static void save(const char* prefix, long first, const char* suffix, int append, const void* data, size_t bytes) {
  char path[4096];
  snprintf(path, sizeof path, "%s-%ld.%s", prefix, first, suffix);
  FILE* file = fopen(path, append ? "ab" : "wb");
  if (!file || fwrite(data, 1, bytes, file) != bytes || fclose(file)) perror(path), exit(1);
}

// The x and y cuts go from the sea floor down into the salt. The z cut lies in the sediments.
static void save_strips(const char* prefix, long first, int append, const char* field, size_t element) {
  static char strip[R * SIDE * SIDE * sizeof(double)];
  for (int axis = 0; axis < 3; ++axis)
    for (int in = 0; in < 2; ++in) {
      long from[3] = {(n - SIDE) / 2, (n - SIDE) / 2, n / 5}, size[3] = {SIDE, SIDE, SIDE};
      from[axis] = (axis == 2 ? n / 3 : n * 11 / 20) - in * R, size[axis] = R;
      char *to = strip, suffix[8];
      for (long x = 0; x < size[0]; ++x)
        for (long y = 0; y < size[1]; ++y, to += size[2] * element)
          memcpy(to, field + AT(from[0] + x, from[1] + y, from[2]) * element, size[2] * element);
      snprintf(suffix, sizeof suffix, "%c.%s", "xyz"[axis], in ? "in" : "out");
      save(prefix, first, suffix, append, strip, to - strip);
    }
}

int main(int argc, char** argv) {
  while (argc > 4 && kind < KINDS && strcmp(argv[1], kNames[kind])) ++kind;
  if (argc <= 4 || kind == KINDS)
    return fputs("usage: record shot|rtm|coarse|ormsby|elastic|heat PREFIX COUNT FIRST...\n", stderr), 2;
  start();
  const size_t element = kind == HEAT ? sizeof(double) : sizeof(float);
  const long count = atol(argv[3]);
  long steps = 0;
  for (int arg = 4; arg < argc; ++arg) steps = fmax(steps, atol(argv[arg]) + count);
  for (long step = 0; step < steps; ++step) {
    const void* field = (kind == HEAT ? step_heat : kind == ELASTIC ? step_elastic : step_acoustic)(step);
    for (int arg = 4; arg < argc; ++arg) {
      const long first = atol(argv[arg]), left = first + count - step;
      if (step >= first && left > 0) save_strips(argv[2], first, step > first, field, element);
    }
  }
  return 0;
}
