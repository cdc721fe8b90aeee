# Abseil is dozens of tiny libraries. As archives they cost nothing at a program's start, and no pages in each daemon.
pkg_check_modules(abseil REQUIRED absl_btree absl_flat_hash_map absl_flat_hash_set absl_inlined_vector
                  absl_strings)
list(TRANSFORM abseil_LIBRARIES REPLACE "^(absl_.*)" "lib\\1.a")

vproc_library(base USES Boost::headers fmt::fmt ${abseil_LIBRARIES})
