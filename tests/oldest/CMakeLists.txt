vproc_program(as-linux-5.14 SOURCES as_linux_5_14.cc USES seccomp)
