# The fuzzers have a build tree of their own, with libFuzzer, ASan and UBSan.
FUZZ_BUILD = $(BUILD)/fuzz
FUZZ_CTEST = $(CTEST) --test-dir $(FUZZ_BUILD) -R '^fuzz\.'
FUZZ_SECONDS ?= 300
# With whole nodes in every run, the entropic schedule's bookkeeping would take most of the time.
FUZZ_OPTIONS = -max_total_time=$(FUZZ_SECONDS) -timeout=20 -entropic=0 -fork=$(JOBS) -ignore_timeouts=0 -ignore_ooms=0

.PHONY: fuzzers test-fuzzers fuzz-client fuzz-packets fuzz-shell

fuzzers:
	@tools/install-packages tools/packages/build.txt tools/packages/fuzz.txt
	@test -f $(FUZZ_BUILD)/build.ninja || CC=clang-16 CXX=clang++-16 cmake -S . -B $(FUZZ_BUILD) -G Ninja \
		-DVPROC_SANITIZE=fuzzer-no-link,address,undefined -DCMAKE_CXX_FLAGS=-D_GLIBCXX_ASSERTIONS
	cmake --build $(FUZZ_BUILD) -j $(JOBS) --target fuzzers
	tests/shell/compare.py --export $(FUZZ_BUILD)/scripts
	@cd $(FUZZ_BUILD) && mkdir -p client packets images

test-fuzzers: fuzzers
	$(FUZZ_CTEST)

fuzz-client: fuzzers
	cd $(FUZZ_BUILD) && bin/fuzz-client $(FUZZ_OPTIONS) -max_len=512 -len_control=0 client

fuzz-packets: fuzzers
	cd $(FUZZ_BUILD) && bin/fuzz-packets $(FUZZ_OPTIONS) -max_len=24 -len_control=0 packets

fuzz-shell: FUZZ_SECONDS = 1800
fuzz-shell: fuzzers
	cd $(FUZZ_BUILD) && bin/fuzz-scripts $(FUZZ_OPTIONS) -max_len=1024 scripts
	cd $(FUZZ_BUILD) && bin/fuzz-images $(FUZZ_OPTIONS) -max_len=128 images
