.PHONY: fuzz-client

FUZZ_SECONDS ?= 300

fuzz-client: configure
	@tools/install-packages tools/packages/fuzz.txt
	CC=clang-16 CXX=clang++-16 cmake -S . -B $(BUILD)/fuzz -G Ninja -DVPROC_SANITIZE=fuzzer-no-link,address,undefined
	cmake --build $(BUILD)/fuzz -j $(JOBS) --target fuzz-client
	mkdir -p $(BUILD)/fuzz/corpus-client
	cd $(BUILD)/fuzz && bin/fuzz-client -max_total_time=$(FUZZ_SECONDS) -max_len=512 -len_control=0 corpus-client
