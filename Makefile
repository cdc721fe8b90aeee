BUILD ?= build
JOBS ?= $(shell nproc)

.PHONY: all configure test lint format clean

all: configure
	cmake --build $(BUILD) -j $(JOBS) --target vp vpd vsh

configure:
	@tools/install-packages tools/packages/build.txt
	@test -f $(BUILD)/build.ninja || cmake -S . -B $(BUILD) -G Ninja

test: configure
	@tools/install-packages tools/packages/test.txt
	cmake --build $(BUILD) -j $(JOBS)
	ctest --test-dir $(BUILD) -j $(JOBS) --output-on-failure

format:
	git ls-files '*.cc' '*.h' '*.c' | xargs clang-format -i

clean:
	rm -rf $(BUILD)

-include make/*.mk
