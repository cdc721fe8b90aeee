# The shell's longer checks: see docs/shell.md.
FUZZ_BUILD = $(BUILD)/fuzz
FUZZ_SECONDS ?= 1800

.PHONY: fuzz-shell bench-shell

fuzz-shell:
	@tools/install-packages tools/packages/build.txt tools/packages/fuzz.txt
	CC=clang-16 CXX=clang++-16 cmake -S . -B $(FUZZ_BUILD) -G Ninja -DVPROC_SANITIZE=fuzzer-no-link,address,undefined
	cmake --build $(FUZZ_BUILD) -j $(JOBS) --target fuzz-scripts fuzz-images
	tests/shell/compare.py --export $(FUZZ_BUILD)/scripts
	mkdir -p $(FUZZ_BUILD)/images
	cd $(FUZZ_BUILD) && bin/fuzz-scripts -max_total_time=$(FUZZ_SECONDS) -max_len=1024 -timeout=20 scripts
	cd $(FUZZ_BUILD) && bin/fuzz-images -max_total_time=$(FUZZ_SECONDS) -max_len=128 -timeout=20 images

bench-shell: all
	bench/shell/compare.py $(BUILD)/bin/vsh
