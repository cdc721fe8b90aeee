# The simulator: see docs/internals/simulator.md.
VPSIM = $(BUILD)/bin/vpsim
RUNS ?= 1000000

.PHONY: vpsim sim sim-campaign sim-farm sim-costs plants models-long

vpsim: configure
	@cmake --build $(BUILD) -j $(JOBS) --target vpsim >&2

sim: vpsim
	$(if $(SEED),,$(error say which run to replay: make sim SEED=n))
	@$(VPSIM) trace $(SEED)

sim-campaign: vpsim
	nice $(VPSIM) random --runs $(RUNS) --workers $(JOBS)
	nice $(VPSIM) random --job-control --runs $(RUNS) --workers $(JOBS)
	nice $(VPSIM) random --subreapers --runs $(RUNS) --workers $(JOBS)
	nice $(VPSIM) random --sick-node --runs $(RUNS) --workers $(JOBS)
	nice $(VPSIM) random --churn --runs $(RUNS) --workers $(JOBS)

sim-farm: vpsim
	$(VPSIM) scenarios sim/scenarios/farm.txt --from 1 --runs 1 --cpu-seconds 3600

sim-costs: vpsim
	@$(VPSIM) scenarios sim/scenarios/costs.txt --from 1 --runs 1

plants: vpsim
	sim/plants/run --jobs $(JOBS) --build $(BUILD)

models-long:
	for model in models/*.pml; do models/long-searches $$model || exit; done
