.PHONY: bench-native bench-make bench-tax bench-launchers

# For example: make bench-native BENCH='--nodes 20 --workers 1000'.
bench-native: all
	VP=$(abspath $(BUILD))/bin/vp python3 -B bench/native/compare.py $(BENCH)

# For example: make bench-make BENCH='--machines 4 --cores 2'.
bench-make: all
	VP=$(abspath $(BUILD))/bin/vp python3 -B bench/native/parallel_make.py $(BENCH)

# For example: make bench-tax BENCH='--only make find'. It needs root.
bench-tax: all
	bench/tax/run --bin $(BUILD)/bin $(BENCH)

# For example: make bench-launchers BENCH='--only bash --frames 20000'. It needs root.
bench-launchers: all
	bench/launchers.py --bin $(BUILD)/bin $(BENCH)
