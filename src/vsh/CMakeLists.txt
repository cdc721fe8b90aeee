vproc_library(vsh USES vproc_node vproc_files vproc_native vproc_shell)
vproc_program(vsh SOURCES main.cc USES vproc_vsh)
add_custom_command(TARGET vsh POST_BUILD COMMAND ${CMAKE_COMMAND} -E create_symlink vsh $<TARGET_FILE_DIR:vsh>/need)
