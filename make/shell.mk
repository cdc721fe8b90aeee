.PHONY: bench-shell

bench-shell: all
	bench/shell/compare.py $(BUILD)/bin/vsh
	bench/lines.py $(BUILD)/bin/vp
