# The front door. CMake does the work; see CONTRIBUTING.md.
BUILD ?= build
PREFIX ?= /usr/local
JOBS ?= $(shell nproc)
CMAKE_FLAGS ?=
CTEST_FLAGS ?=
# Finished builds whose tests `make test` runs as well.
OTHER_BUILDS ?=
SOURCES = $(shell git ls-files '*.c' '*.cc' '*.h')
PYTHON_SOURCES = $(sort $(shell git ls-files '*.py'; git grep -lE '^.!/usr/bin/(env )?python3$$' -- ':!*.md'))
# As the shell needs them. Not every shell expands the ~ of PREFIX=~/.local.
quoted = '$(subst ','\'',$(1))'
FULL_PREFIX = $(if $(filter ~ ~/%,$(firstword $(PREFIX))),$(HOME)$(patsubst ~%,%,$(PREFIX)),$(PREFIX))
INSTALL_FOLDER = $(call quoted,$(DESTDIR)$(FULL_PREFIX))

.PHONY: all setup demo inversion test-programs test test-quick install docs deb archive release format check-format lint tidy clean

all: setup
	@cmake -S . -B $(BUILD) -G Ninja -DHALYARD_TESTS=OFF $(CMAKE_FLAGS) >/dev/null
	@cmake --build $(BUILD) -j $(JOBS)

setup:
	@scripts/install-packages build

demo: setup
	@cmake -S . -B $(BUILD) -G Ninja -DHALYARD_TESTS=OFF $(CMAKE_FLAGS) >/dev/null
	@cmake --build $(BUILD) -j $(JOBS) --target halyard_command halyard-seismic
	@echo; echo "A seismic shot on 4 hosts and a spare, all on this machine. Host 0 will be lost on the way."
	@scripts/lose-a-host $(BUILD)/bin '[######..' $(BUILD)/bin/halyard-seismic --checkpoint-every 100 \
	  --overwrite --image $(BUILD)/shot.png --traces $(BUILD)/shot.sgy
	@echo
	@$(BUILD)/bin/halyard bench halo -n 8 --seconds 3

inversion: setup
	@scripts/install-packages inversion
	@cmake -S . -B $(BUILD) -G Ninja -DHALYARD_TESTS=OFF $(CMAKE_FLAGS) >/dev/null
	@cmake --build $(BUILD) -j $(JOBS) --target halyard_command halyard_python
	@echo; echo "An inversion on 4 hosts and a spare, all on this machine. Host 0 will be lost on the way."
	@PYTHONPATH=$(BUILD)/python scripts/lose-a-host $(BUILD)/bin 'evaluation  10' \
	  /usr/bin/python3 -B examples/python/inversion.py --picture $(BUILD)/inversion.png

test-programs:
	@scripts/install-packages build test
	@cmake -S . -B $(BUILD) -G Ninja -DHALYARD_TESTS=ON $(CMAKE_FLAGS) >/dev/null
	@cmake --build $(BUILD) -j $(JOBS)

test: test-programs
	@rm -rf $(BUILD)/known-bugs
	@scripts/run-tests $(BUILD) $(OTHER_BUILDS) --cores $(JOBS) $(CTEST_FLAGS)
	@cat $(BUILD)/known-bugs/* 2>/dev/null || true

test-quick: test-programs
	@scripts/run-tests $(BUILD) --only tests/quick-tier.txt --cores $(JOBS) $(CTEST_FLAGS)

install: all
	@mkdir -p $(INSTALL_FOLDER) 2>/dev/null && test -w $(INSTALL_FOLDER) || \
	  { echo "Cannot write to "$(INSTALL_FOLDER)". Use sudo, or: make install PREFIX=~/.local" >&2; false; }
	@cmake --install $(BUILD) --prefix $(call quoted,$(FULL_PREFIX)) >$(BUILD)/install.log
	@scripts/say-how-to-use $(call quoted,$(FULL_PREFIX)) $(BUILD)/install_manifest.txt

docs: all
	@scripts/install-packages docs
	@docs/site/build $(BUILD)

deb: all
	@scripts/install-packages deb
	@packaging/deb/build $(BUILD) $(BUILD)/dist

archive:
	@JOBS=$(JOBS) scripts/toolchain oldest archive $(BUILD)/dist

release:
	@packaging/release $(BUILD)/dist

format:
	@clang-format -i $(SOURCES)

check-format:
	@clang-format --dry-run --Werror $(SOURCES)

lint:
	@flake8 $(PYTHON_SOURCES)

tidy:
	@# clang-tidy must see each file by itself, and cannot read GCC's precompiled headers.
	@cmake -S . -B $(BUILD)/tidy -G Ninja -DHALYARD_UNITY_BUILD=OFF -DHALYARD_PRECOMPILED_HEADERS=OFF >/dev/null
	@run-clang-tidy -quiet -p $(BUILD)/tidy -j $(JOBS) \
	  -extra-arg=-Wno-unknown-warning-option -extra-arg=-Wno-ignored-optimization-argument \
	  '$(CURDIR)/(src|tools|examples)/.*\.cc?$$' >$(BUILD)/tidy.log 2>&1 || { grep -A3 'error:' $(BUILD)/tidy.log; false; }

clean:
	rm -rf build build-*
