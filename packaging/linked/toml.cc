// Debian has toml++ only as a shared library. This is the part that its headers leave to that.
#define TOML_IMPLEMENTATION
#include <toml++/toml.h>
