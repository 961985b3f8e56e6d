"""Writes a Fortran program that holds the module against plain array syntax, on random types and sections.

    random_program.py SEED FILE [parts]

The program runs on three ranks, inside a checkpoint loop in which two of them are killed. Each step gives one call a
random section, and does the same to a twin of the array by assignment. It also advances some fields, on random grids and
in random containers, which must end as a serial run on the whole grid does.

With `parts`, every call is given the real or the imaginary parts of a complex array. gfortran 12 compiles that only if
they have been renamed.
"""
import math
import random
import sys
from pathlib import Path

TYPES = ["integer(1)", "integer(2)", "integer(4)", "integer(8)", "real(4)", "real(8)", "complex(4)", "complex(8)"]
WIDE_TYPES = TYPES[2:]
RANKS, STEPS, FIELDS, ROOM = 3, 60, 8, 512


def listed(items):
    return ", ".join(map(str, items))


class Container:
    """Declares variables whose elements of one type lie alone, inside a structure, or inside a complex number."""

    def __init__(self, name, element, forms=("plain", "component", "part")):
        self.name, self.element = name, element
        form = random.choice([form for form in forms if form != "part" or element.startswith("real")])
        self.suffix = {"plain": "", "component": "%x", "part": random.choice(["%re", "%im"])}[form]
        self.type = {"plain": element, "component": f"type({name}_cell)", "part": element.replace("real", "complex")}[form]
        self.blank = {"plain": "77", "component": f"{name}_cell(5, 77, 6)", "part": "(77, 78)"}[form]
        self.definition = "" if form != "component" else f"""
            type {name}_cell
              {random.choice(TYPES)} :: before({random.randint(1, 3)})
              {element} :: x
              {random.choice(TYPES)} :: after
            end type"""

    def differs(self, one, other):
        if self.suffix != "%x":
            return f"any({one} /= {other})"
        return f"any({one}%x /= {other}%x .or. {one}%before(1) /= {other}%before(1) .or. {one}%after /= {other}%after)"


def random_section(shape):
    """Returns the subscripts, and the shape that they select."""
    subscripts, selected = [], []
    for length in shape:
        low, high = sorted(random.choices(range(1, length + 1), k=2))
        stride = random.choice([1, 1, 2, 3, -1, -2])
        subscripts.append(f"{low}:{high}:{stride}" if stride > 0 else f"{high}:{low}:{stride}")
        selected.append((high - low) // abs(stride) + 1)
    return listed(subscripts), selected


class Call:
    """One call on a section of `got`. The same section of `want` is assigned what it should come to hold."""

    def __init__(self, number, takes_part):
        self.number, self.kind = number, random.choice(["broadcast", "allgather", "allreduce", "put", "get", "halo"])
        self.element = random.choice(WIDE_TYPES if self.kind in ("allreduce", "put", "get") else TYPES)
        if takes_part:
            self.element = random.choice(["real(4)", "real(8)"])
        self.container = Container(f"call{number}", self.element, ("part",) if takes_part else ("plain", "component"))
        self.is_renamed = random.random() < 0.5 or takes_part
        self.shape = [random.randint(1, 7) for _ in range(random.randint(1, 3))]
        self.subscripts, self.selected = random_section(self.shape)
        self.count = math.prod(self.selected)

    def set_up(self):
        size = self.count * int(self.element[-2]) * (2 if self.element.startswith("complex") else 1)
        edges = f"[halyard_edge(left, 1, 2, {size}, {size}), halyard_edge(right, 2, 1, {size}, {size})]"
        return f"call halyard_halo_create(HALYARD_WORLD, {edges}, halos({self.number}))" if self.kind == "halo" else ""

    def values(self, rank):
        return f"reshape([(mod(7 * i + 13 * {rank}, 40), i=1, {self.count})], [{listed(self.selected)}])"

    def procedure(self):
        got, want = (f"{name}({self.subscripts}){self.container.suffix}" for name in ("got", "want"))
        given = f"renamed({self.subscripts})" if self.is_renamed else got
        heap, halo = f"heap{WIDE_TYPES.index(self.element) if self.element in WIDE_TYPES else 0}", f"halos({self.number})"
        remote = f"{heap}(1:{self.count * (stride := random.randint(1, 2))}:{stride})"
        barrier = "call halyard_barrier(HALYARD_WORLD, stat)"
        statements = {
            "broadcast": [f"call halyard_broadcast(HALYARD_WORLD, {given}, 1, stat)", f"{want} = {self.values(1)}"],
            "allgather": [f"call halyard_allgather(HALYARD_WORLD, {given}, everyone, stat)",
                          f"call expect(all(everyone(:, 3) == pack({self.values(2)}, .true.)), 'call', {self.number})"],
            "allreduce": [f"call halyard_allreduce(HALYARD_WORLD, {given}, HALYARD_SUM, stat)",
                          f"{want} = " + " + &\n".join(self.values(rank) for rank in range(RANKS))],
            "put": [barrier, f"call halyard_put({remote}, {given}, right, stat)", barrier,
                    f"call expect(all({remote} == pack({self.values('left')}, .true.)), 'call', {self.number})"],
            "get": [barrier, f"{remote} = pack({self.values('rank')}, .true.)", barrier,
                    f"call halyard_get({given}, {remote}, right, stat)", f"{want} = {self.values('right')}"],
            "halo": [f"call halyard_halo_pack({halo}, 2, {given}, stat)", f"call halyard_halo_start({halo}, stat)",
                     f"call halyard_halo_wait({halo}, stat)", f"call halyard_halo_unpack({halo}, 1, {given}, stat)",
                     f"{want} = {self.values('left')}"]}[self.kind]
        checked = "\nif (stat /= HALYARD_OK) return\n".join(statements)
        return f"""
            subroutine call{self.number}()
              {self.container.definition}
              {self.container.type} :: got({listed(self.shape)}), want({listed(self.shape)})
              {self.element} :: everyone({self.count}, {RANKS})
              integer :: i
              got = {self.container.blank}
              everyone = 0
              {got} = {self.values('rank')}
              want = got
              associate (renamed => got{self.container.suffix})
              {checked}
              end associate
              call expect(.not. {self.container.differs('got', 'want')}, 'call', {self.number})
            end subroutine"""


class Field:
    """A field on a periodic grid. Each step adds to each cell those at its two sides along one axis, modulo 31."""

    def __init__(self, number):
        self.number, self.name = number, f"u{number}"
        self.levels = ["one", "allocatables", "pointers", "one"][number % 4]
        swaps = self.levels != "one"
        self.element = random.choice(WIDE_TYPES if swaps else TYPES)
        self.container = Container(self.name, self.element, *([("plain",)] if swaps else []))
        self.cells = [random.randint(6, 9) for _ in range(random.randint(1, 3))]
        self.ghost, self.stride = random.randint(1, 2), 1 if swaps else random.randint(1, 2)
        self.axes = range(1, len(self.cells) + 1)
        self.array = self.box(lambda axis: (1 - self.ghost, f"n({axis}) + {self.ghost}"))
        # A part of each element is a field only through a pointer.
        self.point = f"{self.name}_part => {self.array}" if self.container.suffix else ""
        self.add, self.bind = ("add_part", "bind_part") if self.container.suffix else ("add_field", "bind")
        self.array = f"{self.name}_part" if self.container.suffix else self.array

    def box(self, bounds, name=None):
        subscripts = ("({0}) * {2}:({1}) * {2}:{2}".format(*bounds(axis), self.stride) for axis in self.axes)
        return f"{name or self.name}({listed(subscripts)}){self.container.suffix}"

    def owned(self, axis=0, shift=0, name=None):
        return self.box(lambda at: (1 + shift * (at == axis), f"n({at}) + ({shift * (at == axis)})"), name)

    def part_of(self, whole):
        return f"{whole}({listed(f'block%first({axis}):block%last({axis})' for axis in self.axes)})"

    def declarations(self):
        deferred = listed(":" * len(self.cells))
        attribute = "pointer" if self.levels == "pointers" else "allocatable, target"
        return f"""{self.container.definition}
            {self.container.type}, {attribute}, dimension({deferred}) :: {self.name}, {self.name}_next, {self.name}_spare
            {self.element}, pointer :: {self.name}_part({deferred})
            integer :: {self.name}_whole({listed(self.cells)})"""

    def find_block(self):
        return f"call halyard_grid_block(grids({self.number}), block); n = int(block%cells)"

    def set_up(self):
        name, grid = self.name, f"grids({self.number})"
        bounds = listed(f"{(1 - self.ghost) * self.stride}:(n({axis}) + {self.ghost}) * {self.stride}" for axis in self.axes)
        keep = (random.choice([f"call halyard_checkpoint_add_grid(checkpoint, {grid})",
                               f"call halyard_checkpoint_add_bytes(checkpoint, '{name}', {name}, sizeof({name}))"
                               if self.container.definition else f"call halyard_checkpoint_add(checkpoint, '{name}', {name})"])
                if self.levels == "one" else f"call halyard_checkpoint_add_pointer(checkpoint, '{name}', {name})")
        return f"""
            call halyard_grid_create(HALYARD_WORLD, [{listed(self.cells)}], {grid}, &
                                     periodic=spread(.true., 1, {len(self.cells)}), min_block_cells={self.ghost})
            {self.find_block()}
            allocate ({name}({bounds}))
            {name} = {self.container.blank}
            allocate ({name}_next, source={name})
            {name}_whole = reshape([(mod(i * i, 31), i=1, {math.prod(self.cells)})], [{listed(self.cells)}])
            {self.owned()} = {self.part_of(name + '_whole')}
            {self.point}
            call halyard_grid_{self.add}({grid}, {self.array}, {self.ghost})
            call halyard_grid_commit({grid})
            {keep}"""

    def advance(self):
        name, grid = self.name, f"grids({self.number})"
        swap = {"one": f"{name} = {name}_next", "pointers": f"{name}_spare => {name}; {name} => {name}_next; {name}_next => {name}_spare",
                "allocatables": f"call move_alloc({name}, {name}_spare); call move_alloc({name}_next, {name}); "
                                f"call move_alloc({name}_spare, {name}_next)"}[self.levels]
        updates = "\n".join(f"""if (mod(step, {len(self.cells)}) == {axis - 1}) {self.owned(name=name + '_next')} = &
            mod(int({self.owned()}) + 2 * int({self.owned(axis, -self.ghost)}) + &
                3 * int({self.owned(axis, 1)}), 31)""" for axis in self.axes)
        return f"""
            {self.find_block()}
            {self.point}
            call halyard_grid_{self.bind}({grid}, 1, {self.array}, stat)
            if (stat == HALYARD_OK) call halyard_grid_exchange({grid}, stat=stat)
            if (stat /= HALYARD_OK) return
            {updates}
            {swap}"""

    def judge(self):
        whole, axis = f"{self.name}_whole", f"mod(i, {len(self.cells)}) + 1"
        return f"""
            do i = 0, {STEPS - 1}
              {whole} = mod({whole} + 2 * cshift({whole}, -{self.ghost}, {axis}) + 3 * cshift({whole}, 1, {axis}), 31)
            end do
            {self.find_block()}
            call expect(all({self.owned()} == {self.part_of(whole)}), 'field', {self.number})"""


def program(parts):
    calls, fields = [Call(step + 1, parts) for step in range(STEPS)], [Field(index + 1) for index in range(FIELDS)]
    lines = "\n".join
    # The first kill comes after a save at an odd step.
    return f"""
        program random_test
          use halyard
          implicit none
          {lines(field.declarations() for field in fields)}
          {lines(f"{element}, pointer :: heap{index}(:)" for index, element in enumerate(WIDE_TYPES))}
          type(halyard_grid) :: grids({FIELDS})
          type(halyard_halo) :: halos({STEPS})
          type(halyard_block) :: block
          type(halyard_checkpoint) :: checkpoint
          integer :: rank, left, right, incarnation, n(3), i, done, step, stat
          call halyard_init_resilient()
          call halyard_rank(rank)
          call halyard_incarnation(incarnation)
          left = modulo(rank - 1, {RANKS}); right = modulo(rank + 1, {RANKS})
          {lines(f"call halyard_alloc(heap{index}, {2 * ROOM})" for index in range(len(WIDE_TYPES)))}
          {lines(call.set_up() for call in calls)}
          call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, interval_steps=7)
          {lines(field.set_up() for field in fields)}
          do while (halyard_checkpoint_loop(checkpoint, stat, done))
            do step = done, {STEPS - 1}
              call halyard_checkpoint_step(checkpoint, step, stat)
              if (stat == HALYARD_OK) call halyard_checkpoint_wait(checkpoint, stat)
              if (stat == HALYARD_OK) call advance()
              if (stat /= HALYARD_OK) exit
            end do
          end do
          if (stat /= HALYARD_OK) error stop halyard_message(stat)
          {lines(field.judge() for field in fields)}
          call halyard_finalize()
          {lines(f"deallocate ({field.name}, {field.name}_next)" for field in fields)}
        contains
          subroutine expect(condition, what, number)
            logical, intent(in) :: condition
            character(*), intent(in) :: what
            integer, intent(in) :: number
            if (.not. condition) print *, 'WRONG: ', what, number
          end subroutine
          subroutine advance()
            if (incarnation == 0 .and. rank == 1 .and. step == {random.randint(22, 27)}) call kill(getpid(), 9)
            if (incarnation == 1 .and. rank == 0 .and. step == {random.randint(36, STEPS - 1)}) call kill(getpid(), 9)
            {lines(f"if (step == {call.number - 1}) call call{call.number}()" for call in calls)}
            if (stat /= HALYARD_OK) return
            {lines(field.advance() for field in fields)}
          end subroutine
          {lines(call.procedure() for call in calls)}
        end program"""


if __name__ == "__main__":
    random.seed(int(sys.argv[1]))
    Path(sys.argv[2]).write_text("".join(line.strip() + "\n" for line in program("parts" in sys.argv[3:]).splitlines() if line.strip()))
