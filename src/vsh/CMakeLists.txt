vproc_library(vsh USES vproc_node vproc_files vproc_native vproc_shell)
vproc_program(vsh SOURCES main.cc USES vproc_vsh)
