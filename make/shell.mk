# The shell's longer checks: see docs/shell.md.
FUZZ_BUILD = $(BUILD)/fuzz-shell
FUZZ_SECONDS ?= 1800
# With a whole node in every run, the entropic schedule's bookkeeping would take most of the time.
FUZZ_OPTIONS = -max_total_time=$(FUZZ_SECONDS) -timeout=20 -entropic=0 -fork=$(JOBS) -ignore_timeouts=0 -ignore_ooms=0

.PHONY: fuzz-shell bench-shell

fuzz-shell:
	@tools/install-packages tools/packages/build.txt tools/packages/fuzz.txt
	CC=clang-16 CXX=clang++-16 cmake -S . -B $(FUZZ_BUILD) -G Ninja -DVPROC_SANITIZE=fuzzer-no-link,address,undefined \
		-DCMAKE_CXX_FLAGS=-D_GLIBCXX_ASSERTIONS
	cmake --build $(FUZZ_BUILD) -j $(JOBS) --target fuzz-scripts fuzz-images
	tests/shell/compare.py --export $(FUZZ_BUILD)/scripts
	mkdir -p $(FUZZ_BUILD)/images
	cd $(FUZZ_BUILD) && bin/fuzz-scripts $(FUZZ_OPTIONS) -max_len=1024 scripts
	cd $(FUZZ_BUILD) && bin/fuzz-images $(FUZZ_OPTIONS) -max_len=128 images

bench-shell: all
	bench/shell/compare.py $(BUILD)/bin/vsh
