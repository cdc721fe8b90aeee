# Shell scripts under random faults, with many more seeds than `make test` gives them.
SEEDS ?= 10000

.PHONY: streams-campaign

streams-campaign: configure
	cmake --build $(BUILD) -j $(JOBS) --target streams_test
	STREAMS_SEEDS=$(SEEDS) $(BUILD)/tests/streams/streams_test --gtest_filter='*NoGapAndNoFalseEnd'
