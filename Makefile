BUILD ?= build
JOBS ?= $(shell nproc)
CTEST = ctest -j $(JOBS) --output-on-failure --no-tests=error
LIST_SOURCES = find src sim tests bench -name '*.cc' -o -name '*.[ch]'
QUICK_TESTS = sim\.(exits|groups|moves|signals|plants_fit)|balance|daemon|documents|known_issues|layout|ledger|link|net|node|shell|ties

.NOTPARALLEL:
.PHONY: all configure check test lint format clean

all: configure
	cmake --build $(BUILD) -j $(JOBS) --target vp vpd vsh

configure:
	@tools/install-packages tools/packages/build.txt
	@test -f $(BUILD)/build.ninja || cmake -S . -B $(BUILD) -G Ninja

# The fuzzers make a fixed number of runs and keep no time, so they run beside the compiler. No other test does.
test: lint fuzzers
	@tools/install-packages tools/packages/test.txt tools/packages/package.txt
	nice cmake --build $(BUILD) -j $(JOBS) & build=$$!; $(FUZZ_CTEST); fuzzed=$$?; wait $$build && exit $$fuzzed
	$(CTEST) --test-dir $(BUILD) -LE '^case$$'
	$(CTEST) --test-dir $(BUILD) -L '^case$$'

# The quick part of `make test`: see CONTRIBUTING.md.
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
