.PHONY: streams-campaign

# Shell scripts under random faults, with many more seeds than `make test` gives them.
streams-campaign: RUNS = 10000
streams-campaign: configure
	cmake --build $(BUILD) -j $(JOBS) --target streams_test
	RUNS=$(RUNS) $(BUILD)/tests/streams/streams_test --gtest_filter='*NoGapAndNoFalseEnd:PipesBehind.*Once*'
