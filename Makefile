BUILD ?= build
JOBS ?= $(shell nproc)
CTEST = ctest -j $(JOBS) --output-on-failure --no-tests=error
LIST_SOURCES = find src sim tests bench packaging -name '*.cc' -o -name '*.[ch]'
QUICK_TESTS = sim\.(exits|groups|moves|signals|plants_fit)|balance|daemon|documents|known_issues|layout|ledger|link|net|node|shell|ties
MAIN_COMMANDS = e2e_(commands|detached|run|shell|streams|ties)
RUN_CASES = tests/cases/run --bin $(BUILD)/bin --known --times -v
GATE_TESTS = $(QUICK_TESTS)|sim\.(settling|costs|replay)|agent|client|likeness|membership|mounts|room|stored|streams|native_(agent|conduits|pipes)|$(GATE_E2E)
GATE_E2E = e2e_(commands|detached|drain|interrupt|node_failure|rig|room|run|shell|streams|ties|upgrade)

.NOTPARALLEL:
.PHONY: all configure check gate test test-faults test-strict test-programs lint format clean

all: configure
	cmake --build $(BUILD) -j $(JOBS) --target vp vpd vsh

configure:
	@tools/install-packages tools/packages/build.txt
	@test -f $(BUILD)/build.ninja || cmake -S . -B $(BUILD) -G Ninja

# The fuzzers make a fixed number of runs and keep no time, so they run beside the compiler. No other test does.
test: lint fuzzers
	@tools/install-packages tools/packages/test.txt tools/packages/package.txt
	nice cmake --build $(BUILD) -j $(JOBS) & build=$$!; $(FUZZ_CTEST); fuzzed=$$?; wait $$build && exit $$fuzzed
	$(CTEST) --test-dir $(BUILD) -LE '^faults$$'
	$(CTEST) --test-dir $(BUILD) -R '^($(MAIN_COMMANDS))$$'
	$(RUN_CASES) --tier results --with-controls -j $$(($(JOBS) * 3 / 2))

# These keep time, and want a quiet machine.
test-faults: test-programs
	$(CTEST) --test-dir $(BUILD) -L '^faults$$'
	$(RUN_CASES) --tier faults --with-controls --own-cores

test-strict: test-programs
	$(RUN_CASES) --strict --with-controls --own-cores

test-programs: configure
	@tools/install-packages tools/packages/test.txt tools/packages/package.txt
	cmake --build $(BUILD) -j $(JOBS)

# The part of `make test` to run before each merge: see CONTRIBUTING.md.
gate: lint
	@tools/install-packages tools/packages/test.txt
	cmake --build $(BUILD) -j $(JOBS)
	$(CTEST) --test-dir $(BUILD) -R '^($(GATE_TESTS))$$'

# The quickest part of the gate, which starts no cluster.
check: configure
	@tools/install-packages tools/packages/lint.txt
	clang-format --dry-run --Werror $$($(LIST_SOURCES))
	tools/check-layers
	cmake --build $(BUILD) -j $(JOBS)
	$(CTEST) --test-dir $(BUILD) -R '^($(QUICK_TESTS))$$'

lint: configure
	@tools/install-packages tools/packages/lint.txt
	clang-format --dry-run --Werror $$($(LIST_SOURCES))
	tools/check-layers
	@cmake --build $(BUILD) --target build.ninja  # So that the compilation database has any new file.
	tools/lint-scripts & scripts=$$!; tools/tidy --jobs $(JOBS) $(BUILD); tidy=$$?; wait $$scripts && exit $$tidy

format:
	clang-format -i $$($(LIST_SOURCES))

clean:
	rm -rf $(BUILD)

-include make/*.mk
