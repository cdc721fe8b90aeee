.PHONY: software

# Real software on the rig of separate machines, under moves and drains. For example: make software SOFTWARE='-k blender'.
software: all
	@tools/install-packages tools/packages/test.txt tools/packages/software.txt
	cmake --build $(BUILD) -j $(JOBS) --target nfs-like
	cd tests/software && VP=$(abspath $(BUILD))/bin/vp LONG_FORM=1 /usr/bin/python3 -B -m unittest -v $(SOFTWARE)
