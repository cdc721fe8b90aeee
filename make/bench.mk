.PHONY: bench

# For example: make bench BENCH='--quick', or BENCH='--only main nodes'.
bench: all
	@tools/install-packages tools/packages/bench.txt
	bench/suite.py --vp $(BUILD)/bin/vp $(BENCH)
	$(if $(filter --quick,$(BENCH)),,bench/report.py)
