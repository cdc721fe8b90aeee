.PHONY: test-sanitized

# The unit tests, real clusters and real programs under AddressSanitizer and UndefinedBehaviorSanitizer.
# For only some: make test-sanitized TESTS=e2e_run.
SANITIZED_CTEST = tools/with-sanitizer-reports $(CTEST) --test-dir build/sanitize
test-sanitized:
	@tools/install-packages tools/packages/build.txt tools/packages/test.txt tools/packages/package.txt
	cmake --preset sanitize
	cmake --build --preset sanitize -j $(JOBS)
	$(if $(TESTS),,$(SANITIZED_CTEST) -L '^unit$$')
	$(SANITIZED_CTEST) -R '$(or $(TESTS),^(e2e|native)_)'
