vproc_test(membership USES vproc_sim)
target_sources(membership_test PRIVATE fleet.cc)
