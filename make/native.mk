.PHONY: bench-native

# For example: make bench-native BENCH='--nodes 20 --workers 1000'.
bench-native: all
	VP=$(abspath $(BUILD))/bin/vp python3 -B bench/native/compare.py $(BENCH)
