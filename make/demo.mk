.PHONY: demo

demo: all
	@python3 -B tools/demo.py $(BUILD)/bin/vp
