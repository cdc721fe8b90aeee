.PHONY: fuzz-client fuzz-packets

FUZZ_SECONDS ?= 300

fuzz-client: FUZZ_LENGTH = 512
fuzz-packets: FUZZ_LENGTH = 24
fuzz-client fuzz-packets: configure
	@tools/install-packages tools/packages/fuzz.txt
	CC=clang-16 CXX=clang++-16 cmake -S . -B $(BUILD)/fuzz -G Ninja -DVPROC_SANITIZE=fuzzer-no-link,address,undefined
	cmake --build $(BUILD)/fuzz -j $(JOBS) --target $@
	mkdir -p $(BUILD)/fuzz/corpus-$@
	cd $(BUILD)/fuzz && bin/$@ -max_total_time=$(FUZZ_SECONDS) -max_len=$(FUZZ_LENGTH) -len_control=0 corpus-$@
