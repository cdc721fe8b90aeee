.PHONY: package test-oldest

package: all
	@tools/install-packages tools/packages/package.txt
	@for kind in deb rpm tarball; do packaging/build-$$kind $(BUILD) || exit; done

# As near to Rocky 9 as Debian comes: the tarball on glibc 2.34, and the cases with all that Linux 5.14 lacks refused.
# Needs root and micromamba. For only some cases: make test-oldest CASES=answers.
test-oldest: test-programs $(BUILD)/oldest
	tests/oldest/run $(BUILD) $(BUILD)/oldest
	$(BUILD)/bin/as-linux-5.14 $(RUN_CASES) --tier results -j $(JOBS) $(CASES)

$(BUILD)/oldest:
	micromamba create -q -y -p $(abspath $@) -c conda-forge sysroot_linux-64=2.34 libgcc bash python=3.9
