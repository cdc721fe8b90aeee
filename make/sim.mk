# The simulator: see docs/internals/simulator.md.
VPSIM = $(BUILD)/bin/vpsim
RUNS ?= 1000000

.PHONY: vpsim vpsim-tuned sim sim-campaign sim-farm sim-costs plants models-long

vpsim: configure
	@cmake --build $(BUILD) -j $(JOBS) --target vpsim >&2

sim: vpsim
	$(if $(SEED),,$(error say which run to replay: make sim SEED=n))
	@$(VPSIM) trace $(SEED)

# The same program, optimized as a whole for this processor and by its own profile: see journal/campaign-cost.md.
TUNED = $(BUILD)/tuned
BUILD_TUNED = cmake -S . -B $(TUNED) -G Ninja -DCMAKE_INTERPROCEDURAL_OPTIMIZATION=ON -DCCACHE=OFF \
	-DCMAKE_CXX_FLAGS='-w -march=native -ffp-contract=off $1' && cmake --build $(TUNED) -j $(JOBS) --target vpsim
EACH_WORKLOAD = for workload in '' --job-control --subreapers --sick-node --churn; do \
	nice $(TUNED)/bin/vpsim random $$workload --workers $(JOBS) $1 || exit; done

vpsim-tuned: configure
	rm -rf $(TUNED)
	$(call BUILD_TUNED,-fprofile-generate)
	$(call EACH_WORKLOAD,--runs 300 --from 1 >/dev/null)
	$(call BUILD_TUNED,-fprofile-use)

sim-campaign: vpsim-tuned
	$(call EACH_WORKLOAD,--runs $(RUNS))

sim-farm: vpsim
	$(VPSIM) scenarios sim/scenarios/farm.txt --from 1 --runs 1 --cpu-seconds 3600

sim-costs: vpsim
	@$(VPSIM) scenarios sim/scenarios/costs.txt --from 1 --runs 1

plants: vpsim
	cmake --build $(BUILD) --target jobs_test
	sim/plants/run --jobs $(JOBS) --build $(BUILD)

models-long:
	for model in models/*.pml; do models/long-searches $$model || exit; done
