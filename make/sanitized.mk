.PHONY: test-sanitized

# Real clusters and real programs under AddressSanitizer and UndefinedBehaviorSanitizer. For example: make test-sanitized TESTS=e2e_run.
test-sanitized: TESTS = ^(e2e|native)_
test-sanitized:
	@tools/install-packages tools/packages/build.txt tools/packages/test.txt tools/packages/package.txt
	cmake --preset sanitize
	cmake --build --preset sanitize -j $(JOBS)
	tools/with-sanitizer-reports $(CTEST) --test-dir build/sanitize -R '$(TESTS)'
